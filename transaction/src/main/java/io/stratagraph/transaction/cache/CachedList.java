package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.runtime.cache.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of the edges of one vertex, direction and label, in the order of a storage node: those without the order key by
 * their ids, and then the others by its descending value.
 *
 * <pre>
 * list = is truncated | order key, or an empty string | keys | (length | edge)*
 * edge = neighbor | local id | is supplied | (index of the key | value)*
 * </pre>
 *
 * <p>Invariant: every cached edge exists. A truncated list has every edge with the order key that does not follow its last edge.
 *
 * @param edges the encoded edges, each after its length
 */
record CachedList(boolean isTruncated, @Nullable String orderKey, List<String> keys, Slice edges) {
    private static final Comparator<EdgeRecord> ID_ORDER = Comparator.comparing(
            EdgeRecord::key,
            Comparator.comparing(EdgeKey::outVertex)
                    .thenComparing(EdgeKey::inVertex)
                    .thenComparing(EdgeKey::localId)
                    .thenComparing(EdgeKey::supplied));

    static CachedList decode(Slice bytes) {
        ByteReader reader = bytes.newReader();
        boolean isTruncated = reader.readBoolean();
        String orderKey = reader.readName();
        int keyCount = reader.readCount();
        List<String> keys = keyCount == 0 ? List.of() : new ArrayList<>(keyCount);
        for (int count = 0; count < keyCount; count++) {
            keys.add(reader.readName());
        }
        return new CachedList(
                isTruncated,
                orderKey.isEmpty() ? null : orderKey,
                keys,
                new Slice(bytes.array(), reader.getPosition(), reader.getRemaining()));
    }

    /** Returns whether {@code bytes} encode a complete list without edges, as most lists of a query with several labels are. */
    static boolean isEmpty(Slice bytes) {
        ByteReader reader = bytes.newReader();
        boolean isTruncated = reader.readBoolean();
        reader.skip(reader.readVarInt());
        return !isTruncated && reader.getRemaining() == 1;
    }

    /** {@code edges} must satisfy the invariant, in any order. */
    static CachedList create(List<EdgeRecord> edges, Direction half, boolean isTruncated, @Nullable String orderKey) {
        Editor editor = new CachedList(isTruncated, orderKey, List.of(), Slice.EMPTY).new Editor();
        edges.stream().sorted(createOrder(orderKey)).forEach(edge -> editor.slices.add(editor.encodeEdge(half, edge)));
        return editor.toList(Integer.MAX_VALUE);
    }

    Slice encode() {
        ByteWriter writer = new ByteWriter(edges.length() + 64);
        writer.writeBoolean(isTruncated);
        writer.writeString(orderKey == null ? "" : orderKey);
        writer.writeList(keys, Codecs.STRING);
        edges.writeTo(writer);
        return Slice.of(writer);
    }

    /** Returns the edge that {@code mutation} adds or removes. */
    static EdgeRecord getEdge(Mutation mutation) {
        return mutation instanceof Mutation.AddEdge add ? add.edge() : ((Mutation.RemoveEdge) mutation).edge();
    }

    private static Direction getHalf(Mutation mutation) {
        return mutation instanceof Mutation.AddEdge add ? add.half() : ((Mutation.RemoveEdge) mutation).half();
    }

    /** Returns the list after {@code mutations}, truncated to {@code maxLength} edges. A truncated list never extends past its end. */
    CachedList applyMutations(List<Mutation> mutations, int maxLength) {
        if (mutations.isEmpty()) {
            return this;
        }
        Editor editor = new Editor();
        mutations.forEach(editor::apply);
        return editor.toList(maxLength);
    }

    /** Returns whether {@code mutation} cannot change this truncated list, or any that {@link #applyMutations} derives from it. */
    boolean isPastEnd(Mutation mutation) {
        if (edges.isEmpty()) {
            return true;
        }
        EdgeRecord edge = getEdge(mutation);
        EdgeRecord last = decodeSibling(keys, splitEdges().getLast(), getHalf(mutation), edge.key());
        return createOrder(orderKey).compare(edge, last) > 0;
    }

    /** Returns whether a new read of {@code maxLength} edges could extend the list substantially. */
    boolean isShort(int maxLength) {
        return isTruncated && splitEdges().size() < maxLength / 2;
    }

    private List<Slice> splitEdges() {
        List<Slice> slices = new ArrayList<>();
        for (ByteReader reader = edges.newReader(); reader.hasRemaining(); ) {
            slices.add(Slice.read(reader));
        }
        return slices;
    }

    /** Returns the value of the key at {@code keyIndex} in {@code edge}, or null. */
    static @Nullable Object findProperty(Slice edge, int keyIndex) {
        for (ByteReader reader = openProperties(edge); reader.hasRemaining(); ValueCodec.skipValue(reader)) {
            if (reader.readVarInt() == keyIndex) {
                return ValueCodec.INSTANCE.decode(reader);
            }
        }
        return null;
    }

    /** Returns a reader at the first property of {@code edge}. */
    static ByteReader openProperties(Slice edge) {
        ByteReader reader = edge.newReader();
        ElementId.skip(reader);
        ElementId.skip(reader);
        reader.skip(1);
        return reader;
    }

    static EdgeRecord decodeEdge(List<String> keys, Slice edge, ElementId vertex, Direction half, String label) {
        ByteReader reader = edge.newReader();
        ElementId neighbor = ElementId.readFrom(reader);
        boolean isOutgoing = half == Direction.OUT;
        EdgeKey key = new EdgeKey(
                isOutgoing ? vertex : neighbor,
                label,
                isOutgoing ? neighbor : vertex,
                ElementId.readFrom(reader),
                reader.readBoolean());
        Map<String, Object> properties = reader.hasRemaining() ? LinkedHashMap.newLinkedHashMap(2) : Map.of();
        while (reader.hasRemaining()) {
            properties.put(keys.get(reader.readVarInt()), ValueCodec.INSTANCE.decode(reader));
        }
        return new EdgeRecord(key, properties);
    }

    /** Decodes an edge of the list that holds the {@code half} of {@code sibling}. */
    private static EdgeRecord decodeSibling(List<String> keys, Slice edge, Direction half, EdgeKey sibling) {
        return decodeEdge(keys, edge, sibling.getVertex(half), half, sibling.label());
    }

    private static Comparator<EdgeRecord> createOrder(@Nullable String orderKey) {
        if (orderKey == null) {
            return ID_ORDER;
        }
        Comparator<EdgeRecord> valueOrder = new PropertyOrder(orderKey, true).createEdgeComparator();
        return (left, right) -> {
            boolean hasValue = left.properties().containsKey(orderKey);
            return hasValue != right.properties().containsKey(orderKey)
                    ? (hasValue ? 1 : -1)
                    : (hasValue ? valueOrder : ID_ORDER).compare(left, right);
        };
    }

    /** A mutable copy of the list. It decodes only the edges that a binary search visits. */
    private final class Editor {
        private final List<String> editedKeys = new ArrayList<>(keys);
        private final List<Slice> slices = splitEdges();

        void apply(Mutation mutation) {
            Direction half = getHalf(mutation);
            EdgeRecord edge = getEdge(mutation);
            Slice encoded = encodeEdge(half, edge);
            int index = Collections.binarySearch(
                    slices,
                    encoded,
                    Comparator.comparing(
                            (Slice slice) -> decodeSibling(editedKeys, slice, half, edge.key()),
                            createOrder(orderKey)));
            if (index >= 0) {
                slices.remove(index);
            }
            int insertionIndex = index >= 0 ? index : -index - 1;
            if (mutation instanceof Mutation.AddEdge && (!isTruncated || insertionIndex < slices.size())) {
                slices.add(insertionIndex, encoded);
            }
        }

        /** A storage node returns the order key last. */
        Slice encodeEdge(Direction half, EdgeRecord edge) {
            ByteWriter writer = new ByteWriter();
            edge.key().getVertex(half.getOpposite()).writeTo(writer);
            edge.key().localId().writeTo(writer);
            writer.writeBoolean(edge.key().supplied());
            edge.properties().forEach((key, value) -> {
                if (!key.equals(orderKey)) {
                    writeProperty(writer, key, value);
                }
            });
            Object orderValue = orderKey == null ? null : edge.properties().get(orderKey);
            if (orderKey != null && orderValue != null) {
                writeProperty(writer, orderKey, orderValue);
            }
            return Slice.of(writer);
        }

        private void writeProperty(ByteWriter writer, String key, Object value) {
            if (!editedKeys.contains(key)) {
                editedKeys.add(key);
            }
            writer.writeVarInt(editedKeys.indexOf(key));
            ValueCodec.INSTANCE.encode(writer, value);
        }

        CachedList toList(int maxLength) {
            ByteWriter writer = new ByteWriter(edges.length() + 64);
            slices.stream().limit(maxLength).forEach(edge -> CachedRow.writeSlice(writer, edge));
            return new CachedList(isTruncated || slices.size() > maxLength, orderKey, editedKeys, Slice.of(writer));
        }
    }
}
