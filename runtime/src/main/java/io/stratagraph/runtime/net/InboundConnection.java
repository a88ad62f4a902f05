package io.stratagraph.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.CallResponder;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The server end of a connection: passes each request to the loop of its partition.
 *
 * <p>The responses to a frame leave together, as soon as all of its handlers have returned. A later response joins those of the
 * next frame, which a busy client sends within its interval.
 */
final class InboundConnection extends Connection {
    /** Above this many bytes of requests that wait for their handlers, the socket is not read. */
    private static final long MAX_UNDISPATCHED_BYTES = 8 << 20;

    private final long connectionId;
    private final Channel channel;
    private final AtomicLong undispatchedBytes = new AtomicLong();

    private volatile long peerIntervalNanos;
    private volatile long lastReceiveNanos;
    private volatile int lastSendTimeMicros;

    /** That of the request frame whose responses are being sent. Loops race for it, which at worst loses a sample. */
    private volatile int echoedSendTimeMicros = NO_SEND_TIME;

    InboundConnection(RpcTransport transport, NettyLoop socketLoop, Channel channel, long connectionId) {
        super(transport, socketLoop);
        this.channel = channel;
        this.connectionId = connectionId;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateAutoRead();
    }

    @Override
    long getIntervalNanos() {
        return peerIntervalNanos;
    }

    @Override
    long computeDueNanos(long previousSendNanos) {
        long intervalNanos = peerIntervalNanos;
        return addInterval(lastReceiveNanos, intervalNanos + intervalNanos / 4);
    }

    @Override
    int getSendTimeMicros() {
        return echoedSendTimeMicros;
    }

    @Override
    void onFrame(ByteReader messages, long newPeerIntervalNanos, int sendTimeMicros) {
        long nowNanos = socketLoop.getNanos();
        lastReceiveNanos = nowNanos;
        lastSendTimeMicros = sendTimeMicros;
        peerIntervalNanos = newPeerIntervalNanos;
        List<Envelopes.Request> requests = new ArrayList<>();
        while (messages.hasRemaining()) {
            requests.add(Envelopes.readRequest(messages));
        }
        int byteCount = messages.getPosition();
        if (undispatchedBytes.addAndGet(byteCount) > MAX_UNDISPATCHED_BYTES) {
            updateAutoRead();
        }
        AtomicInteger undispatchedCount = new AtomicInteger(requests.size());
        transport.distributeMessages(
                requests, request -> transport.getLoopIndex(request.header().partition()), (rpc, share) -> {
                    CallResponder responder = new Responder(this, rpc);
                    Runnable onDispatched = () -> {
                        if (undispatchedCount.decrementAndGet() == 0) {
                            finishFrame(rpc.loop, byteCount, sendTimeMicros);
                        }
                    };
                    for (Envelopes.Request request : share) {
                        if (request.payload() == null) {
                            rpc.dispatcher.enqueueCancellation(connectionId, request.header());
                            onDispatched.run();
                        } else {
                            rpc.dispatcher.enqueueRequest(
                                    responder, request.header(), request.payload(), nowNanos, onDispatched);
                        }
                    }
                });
    }

    @Override
    void onClosed(String reason) {
        transport.onInboundClosed(connectionId);
    }

    int getLastSendTimeMicros() {
        return lastSendTimeMicros;
    }

    private void finishFrame(NettyLoop currentLoop, int byteCount, int sendTimeMicros) {
        currentLoop.scheduleFlush(() -> {
            echoedSendTimeMicros = sendTimeMicros;
            sendOpenFrame();
            echoedSendTimeMicros = NO_SEND_TIME;
        });
        if (undispatchedBytes.getAndAdd(-byteCount) > MAX_UNDISPATCHED_BYTES) {
            socketLoop.execute(this::updateAutoRead);
        }
    }

    /** A client that does not read its responses, or sends faster than it is served, is not read. */
    private void updateAutoRead() {
        channel.config().setAutoRead(channel.isWritable() && undispatchedBytes.get() <= MAX_UNDISPATCHED_BYTES);
    }

    private record Responder(InboundConnection connection, NettyRpc rpc) implements CallResponder {
        @Override
        public long getConnectionId() {
            return connection.connectionId;
        }

        @Override
        public boolean isOpen() {
            return connection.isOpen();
        }

        @Override
        public <R> void sendResponse(long callId, RpcMethod<?, R> method, R response, boolean isPartial) {
            Envelopes.writeResponse(
                    rpc.startMessage(),
                    isPartial ? Envelopes.Status.PARTIAL : Envelopes.Status.COMPLETE,
                    callId,
                    method.responseCodec(),
                    response);
            rpc.finishMessage(connection, method);
        }

        @Override
        public void sendError(long callId, RuntimeException error) {
            if (error instanceof StratagraphException refusal) {
                Envelopes.writeResponse(
                        rpc.startMessage(), Envelopes.Status.REFUSED, callId, ErrorCodecs.ERROR, refusal);
            } else {
                Envelopes.writeResponse(
                        rpc.startMessage(), Envelopes.Status.FAILED, callId, ErrorCodecs.RPC_ERROR, (RpcException)
                                error);
            }
            rpc.finishMessage(connection);
        }
    }
}
