package io.stratagraph.model.codec;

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
