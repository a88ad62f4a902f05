package io.stratagraph.model.codec;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Converts values of one type to bytes and back. Implementations are stateless. */
public interface Codec<T> {
    void encode(ByteWriter writer, T value);

    /** Reads one value, or throws {@link MalformedDataException}. The result shares no memory with the reader. */
    T decode(ByteReader reader);

    default byte[] toBytes(T value) {
        ByteWriter writer = new ByteWriter();
        encode(writer, value);
        return writer.toByteArray();
    }

    default T fromBytes(byte[] bytes) {
        return decode(new ByteReader(bytes));
    }

    /** Returns this codec behind a version byte. Decoding refuses another version, and names {@code formatName}. */
    default Codec<T> withFormatVersion(String formatName, int version) {
        return of(
                (writer, value) -> {
                    writer.writeByte(version);
                    encode(writer, value);
                },
                reader -> {
                    reader.readFormatVersion(formatName, version);
                    return decode(reader);
                });
    }

    /**
     * Returns this codec behind a version byte, which follows those of {@code earlierDecoders}. These read versions 1, 2
     * and so on, and convert to the current type. Decoding refuses a later version, and names {@code formatName}.
     */
    default Codec<T> withEarlierFormats(String formatName, List<Function<ByteReader, T>> earlierDecoders) {
        int currentVersion = earlierDecoders.size() + 1;
        return of(withFormatVersion(formatName, currentVersion)::encode, reader -> {
            int version = reader.readByte();
            if (version < 1 || version > currentVersion) {
                throw new MalformedDataException("The %s has formatVersion=%d; this release reads versions 1 to %d"
                        .formatted(formatName, version, currentVersion));
            }
            return version == currentVersion
                    ? decode(reader)
                    : earlierDecoders.get(version - 1).apply(reader);
        });
    }

    static <T> Codec<T> of(BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder) {
        // The JIT compiler treats the fields of a constant record as constants, and so inlines both functions.
        record FunctionCodec<V>(BiConsumer<ByteWriter, V> encoder, Function<ByteReader, V> decoder)
                implements Codec<V> {
            @Override
            public void encode(ByteWriter writer, V value) {
                encoder.accept(writer, value);
            }

            @Override
            public V decode(ByteReader reader) {
                return decoder.apply(reader);
            }
        }
        return new FunctionCodec<>(encoder, decoder);
    }
}
