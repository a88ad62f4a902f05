package io.stratagraph.runtime;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}.
 *
 * @param id identifies the method on the wire; unique in the cluster and at most {@link #MAX_ID}
 * @param name identifies the method in error messages
 */
public record RpcMethod<Q, R>(int id, String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    public static final int MAX_ID = 255;

    /** Encodes {@code null} as zero bytes. */
    public static final Codec<Void> VOID_CODEC = new Codec<>() {
        @Override
        public void encode(ByteWriter writer, Void value) {}

        @Override
        @SuppressWarnings("NullAway") // null is the only value of Void.
        public Void decode(ByteReader reader) {
            return null;
        }
    };

    public RpcMethod {
        if (id < 0 || id > MAX_ID) {
            throw new IllegalArgumentException("RPC method %s has id=%d outside 0..%d".formatted(name, id, MAX_ID));
        }
    }

    /** Derives both codecs from the types. {@code Void.class} stands for an empty message. */
    public static <Q, R> RpcMethod<Q, R> of(int id, String name, Class<Q> requestType, Class<R> responseType) {
        return new RpcMethod<>(id, name, getCodec(requestType), getCodec(responseType));
    }

    @SuppressWarnings("unchecked")
    private static <T> Codec<T> getCodec(Class<T> type) {
        return type == Void.class ? (Codec<T>) VOID_CODEC : Codecs.forType(type);
    }

    @Override
    public String toString() {
        return name;
    }
}
