package io.stratagraph.runtime;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.runtime.work.WorkClass;
import java.util.function.ToIntFunction;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}.
 *
 * @param id identifies the method on the wire; unique in the cluster and at most {@link #MAX_ID}
 * @param name identifies the method in error messages
 * @param workClass the class in which the receiver queues the request, before it decodes it
 * @param partitionOf selects the receiver's loop; see {@link Rpc#bindPartition}
 */
public record RpcMethod<Q, R>(
        int id,
        String name,
        Codec<Q> requestCodec,
        Codec<R> responseCodec,
        WorkClass workClass,
        ToIntFunction<Q> partitionOf) {
    public static final int MAX_ID = 255;

    /** A partition that no loop binds, so that the first loop serves the request. */
    public static final int NO_PARTITION = -2;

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

    /** Creates a short read that the receiver's first loop serves. */
    public RpcMethod(int id, String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
        this(id, name, requestCodec, responseCodec, WorkClass.SHORT_READ, _ -> NO_PARTITION);
    }

    /** Returns the same method, with the same handler, in another class. */
    public RpcMethod<Q, R> withWorkClass(WorkClass newWorkClass) {
        return new RpcMethod<>(id, name, requestCodec, responseCodec, newWorkClass, partitionOf);
    }

    public RpcMethod<Q, R> withPartition(ToIntFunction<Q> newPartitionOf) {
        return new RpcMethod<>(id, name, requestCodec, responseCodec, workClass, newPartitionOf);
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
