package io.stratagraph.runtime;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The handlers of an {@link Rpc} implementation, by method id. */
public final class HandlerTable {
    /** A method with its handler. */
    public record Entry<Q, R>(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        /** Decodes the request and runs the handler. An exception of either step fails the returned future. */
        public CompletableFuture<R> invoke(RpcPeer peer, ByteReader request) {
            try {
                return handler.handle(peer, method.requestCodec().decode(request));
            } catch (RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    private final @Nullable Entry<?, ?>[] entries = new Entry<?, ?>[RpcMethod.MAX_ID + 1];

    /** Returns false if a handler's {@code error} indicates a bug, and true for a refusal or a failed nested call. */
    public static boolean isRoutineFailure(Throwable error) {
        Throwable cause = Futures.unwrap(error);
        return cause instanceof StratagraphException || cause instanceof RpcException;
    }

    public <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        Entry<?, ?> existing = entries[method.id()];
        if (existing != null && !existing.method().name().equals(method.name())) {
            throw new IllegalArgumentException(
                    "RPC methods %s and %s have the same id=%d".formatted(existing.method(), method, method.id()));
        }
        entries[method.id()] = new Entry<>(method, handler);
    }

    public @Nullable Entry<?, ?> find(int methodId) {
        return entries[methodId];
    }
}
