package io.stratagraph.runtime.net;

import io.netty.channel.ChannelHandlerContext;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.HandlerTable;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.RpcPeer;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server end of a connection: runs handlers and writes their responses. */
final class InboundConnection extends Connection implements RpcPeer {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

    private final long connectionId;

    InboundConnection(NettyRpc rpc, long connectionId) {
        super(rpc);
        this.connectionId = connectionId;
    }

    @Override
    public long getConnectionId() {
        return connectionId;
    }

    /** A client that does not read its responses gets no more requests served. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    void onMessage(int methodId, long callId, ByteReader payload) {
        HandlerTable.Entry<?, ?> entry = rpc.findHandler(methodId);
        if (entry == null) {
            respond(callId, STATUS_RPC_ERROR, ErrorCodecs.RPC_ERROR, RpcException.createNoHandler(methodId));
        } else {
            serve(entry, callId, payload);
        }
    }

    @Override
    void onClosed(String reason) {
        rpc.onInboundClosed(this);
    }

    private <Q, R> void serve(HandlerTable.Entry<Q, R> entry, long callId, ByteReader payload) {
        CompletableFuture<R> result = entry.invoke(this, payload);
        if (result.isDone() && !result.isCompletedExceptionally()) {
            succeed(entry.method(), callId, result.join());
            return;
        }
        result.whenComplete((response, error) -> rpc.getLoop().runGuarded(() -> {
            rpc.getLoop().checkOnLoop();
            if (error == null) {
                succeed(entry.method(), callId, response);
            } else {
                fail(entry.method(), callId, Futures.unwrap(error));
            }
        }));
    }

    private <R> void succeed(RpcMethod<?, R> method, long callId, R response) {
        try {
            respond(callId, STATUS_OK, method.responseCodec(), response);
        } catch (RuntimeException e) {
            // The handler had its effect, so the caller must not see a code that says "nothing was applied".
            fail(method, callId, new IllegalStateException("Cannot encode the response", e));
        }
    }

    private void fail(RpcMethod<?, ?> method, long callId, Throwable error) {
        if (error instanceof StratagraphException expected) {
            respond(callId, STATUS_ERROR, ErrorCodecs.ERROR, expected);
            return;
        }
        if (!HandlerTable.isRoutineFailure(error)) {
            LOG.error("The handler of {} failed", method, error);
        }
        RpcException failure = new RpcException(RpcException.Kind.REMOTE_FAILURE, method + " failed: " + error);
        respond(callId, STATUS_RPC_ERROR, ErrorCodecs.RPC_ERROR, failure);
    }

    private <T> void respond(long callId, int status, Codec<T> codec, T value) {
        if (callId != ONE_WAY_CALL_ID && isOpen()) {
            write(status, callId, codec, value);
        }
    }
}
