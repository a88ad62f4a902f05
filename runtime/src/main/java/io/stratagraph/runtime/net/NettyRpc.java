package io.stratagraph.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.HandlerTable;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcHandler;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.RpcPeer;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The RPC endpoint of one loop, with one outbound {@link Connection} per address. A request is delivered at most once,
 * and in order with the other requests of its connection.
 */
public final class NettyRpc implements Rpc {
    private static final Logger LOG = LoggerFactory.getLogger(NettyRpc.class);
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

    private final NettyLoop loop;
    private final TransportSecurity security;
    private final RpcMetrics metrics;
    private final PendingCalls pendingCalls;
    private final ClusterMembership membership;
    private final HandlerTable handlers = new HandlerTable();
    private final Map<NodeAddress, OutboundConnection> outbound = new HashMap<>();
    private final Set<NodeAddress> unreachableAddresses = new HashSet<>();
    private final Map<Long, InboundConnection> inbound = new HashMap<>();
    private final List<Consumer<RpcPeer>> inboundCloseListeners = new CopyOnWriteArrayList<>();
    private final List<Consumer<NodeAddress>> outboundCloseListeners = new CopyOnWriteArrayList<>();
    private final AtomicLong nextConnectionId = new AtomicLong();
    private byte[] receiveBuffer = new byte[0];
    private long nextWarningNanos;
    private volatile @Nullable Channel listener;
    private volatile @Nullable EventLoopGroup ioThreads;
    private volatile boolean isStopped;

    public NettyRpc(NettyLoop loop, TransportSecurity security, RpcMetrics metrics) {
        this.loop = loop;
        this.membership = new ClusterMembership(loop);
        this.security = security;
        this.metrics = metrics;
        this.pendingCalls = new PendingCalls(loop, metrics);
        this.nextWarningNanos = loop.getNanos();
    }

    /**
     * Accepts connections and returns the bound address. Blocks, so it must not be called on the loop.
     *
     * <p>With {@code ioThreadCount > 0}, that many threads make the system calls and run TLS for accepted connections.
     * That frees the loop for requests but adds two thread switches per frame and so costs CPU in total. It is off by
     * default; try it only where the loop is saturated by its sockets and cores are idle. See journal/storage-loop.md and
     * journal/tail-latency.md.
     */
    public NodeAddress listen(NodeAddress address, int ioThreadCount) {
        ioThreads = ioThreadCount == 0 ? null : NettyTransport.createGroup("io", ioThreadCount);
        EventLoopGroup group = Objects.requireNonNullElse(ioThreads, loop.getNettyLoop());
        Channel bound = NettyTransport.listen(group, address, channel -> {
            InboundConnection connection = new InboundConnection(this, nextConnectionId.getAndIncrement());
            connection.attach(channel, null);
            loop.runNowOrExecute(() -> inbound.put(connection.getConnectionId(), connection));
        });
        listener = bound;
        return new NodeAddress(address.host(), ((InetSocketAddress) bound.localAddress()).getPort());
    }

    /** Stops sending and receiving at once, then closes the listener and every connection. Thread-safe. */
    public void stop() {
        isStopped = true;
        loop.execute(() -> {
            Channel bound = listener;
            if (bound != null) {
                bound.close();
            }
            List<Connection> connections = new ArrayList<>(inbound.values());
            connections.addAll(outbound.values());
            connections.forEach(connection -> connection.close("this node is out of service"));
            EventLoopGroup threads = ioThreads;
            if (threads != null) {
                threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            }
        });
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        OutboundConnection connection = findUsableConnection(address);
        if (connection == null || pendingCalls.isFull()) {
            String reason = isStopped ? "this node is out of service" : "the send queue is full";
            RpcException error = new RpcException(RpcException.Kind.NOT_SENT, "Cannot call " + address + ": " + reason);
            return loop.delay(RECONNECT_DELAY_NANOS).thenCompose(ignored -> CompletableFuture.failedFuture(error));
        }
        PendingCalls.Call<R> call = pendingCalls.add(connection, method, timeoutNanos);
        try {
            connection.write(method.id(), call.id(), method.requestCodec(), request);
        } catch (RuntimeException e) {
            pendingCalls.remove(call.id(), connection);
            loop.execute(() -> call.future().completeExceptionally(e));
        }
        return call.future();
    }

    @Override
    public <Q> void send(NodeAddress address, RpcMethod<Q, ?> method, Q request) {
        OutboundConnection connection = findUsableConnection(address);
        if (connection != null) {
            connection.write(method.id(), Connection.ONE_WAY_CALL_ID, method.requestCodec(), request);
        }
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        handlers.register(method, handler);
    }

    @Override
    public void addInboundCloseListener(Consumer<RpcPeer> closeListener) {
        inboundCloseListeners.add(closeListener);
    }

    @Override
    public void addOutboundCloseListener(Consumer<NodeAddress> closeListener) {
        outboundCloseListeners.add(closeListener);
    }

    @Override
    public ClusterMembership getMembership() {
        return membership;
    }

    @Override
    public boolean isWritable(NodeAddress address) {
        OutboundConnection connection = outbound.get(address);
        return connection == null || connection.getQueuedBytes() < Connection.HIGH_WATER_BYTES;
    }

    NettyLoop getLoop() {
        return loop;
    }

    TransportSecurity getSecurity() {
        return security;
    }

    RpcMetrics getMetrics() {
        return metrics;
    }

    PendingCalls getPendingCalls() {
        return pendingCalls;
    }

    boolean isStopped() {
        return isStopped;
    }

    HandlerTable.@Nullable Entry<?, ?> findHandler(int methodId) {
        return handlers.find(methodId);
    }

    /** Returns an array of at least {@code length} bytes that is valid until the next call. */
    byte[] getReceiveBuffer(int length) {
        if (length > MAX_RETAINED_BUFFER_BYTES) {
            return new byte[length];
        }
        if (length > receiveBuffer.length) {
            receiveBuffer = new byte[Math.min(2 * length, MAX_RETAINED_BUFFER_BYTES)];
        }
        return receiveBuffer;
    }

    void reportRejectedConnection(Channel channel, Throwable cause) {
        metrics.rejectedConnections.increment();
        if (loop.getNanos() - nextWarningNanos >= 0) {
            nextWarningNanos = loop.getNanos() + WARNING_INTERVAL_NANOS;
            LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
        }
    }

    void onInboundClosed(InboundConnection connection) {
        inbound.remove(connection.getConnectionId());
        if (connection.isEstablished()) {
            // Deferred, because a failed write closes a connection in the middle of the writer's code.
            loop.execute(() -> inboundCloseListeners.forEach(closeListener -> closeListener.accept(connection)));
        }
    }

    void onOutboundClosed(OutboundConnection connection, RpcException error) {
        NodeAddress address = connection.getAddress();
        outbound.remove(address);
        if (!connection.isEstablished()) {
            unreachableAddresses.add(address);
        }
        loop.execute(() -> {
            pendingCalls.failAll(connection, error);
            outboundCloseListeners.forEach(closeListener -> closeListener.accept(address));
        });
    }

    private @Nullable OutboundConnection findUsableConnection(NodeAddress address) {
        loop.checkOnLoop();
        if (isStopped) {
            return null;
        }
        OutboundConnection connection = outbound.get(address);
        if (connection == null) {
            connection = new OutboundConnection(this, address);
            outbound.put(address, connection);
            loop.schedule(unreachableAddresses.remove(address) ? RECONNECT_DELAY_NANOS : 0, connection::connect);
        }
        return connection.getQueuedBytes() < Connection.MAX_QUEUED_BYTES ? connection : null;
    }
}
