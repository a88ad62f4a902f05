package io.stratagraph.runtime.net;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.CallHeader;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A call that awaits its response, and the caller's future. Confined to the caller's loop. */
final class OutboundCall<R> extends CompletableFuture<R> {
    final OutboundConnection connection;
    final CallHeader header;
    final long deadlineNanos;
    private final NettyRpc rpc;
    private final RpcMethod<?, R> method;
    private final Consumer<R> partialListener;

    OutboundCall(
            NettyRpc rpc,
            OutboundConnection connection,
            RpcMethod<?, R> method,
            CallHeader header,
            Consumer<R> partialListener) {
        this.rpc = rpc;
        this.connection = connection;
        this.method = method;
        this.header = header;
        this.partialListener = partialListener;
        this.deadlineNanos = rpc.loop.getNanos() + header.timeoutNanos();
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        if (rpc.pendingCalls.removeCall(this)) {
            rpc.sendCancellation(this);
        }
        return super.cancel(mayInterruptIfRunning);
    }

    void failWithTimeout() {
        rpc.sendCancellation(this);
        completeExceptionally(RpcException.createTimeout(method, connection.getAddress(), header.timeoutNanos()));
    }

    void acceptResponse(Envelopes.Response response) {
        if (isDone()) {
            return;
        }
        ByteReader payload = response.payload();
        try {
            switch (response.status()) {
                case COMPLETE -> complete(method.responseCodec().decode(payload));
                case PARTIAL -> partialListener.accept(method.responseCodec().decode(payload));
                case REFUSED -> completeExceptionally(ErrorCodecs.ERROR.decode(payload));
                case FAILED -> completeExceptionally(ErrorCodecs.RPC_ERROR.decode(payload));
            }
        } catch (RuntimeException e) {
            completeExceptionally(new RpcException(
                    RpcException.Kind.REMOTE_FAILURE, "Cannot process the response to " + method + ": " + e));
        }
    }
}
