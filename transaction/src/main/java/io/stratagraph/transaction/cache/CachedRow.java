package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.runtime.cache.Slice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of a vertex: nothing if it is absent, and otherwise {@code label | (key | length | values)*}. Keys and values have
 * the encoding of a read's result, so a reader copies them.
 */
final class CachedRow {
    private CachedRow() {}

    static Slice encode(@Nullable VertexRecord vertex) {
        if (vertex == null) {
            return Slice.EMPTY;
        }
        ByteWriter writer = new ByteWriter();
        writer.writeString(vertex.label());
        vertex.properties().forEach((key, values) -> writeField(writer, key, values));
        return Slice.of(writer);
    }

    /** Returns a name as {@link Slice#read} returns it from a row. */
    static Slice encodeName(String name) {
        return Slice.of(name.getBytes(StandardCharsets.UTF_8));
    }

    static Slice applyMutations(Slice row, List<Mutation> mutations) {
        Slice result = row;
        for (Mutation mutation : mutations) {
            result = switch (mutation) {
                case Mutation.CreateVertex create -> encode(create.vertex());
                case Mutation.SetProperty write -> result.isEmpty() ? result : setProperty(result, write);
                case Mutation.DropVertex _ -> Slice.EMPTY;
                default -> throw new IllegalArgumentException("A row has a mutation of type=" + mutation.getClass());
            };
        }
        return result;
    }

    /** As in storage, a key keeps its index in the row, and a new one is appended. */
    private static Slice setProperty(Slice row, Mutation.SetProperty write) {
        Slice writtenKey = encodeName(write.key());
        ByteWriter writer = new ByteWriter(row.length() + 32);
        ByteReader reader = row.newReader();
        writeSlice(writer, Slice.read(reader));
        boolean isWritten = false;
        while (reader.hasRemaining()) {
            Slice key = Slice.read(reader);
            Slice values = Slice.read(reader);
            if (Slice.compare(key, writtenKey) == 0) {
                writeField(writer, write.key(), write.values());
                isWritten = true;
            } else {
                writeSlice(writer, key);
                writeSlice(writer, values);
            }
        }
        if (!isWritten) {
            writeField(writer, write.key(), write.values());
        }
        return Slice.of(writer);
    }

    /** Writes what {@link Slice#read} reads. */
    static void writeSlice(ByteWriter writer, Slice slice) {
        writer.writeVarInt(slice.length());
        slice.writeTo(writer);
    }

    private static void writeField(ByteWriter writer, String key, List<PropertyValue> values) {
        if (!values.isEmpty()) {
            ByteWriter encoded = new ByteWriter();
            encoded.writeList(values, PropertyValue.CODEC);
            writer.writeString(key);
            writeSlice(writer, Slice.of(encoded));
        }
    }
}
