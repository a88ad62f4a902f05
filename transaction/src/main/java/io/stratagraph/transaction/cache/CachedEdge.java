package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.value.OrderType;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of an edge half: one of {@link Fields}, which has the length of its ids in place of a token.
 *
 * <pre>
 * content = ids | one field per property
 * ids     = neighbor | local id | is supplied
 * </pre>
 */
final class CachedEdge {
    private CachedEdge() {}

    static void writeEdge(ByteWriter writer, Direction half, EdgeRecord record, int orderKey, NameTable names) {
        int edge = Fields.beginField(writer, 0);
        record.key().getVertex(half.getOpposite()).writeTo(writer);
        record.key().localId().writeTo(writer);
        writer.writeBoolean(record.key().supplied());
        Fields.setShort(writer.getBuffer(), edge, writer.getSize() - getIdsOffset(edge));
        record.properties().forEach((key, value) -> {
            int field = Fields.beginField(writer, names.intern(key));
            ValueCodec.INSTANCE.encode(writer, value);
            Fields.endField(writer, field);
        });
        endEdge(writer, edge, orderKey);
    }

    /** Ends the field of {@code edge}. Like a storage node, it moves a value by which the list is sorted to the end. */
    static void endEdge(ByteWriter writer, int edge, int orderKey) {
        Fields.endField(writer, edge);
        byte[] array = writer.getBuffer();
        int end = writer.getSize();
        int field = orderKey == NameTable.NO_TOKEN || end - edge > Fields.MAX_BYTES
                ? Fields.NOT_FOUND
                : Fields.findField(array, getPropertiesOffset(array, edge), end, orderKey);
        int fieldEnd = field == Fields.NOT_FOUND ? end : Fields.getEnd(array, field);
        if (fieldEnd < end && OrderType.of(findProperty(array, edge, orderKey)) != OrderType.NONE) {
            byte[] moved = Arrays.copyOfRange(array, field, fieldEnd);
            System.arraycopy(array, fieldEnd, array, field, end - fieldEnd);
            System.arraycopy(moved, 0, array, end - moved.length, moved.length);
        }
    }

    /** Returns the offset of the neighbor. */
    static int getIdsOffset(int edge) {
        return edge + Fields.HEADER_BYTES;
    }

    static int getPropertiesOffset(byte[] array, int edge) {
        return getIdsOffset(edge) + Fields.getToken(array, edge);
    }

    static @Nullable Object findProperty(byte[] array, int edge, int key) {
        int field = findField(array, edge, key);
        return field == Fields.NOT_FOUND ? null : ValueCodec.INSTANCE.decode(Fields.openContent(array, field));
    }

    /** Returns the field of the property with {@code key}, or {@link Fields#NOT_FOUND}. */
    static int findField(byte[] array, int edge, int key) {
        return key == NameTable.NO_TOKEN
                ? Fields.NOT_FOUND
                : Fields.findField(array, getPropertiesOffset(array, edge), Fields.getEnd(array, edge), key);
    }

    /** Compares two edges of one label as their keys in storage do: by the type and the value of {@code orderKey}, and then by ids. */
    static int compareEdges(byte[] leftArray, int left, byte[] rightArray, int right, int orderKey) {
        int order = orderKey == NameTable.NO_TOKEN
                ? 0
                : OrderType.compareKeys(
                        findProperty(leftArray, left, orderKey), findProperty(rightArray, right, orderKey));
        return order != 0
                ? order
                : Arrays.compareUnsigned(
                        leftArray,
                        getIdsOffset(left),
                        getPropertiesOffset(leftArray, left),
                        rightArray,
                        getIdsOffset(right),
                        getPropertiesOffset(rightArray, right));
    }

    static EdgeRecord decodeEdge(
            byte[] array, int edge, ElementId vertex, Direction half, String label, NameTable names) {
        ByteReader reader = Fields.openContent(array, edge);
        ElementId neighbor = ElementId.readFrom(reader);
        boolean isOutgoing = half == Direction.OUT;
        EdgeKey key = new EdgeKey(
                isOutgoing ? vertex : neighbor,
                label,
                isOutgoing ? neighbor : vertex,
                ElementId.readFrom(reader),
                reader.readBoolean());
        Map<String, Object> properties = LinkedHashMap.newLinkedHashMap(2);
        int end = Fields.getEnd(array, edge);
        for (int field = reader.getPosition(); field < end; field = Fields.getEnd(array, field)) {
            properties.put(
                    names.getName(Fields.getToken(array, field)),
                    ValueCodec.INSTANCE.decode(Fields.openContent(array, field)));
        }
        return new EdgeRecord(key, properties);
    }
}
