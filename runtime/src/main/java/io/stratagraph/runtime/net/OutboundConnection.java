package io.stratagraph.runtime.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The client end of a connection. Requests queue until the handshake succeeds, so every call of a connection that
 * closes before then fails as {@code NOT_SENT}. A closed connection is replaced, never reopened.
 */
final class OutboundConnection extends Connection {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    /** A look-up can block for seconds, which must delay no other work. Each connection has at most one. */
    private static final Executor RESOLVER_THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    /** Above this many bytes of responses that wait for their loops, the socket is not read. */
    private static final long MAX_UNDELIVERED_BYTES = 8 << 20;

    private final AtomicLong undeliveredBytes = new AtomicLong();
    private final NodeAddress address;
    private final ConnectionKind kind;

    /** The usual time from sending a frame to its responses. Only the socket loop changes it. */
    private volatile long roundTripNanos;

    OutboundConnection(RpcTransport transport, NettyLoop socketLoop, NodeAddress address, ConnectionKind kind) {
        super(transport, socketLoop);
        this.kind = kind;
        this.address = address;
    }

    NodeAddress getAddress() {
        return address;
    }

    ConnectionKind getKind() {
        return kind;
    }

    void connect() {
        Callable<InetSocketAddress> resolve = () -> new InetSocketAddress(address.host(), address.port());
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        if (literal != null) {
            connectTo(new InetSocketAddress(literal, address.port()));
        } else {
            socketLoop.runOn(RESOLVER_THREADS, resolve).thenAccept(this::connectTo);
        }
    }

    @Override
    long getIntervalNanos() {
        return kind != ConnectionKind.DATA ? 0 : transport.pacer.getConnectionIntervalNanos(roundTripNanos);
    }

    @Override
    int getSendTimeMicros() {
        return (int) TimeUnit.NANOSECONDS.toMicros(socketLoop.getNanos());
    }

    @Override
    long computeDueNanos(long previousSendNanos) {
        return addInterval(previousSendNanos, getIntervalNanos());
    }

    @Override
    void onFrame(ByteReader messages, long peerIntervalNanos, int sendTimeMicros) {
        if (sendTimeMicros != NO_SEND_TIME) {
            roundTripNanos = transport.pacer.smoothRoundTrip(
                    roundTripNanos, TimeUnit.MICROSECONDS.toNanos(getSendTimeMicros() - sendTimeMicros));
        }
        List<Envelopes.Response> responses = new ArrayList<>();
        while (messages.hasRemaining()) {
            responses.add(Envelopes.readResponse(messages));
        }
        if (undeliveredBytes.addAndGet(sumBytes(responses)) > MAX_UNDELIVERED_BYTES) {
            updateAutoRead();
        }
        transport.distributeMessages(
                responses, response -> PendingCalls.getLoopIndex(response.callId()), (rpc, share) -> {
                    if (undeliveredBytes.getAndAdd(-sumBytes(share)) > MAX_UNDELIVERED_BYTES) {
                        socketLoop.execute(this::updateAutoRead);
                    }
                    for (Envelopes.Response response : share) {
                        rpc.pendingCalls.deliverResponse(this, response);
                    }
                });
    }

    @Override
    void onClosed(String reason) {
        RpcException.Kind errorKind = isEstablished() ? RpcException.Kind.CONNECTION_LOST : RpcException.Kind.NOT_SENT;
        transport.onOutboundClosed(
                this, new RpcException(errorKind, "Connection to " + address + " failed: " + reason));
    }

    private static long sumBytes(List<Envelopes.Response> responses) {
        long byteCount = 0;
        for (Envelopes.Response response : responses) {
            byteCount += response.payload().getRemaining();
        }
        return byteCount;
    }

    private void updateAutoRead() {
        setAutoRead(undeliveredBytes.get() <= MAX_UNDELIVERED_BYTES);
    }

    private void connectTo(InetSocketAddress socketAddress) {
        if (socketAddress.isUnresolved() || !isOpen()) {
            close("unknown host");
            return;
        }
        new Bootstrap()
                .group(socketLoop.getNettyLoop())
                .channel(NettyTransport.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(NettyTransport.createInitializer(channel -> attach(channel, address)))
                .connect(socketAddress)
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        close(String.valueOf(result.cause().getMessage()));
                    }
                });
    }
}
