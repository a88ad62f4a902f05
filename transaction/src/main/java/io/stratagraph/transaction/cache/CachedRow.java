package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of a vertex: nothing if it is absent, and otherwise the token of its label and one of {@link Fields} per key. The
 * values have the encoding of a read's result, so a reader copies them.
 */
final class CachedRow {
    static final int MAX_BYTES = 16 << 10;

    /** The offset of the first field. */
    static final int LABEL_BYTES = Short.BYTES;

    private CachedRow() {}

    static byte[] encode(@Nullable VertexRecord vertex, NameTable names) {
        if (vertex == null) {
            return Fields.EMPTY;
        }
        ByteWriter writer = new ByteWriter(128);
        Fields.writeShort(writer, names.intern(vertex.label()));
        vertex.properties().forEach((key, values) -> {
            int field = Fields.beginField(writer, names.intern(key));
            writer.writeList(values, PropertyValue.CODEC);
            Fields.endField(writer, field);
        });
        return writer.toByteArray();
    }

    /** As in storage, a key keeps its index in the row, and a new one is appended. An empty {@code newField} removes the key. */
    static byte[] setProperty(byte[] row, int key, byte[] newField) {
        if (row.length == 0) {
            return row;
        }
        int field = Fields.findField(row, LABEL_BYTES, row.length, key);
        return field == Fields.NOT_FOUND
                ? Fields.replaceRange(row, row.length, row.length, newField)
                : Fields.replaceRange(row, field, Fields.getEnd(row, field), newField);
    }
}
