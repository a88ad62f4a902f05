package io.stratagraph.storage.format;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.value.OrderType;
import io.stratagraph.runtime.cache.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of edge halves.
 *
 * <pre>
 * key          = unit key | list key | order value | neighbor | local id | a 1 byte if the id was supplied
 * list key     = label | order type | order property, unless the type is NONE
 * value        = (name | value) of every property but the order property
 * look-up key  = unit key | label | neighbor | order type | order property | order value
 * </pre>
 *
 * The keys that share a list key form a <b>list</b>. The edges of one label at one vertex can be in several lists: one
 * per type of their order values, and those of an earlier edge order. Keys describe themselves, so a read does not
 * depend on the schema.
 */
public final class EdgeFormat {
    private static final int SUPPLIED_ID = 1;

    private final KeyLayout layout;
    private final NameDictionary names;

    public EdgeFormat(KeyLayout layout, NameDictionary names) {
        this.layout = layout;
        this.names = names;
    }

    /** Encodes one half of {@code edge} for a label that is sorted by {@code orderProperty}, or unsorted if null. */
    public StoredEntry encode(Direction half, EdgeRecord edge, @Nullable String orderProperty) {
        byte[] key = encodeKey(half, edge, orderProperty);
        ByteWriter writer = new ByteWriter();
        for (Map.Entry<String, Object> property : edge.properties().entrySet()) {
            if (!property.getKey().equals(orderProperty) || OrderType.of(property.getValue()) == OrderType.NONE) {
                writer.writeRaw(names.intern(property.getKey()));
                ValueCodec.INSTANCE.encode(writer, property.getValue());
            }
        }
        return new StoredEntry(key, writer.toByteArray());
    }

    /** Returns the order properties that give {@code edge} distinct keys: null, and those of its own that can be sorted. */
    public static List<@Nullable String> listOrderProperties(EdgeRecord edge) {
        List<@Nullable String> orderProperties = new ArrayList<>();
        orderProperties.add(null);
        edge.properties().forEach((name, value) -> {
            if (OrderType.of(value) != OrderType.NONE) {
                orderProperties.add(name);
            }
        });
        return orderProperties;
    }

    /** Returns only the key of {@link #encode}. */
    public byte[] encodeKey(Direction half, EdgeRecord edge, @Nullable String orderProperty) {
        EdgeKey edgeKey = edge.key();
        Object orderValue = findOrderValue(edge, orderProperty);
        OrderType orderType = OrderType.of(orderValue);
        ByteWriter writer = new ByteWriter();
        layout.writeUnitKey(writer, KeySpace.of(half), edgeKey.getVertex(half));
        writeListKey(writer, edgeKey.label(), orderType, orderProperty, true);
        if (orderType != OrderType.NONE) {
            orderType.encode(writer, Objects.requireNonNull(orderValue));
        }
        edgeKey.getVertex(half.getOpposite()).writeTo(writer);
        edgeKey.localId().writeTo(writer);
        if (edgeKey.supplied()) {
            writer.writeByte(SUPPLIED_ID);
        }
        return writer.toByteArray();
    }

    /** Appends the list key of {@code edge} to {@code writer}. Assigns no token, so a new name gives the key of no stored list. */
    public void writeListKey(ByteWriter writer, EdgeRecord edge, @Nullable String orderProperty) {
        writeListKey(
                writer, edge.key().label(), OrderType.of(findOrderValue(edge, orderProperty)), orderProperty, false);
    }

    private void writeListKey(
            ByteWriter writer,
            String label,
            OrderType orderType,
            @Nullable String orderProperty,
            boolean assignsTokens) {
        writer.writeRaw(assignsTokens ? names.intern(label) : names.encode(label));
        writer.writeByte(orderType.ordinal());
        if (orderProperty != null && orderType != OrderType.NONE) {
            writer.writeRaw(assignsTokens ? names.intern(orderProperty) : names.encode(orderProperty));
        }
    }

    private static @Nullable Object findOrderValue(EdgeRecord edge, @Nullable String orderProperty) {
        return orderProperty == null ? null : edge.properties().get(orderProperty);
    }

    /** Decodes an edge with all of its properties. */
    public EdgeRecord decode(byte[] key, byte[] value) {
        ByteReader reader = layout.readOwner(key);
        ElementId vertex = ElementId.readFrom(reader);
        String label = names.read(reader);
        Map<String, Object> properties = LinkedHashMap.newLinkedHashMap(2);
        for (ByteReader values = new ByteReader(value); values.hasRemaining(); ) {
            properties.put(names.read(values), ValueCodec.INSTANCE.decode(values));
        }
        OrderType orderType = OrderType.fromOrdinal(reader.readByte());
        if (orderType != OrderType.NONE) {
            properties.put(names.read(reader), Objects.requireNonNull(orderType.decode(reader)));
        }
        ElementId neighbor = ElementId.readFrom(reader);
        ElementId localId = ElementId.readFrom(reader);
        boolean outgoing = getHalf(key) == Direction.OUT;
        EdgeKey edgeKey = new EdgeKey(
                outgoing ? vertex : neighbor, label, outgoing ? neighbor : vertex, localId, reader.hasRemaining());
        return new EdgeRecord(edgeKey, properties);
    }

    /** Like {@link VertexRow#measureExpansion}, for the label and the property keys of a half. */
    public long measureExpansion(byte[] key, byte[] value) {
        if (!names.hasLongName()) {
            return 0;
        }
        ByteReader reader = layout.readOwner(key);
        ElementId.skip(reader);
        long byteCount = names.measureExpansion(reader);
        if (OrderType.fromOrdinal(reader.readByte()) != OrderType.NONE) {
            byteCount += names.measureExpansion(reader);
        }
        return byteCount + measureValueExpansion(value);
    }

    /** Like {@link #measureExpansion}, without the names in the key. */
    public long measureValueExpansion(byte[] value) {
        long byteCount = 0;
        if (names.hasLongName()) {
            for (ByteReader values = new ByteReader(value); values.hasRemaining(); ValueCodec.skipValue(values)) {
                byteCount += names.measureExpansion(values);
            }
        }
        return byteCount;
    }

    /** Returns the property {@code name} in the stored {@code value} of an edge, or null. */
    @Nullable
    public Object findProperty(byte[] value, String name) {
        int offset = findPropertyOffset(value, name);
        return offset < 0 ? null : ValueCodec.INSTANCE.decode(new ByteReader(value, offset, value.length - offset));
    }

    /** Returns where the {@link ValueCodec} form of the property {@code name} starts in a stored {@code value}, or -1. */
    public int findPropertyOffset(byte[] value, String name) {
        for (ByteReader values = new ByteReader(value); values.hasRemaining(); ) {
            if (names.read(values).equals(name)) {
                return values.getPosition();
            }
            ValueCodec.skipValue(values);
        }
        return -1;
    }

    /** Returns the property {@code name} of an edge, whether or not it is the order property, or null. */
    @Nullable
    public Object findProperty(byte[] key, byte[] value, String name) {
        int labelEnd = getLabelEnd(key);
        ByteReader reader = new ByteReader(key, labelEnd, key.length - labelEnd);
        OrderType orderType = OrderType.fromOrdinal(reader.readByte());
        return orderType != OrderType.NONE && names.read(reader).equals(name)
                ? orderType.decode(reader)
                : findProperty(value, name);
    }

    public Direction getHalf(byte[] key) {
        return layout.getSpaceOrdinal(key) == KeySpace.OUT_EDGE.ordinal() ? Direction.OUT : Direction.IN;
    }

    public ElementId getNeighbor(byte[] key) {
        return getNeighbor(layout, key);
    }

    /** Like the other overload, on any thread. */
    public static ElementId getNeighbor(KeyLayout layout, byte[] key) {
        return ElementId.readFrom(seekNeighbor(layout, key));
    }

    /** Returns the vertex that stores the half at {@code key}. */
    public ElementId getVertex(byte[] key) {
        return ElementId.readFrom(layout.readOwner(key));
    }

    /** Reads the name of the next property of a stored value. */
    public String readName(ByteReader value) {
        return names.read(value);
    }

    /** Returns the prefix that {@code key} shares with the parallel edges that have the same order value. */
    public byte[] getParallelEdgePrefix(byte[] key) {
        ByteReader reader = seekNeighbor(layout, key);
        ElementId.skip(reader);
        return Arrays.copyOf(key, reader.getPosition());
    }

    /** Returns the look-up key of an edge key, or null if it has none: it is incoming or its list is unsorted. */
    public byte @Nullable [] getLookupKey(byte[] key) {
        int labelEnd = getLabelEnd(key);
        if (getHalf(key) != Direction.OUT || key[labelEnd] == OrderType.NONE.ordinal()) {
            return null;
        }
        ByteReader reader = seekNeighbor(layout, key);
        int neighborOffset = reader.getPosition();
        ElementId.skip(reader);
        return swapFields(key, labelEnd, neighborOffset, reader.getPosition(), KeySpace.EDGE_BY_TARGET);
    }

    /** Returns an overlay with the look-up keys of the halves that the overlay {@code edges} adds. */
    public NavigableMap<byte[], byte @Nullable []> deriveLookupKeys(NavigableMap<byte[], byte @Nullable []> edges) {
        NavigableMap<byte[], byte @Nullable []> lookupKeys = new TreeMap<>(Arrays::compareUnsigned);
        edges.forEach((key, value) -> {
            byte[] lookupKey = value == null ? null : getLookupKey(key);
            if (lookupKey != null) {
                lookupKeys.put(lookupKey, Slice.EMPTY.array());
            }
        });
        return lookupKeys;
    }

    /** Returns the prefix of the look-up keys of the edges to {@code neighbor} in a sorted, outgoing list. */
    public byte[] getLookupPrefix(byte[] listPrefix, byte[] neighbor) {
        byte[] joined = KeyLayout.concatenate(listPrefix, neighbor);
        return swapFields(joined, getLabelEnd(joined), listPrefix.length, joined.length, KeySpace.EDGE_BY_TARGET);
    }

    /** The inverse of {@link #getLookupKey}: returns the prefix of the edge keys that {@code lookupKey} stands for. */
    public byte[] resolveLookupKey(byte[] lookupKey, int neighborLength) {
        int labelEnd = getLabelEnd(lookupKey);
        return swapFields(lookupKey, labelEnd, labelEnd + neighborLength, lookupKey.length, KeySpace.OUT_EDGE);
    }

    /** Returns the offset in {@code key} after its list key. */
    public static int getListEnd(byte[] key, int unitLength) {
        ByteReader reader = new ByteReader(key, unitLength, key.length - unitLength);
        readOrderType(reader);
        return reader.getPosition();
    }

    /** Advances {@code reader} past a list key and returns its order type. */
    public static OrderType readOrderType(ByteReader reader) {
        NameDictionary.skip(reader);
        OrderType orderType = OrderType.fromOrdinal(reader.readByte());
        if (orderType != OrderType.NONE) {
            NameDictionary.skip(reader);
        }
        return orderType;
    }

    /** Returns the property by which the list of {@code key} is sorted, or null. {@code key} may end at its list key. */
    @Nullable
    public String getOrderProperty(byte[] key) {
        int labelEnd = getLabelEnd(key);
        ByteReader reader = new ByteReader(key, labelEnd, key.length - labelEnd);
        return reader.readByte() == OrderType.NONE.ordinal() ? null : names.read(reader);
    }

    public String getLabel(byte[] key) {
        ByteReader reader = layout.readOwner(key);
        ElementId.skip(reader);
        return names.read(reader);
    }

    private int getLabelEnd(byte[] key) {
        ByteReader reader = layout.readOwner(key);
        ElementId.skip(reader);
        NameDictionary.skip(reader);
        return reader.getPosition();
    }

    private static ByteReader seekNeighbor(KeyLayout layout, byte[] key) {
        ByteReader reader = layout.readOwner(key);
        ElementId.skip(reader);
        readOrderType(reader).decode(reader);
        return reader;
    }

    /** Returns {@code key[0, start) | key[middle, end) | key[start, middle)} in {@code space}. */
    private byte[] swapFields(byte[] key, int start, int middle, int end, KeySpace space) {
        byte[] result = Arrays.copyOf(key, end);
        System.arraycopy(key, middle, result, start, end - middle);
        System.arraycopy(key, start, result, start + end - middle, middle - start);
        layout.setSpace(result, space);
        return result;
    }
}
