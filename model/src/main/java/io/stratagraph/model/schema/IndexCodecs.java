package io.stratagraph.model.schema;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.List;
import java.util.stream.Stream;

/**
 * The layouts of an index in a schema and in a specification. An index on one property of vertices has those of release 0.1.0. Any other has
 * {@link #GENERAL_TAG} in place of its type, which earlier releases refuse, and then its element type, its further properties and all types.
 */
final class IndexCodecs {
    private static final int GENERAL_TAG = 0x7F;
    private static final Codec<ElementType> ELEMENT_CODEC = Codecs.forType(ElementType.class);
    private static final Codec<IndexType> TYPE_CODEC = Codecs.forType(IndexType.class);

    private record Target(IndexScope scope, List<IndexType> types) {}

    private IndexCodecs() {}

    /** One byte holds {@code keyFormat} above {@code unique}, so the boolean of release 0.1.0 reads as literal. */
    static void writeDefinition(ByteWriter writer, IndexDefinition index) {
        writer.writeVarInt(index.id());
        writeTarget(writer, index.scope(), index.types());
        writer.writeByte(index.keyFormat().ordinal() << 1 | (index.unique() ? 1 : 0));
        writer.writeVarLong(index.readyTimestamp());
    }

    static IndexDefinition readDefinition(ByteReader reader) {
        int id = reader.readVarInt();
        Target target = readTarget(reader);
        int flags = reader.readByte();
        int formatOrdinal = flags >> 1;
        if (formatOrdinal >= KeyFormat.values().length) {
            throw new MalformedDataException("Unknown keyFormat=%d of index id=%d".formatted(formatOrdinal, id));
        }
        return new IndexDefinition(
                id,
                target.scope,
                target.types,
                (flags & 1) != 0,
                KeyFormat.values()[formatOrdinal],
                reader.readVarLong());
    }

    static void writeEntry(ByteWriter writer, SchemaSpec.Index index) {
        writeTarget(writer, index.scope(), index.types());
        writer.writeBoolean(index.unique());
    }

    static SchemaSpec.Index readEntry(ByteReader reader) {
        Target target = readTarget(reader);
        return new SchemaSpec.Index(target.scope, target.types, reader.readBoolean());
    }

    private static void writeTarget(ByteWriter writer, IndexScope scope, List<IndexType> types) {
        writer.writeString(scope.label());
        writer.writeString(scope.properties().getFirst());
        if (scope.isVertexProperty()) {
            TYPE_CODEC.encode(writer, types.getFirst());
        } else {
            writer.writeByte(GENERAL_TAG);
            ELEMENT_CODEC.encode(writer, scope.element());
            writer.writeList(scope.properties().subList(1, scope.properties().size()), Codecs.STRING);
            writer.writeList(types, TYPE_CODEC);
        }
    }

    private static Target readTarget(ByteReader reader) {
        String label = reader.readName();
        String firstProperty = reader.readName();
        int tag = reader.readByte();
        if (tag != GENERAL_TAG) {
            return new Target(
                    IndexScope.ofVertexProperty(label, firstProperty),
                    List.of(TYPE_CODEC.fromBytes(new byte[] {(byte) tag})));
        }
        ElementType element = ELEMENT_CODEC.decode(reader);
        List<String> properties = Stream.concat(Stream.of(firstProperty), reader.readList(Codecs.STRING).stream())
                .toList();
        return new Target(new IndexScope(element, label, properties), reader.readList(TYPE_CODEC));
    }
}
