package io.stratagraph.runtime.net;

import io.netty.channel.Channel;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.work.MemoryPool;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listener and the connections of one node, which all of its loops share. Thread-safe. */
public final class RpcTransport implements AutoCloseable {
    static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final Logger LOG = LoggerFactory.getLogger(RpcTransport.class);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Destination(NodeAddress address, ConnectionKind kind) {}

    final TransportSecurity security;
    final RpcMetrics metrics;
    final SendPacer pacer;
    final LoopGroup loops;
    final ClusterMembership membership = new ClusterMembership();

    /** By loop index. */
    private final List<NettyRpc> endpoints = new CopyOnWriteArrayList<>();

    private final List<NettyLoop> ioLoops = new CopyOnWriteArrayList<>();
    private final Map<Integer, Integer> loopIndexesByPartition = new ConcurrentHashMap<>();
    private final Map<Destination, OutboundConnection> outbound = new ConcurrentHashMap<>();
    private final Map<Long, InboundConnection> inbound = new ConcurrentHashMap<>();
    private final AtomicLong nextConnectionId = new AtomicLong();
    private final AtomicLong outboundCount = new AtomicLong();
    private volatile long nextWarningNanos = System.nanoTime();
    private volatile @Nullable Channel listener;
    private volatile boolean isStopped;

    /**
     * Creates a transport without endpoints.
     *
     * @param maxIntervalNanos the longest send interval; 0 disables pacing
     */
    public RpcTransport(TransportSecurity security, RpcMetrics metrics, long maxIntervalNanos, LoopGroup loops) {
        this.loops = loops;
        this.security = security;
        this.metrics = metrics;
        this.pacer = new SendPacer(
                Runtime.getRuntime().availableProcessors(),
                maxIntervalNanos,
                loops::getCpuNanosPerThread,
                System.nanoTime());
    }

    public long getSendIntervalNanos() {
        return pacer.getIntervalNanos();
    }

    /** Creates the endpoint of the node's next loop. All endpoints must exist before the first is used. */
    public NettyRpc addEndpoint(NettyLoop loop, MemoryPool memoryPool) {
        if (endpoints.size() == PendingCalls.MAX_LOOP_COUNT) {
            throw new IllegalArgumentException(
                    "A node has at most maxLoopCount=%d event loops".formatted(PendingCalls.MAX_LOOP_COUNT));
        }
        endpoints.add(new NettyRpc(this, loop, endpoints.size(), memoryPool));
        return endpoints.getLast();
    }

    /**
     * Accepts connections and returns the bound address. Blocks, so it must not be called on a loop.
     *
     * <p>If there are {@code newIoLoops}, they make the system calls and run TLS for accepted connections. That frees the node's
     * loops for requests but adds two thread switches per frame and so costs CPU in total. It is off by default; try it only
     * where the loops are saturated by their sockets and cores are idle. See journal/decisions/storage-loop.md and journal/decisions/tail-latency.md.
     */
    public NodeAddress listen(NodeAddress address, List<NettyLoop> newIoLoops) {
        ioLoops.addAll(newIoLoops);
        List<NettyLoop> socketLoops = ioLoops.isEmpty() ? loops.listSocketLoops() : ioLoops;
        Channel bound =
                NettyTransport.listenWithoutRegistering(socketLoops.getFirst().getNettyLoop(), address, channel -> {
                    long connectionId = nextConnectionId.getAndIncrement();
                    NettyLoop socketLoop = socketLoops.get(Math.floorMod(connectionId, socketLoops.size()));
                    InboundConnection connection = new InboundConnection(this, socketLoop, channel, connectionId);
                    connection.attach(channel, null);
                    inbound.put(connectionId, connection);
                    socketLoop.getNettyLoop().register(channel);
                    if (isStopped) {
                        // The listener closes asynchronously, so stop() can miss this connection.
                        closeAfterStop(connection);
                    }
                });
        listener = bound;
        return new NodeAddress(address.host(), ((InetSocketAddress) bound.localAddress()).getPort());
    }

    /** Stops sending and receiving at once, then closes the listener and every connection. */
    public void stop() {
        isStopped = true;
        Channel bound = listener;
        listener = null;
        if (bound != null) {
            bound.close();
        }
        Stream.concat(inbound.values().stream(), outbound.values().stream()).forEach(RpcTransport::closeAfterStop);
    }

    private static void closeAfterStop(Connection connection) {
        connection.socketLoop.execute(() -> connection.close("this node is out of service"));
    }

    /** Stops the transport and all of its loops. Blocks, so it must not be called on a loop. */
    @Override
    public void close() {
        stop();
        ioLoops.forEach(NettyLoop::close);
        loops.close();
    }

    boolean isStopped() {
        return isStopped;
    }

    /** Returns a connection that was open during this call, so that its closing reaches the caller's loop later. */
    OutboundConnection getConnection(NodeAddress address, ConnectionKind kind) {
        Destination destination = new Destination(address, kind);
        OutboundConnection existing = outbound.get(destination);
        return existing != null && existing.isOpen() ? existing : outbound.compute(destination, this::replaceIfClosed);
    }

    boolean isRequestInTransit(long connectionId) {
        return isFrameInTransit(inbound.get(connectionId));
    }

    int getLastSendTimeMicros(long connectionId) {
        InboundConnection connection = inbound.get(connectionId);
        return connection == null ? 0 : connection.getLastSendTimeMicros();
    }

    boolean isResponseInTransit(NodeAddress address) {
        return isFrameInTransit(outbound.get(new Destination(address, ConnectionKind.DATA)));
    }

    private static boolean isFrameInTransit(@Nullable Connection connection) {
        return connection != null && connection.decoder.isFrameInTransit();
    }

    void bindPartition(int partition, int loopIndex) {
        loopIndexesByPartition.put(partition, loopIndex);
    }

    int getLoopIndex(int partition) {
        return loopIndexesByPartition.getOrDefault(partition, 0);
    }

    /** Runs {@code handler} on each loop that some of {@code messages} are for, with those messages in order. */
    <M> void distributeMessages(List<M> messages, ToIntFunction<M> loopIndexOf, BiConsumer<NettyRpc, List<M>> handler) {
        metrics.receivedMessages.add(messages.size());
        if (endpoints.size() == 1) {
            NettyRpc endpoint = endpoints.getFirst();
            endpoint.loop.execute(() -> handler.accept(endpoint, messages));
            return;
        }
        List<@Nullable List<M>> shares = new ArrayList<>(Collections.nCopies(endpoints.size(), null));
        for (M message : messages) {
            int loopIndex = loopIndexOf.applyAsInt(message);
            List<M> share = shares.get(loopIndex);
            if (share == null) {
                share = new ArrayList<>();
                shares.set(loopIndex, share);
            }
            share.add(message);
        }
        for (int loopIndex = 0; loopIndex < shares.size(); loopIndex++) {
            NettyRpc endpoint = endpoints.get(loopIndex);
            List<M> share = shares.get(loopIndex);
            if (share != null) {
                endpoint.loop.execute(() -> handler.accept(endpoint, share));
            }
        }
    }

    void recordSentFrame(Connection connection, int byteCount) {
        metrics.sentFrames.increment();
        metrics.sentBytes.add(byteCount);
        if (!(connection instanceof OutboundConnection client)) {
            pacer.recordResponseFrame(connection.getIntervalNanos(), System.nanoTime());
        } else if (client.getKind() == ConnectionKind.DATA) {
            pacer.recordPacedRequestFrame(client.getAddress(), System.nanoTime());
        } else if (client.getKind() == ConnectionKind.CONSENSUS) {
            pacer.recordRequestFrame(System.nanoTime());
        }
        loops.ticks.followSendInterval(pacer.getIntervalNanos());
    }

    void reportRejectedConnection(Channel channel, Throwable cause) {
        metrics.rejectedConnections.increment();
        if (System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
            LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
        }
    }

    void onInboundClosed(long connectionId) {
        InboundConnection connection = inbound.remove(connectionId);
        if (connection != null && connection.isEstablished()) {
            endpoints.forEach(endpoint -> endpoint.dispatcher.onConnectionClosed(connectionId));
        }
    }

    void onOutboundClosed(OutboundConnection connection, RpcException error) {
        endpoints.forEach(endpoint -> endpoint.onOutboundClosed(connection, error));
    }

    private OutboundConnection replaceIfClosed(Destination destination, @Nullable OutboundConnection previous) {
        if (previous != null && previous.isOpen()) {
            return previous;
        }
        List<NettyLoop> socketLoops = loops.listSocketLoops();
        NettyLoop socketLoop = socketLoops.get(Math.floorMod(outboundCount.getAndIncrement(), socketLoops.size()));
        OutboundConnection connection =
                new OutboundConnection(this, socketLoop, destination.address(), destination.kind());
        long delayNanos = previous == null || previous.isEstablished() ? 0 : RECONNECT_DELAY_NANOS;
        socketLoop.execute(() -> socketLoop.schedule(delayNanos, connection::connect));
        return connection;
    }
}
