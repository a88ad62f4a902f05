package io.stratagraph.runtime.net;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.CallDispatcher;
import io.stratagraph.runtime.CallHeader;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcHandler;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The RPC endpoint of one loop, on the connections of its node's {@link RpcTransport}. A request is delivered at most once. */
public final class NettyRpc implements Rpc {
    private static final Logger LOG = LoggerFactory.getLogger(NettyRpc.class);
    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

    final NettyLoop loop;
    final CallDispatcher dispatcher;
    final PendingCalls pendingCalls;
    private final RpcTransport transport;
    private final int loopIndex;
    private final FrameTimer frameTimer;

    private final List<Consumer<NodeAddress>> outboundCloseListeners = new CopyOnWriteArrayList<>();

    /** The message that is being encoded. Encoding into a connection's frame would keep other loops waiting for its lock. */
    private ByteWriter message = new ByteWriter();

    NettyRpc(RpcTransport transport, NettyLoop loop, int loopIndex, MemoryPool memoryPool) {
        this.transport = transport;
        this.loop = loop;
        this.loopIndex = loopIndex;
        this.dispatcher = new CallDispatcher(
                loop, memoryPool, (method, error) -> LOG.error("The handler of {} failed", method, error));
        this.pendingCalls = new PendingCalls(loop, loopIndex, transport.metrics);
        this.frameTimer = new FrameTimer(loop);
    }

    @Override
    public <Q, R> CompletableFuture<R> callStreaming(
            NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos, Consumer<R> partialListener) {
        CallHeader header = CallHeader.createForCall(method, request, pendingCalls.getNextCallId(), timeoutNanos);
        ByteWriter writer = startMessage();
        try {
            Envelopes.writeRequest(writer, header, method.requestCodec(), request);
        } catch (RuntimeException e) {
            return failLater(0, e);
        }
        OutboundConnection connection = findUsableConnection(address, header);
        if (connection == null || pendingCalls.isFull()) {
            String reason = transport.isStopped() ? "this node is out of service" : "the send queue is full";
            return failLater(
                    RpcTransport.RECONNECT_DELAY_NANOS,
                    new RpcException(RpcException.Kind.NOT_SENT, "Cannot call " + address + ": " + reason));
        }
        OutboundCall<R> call = new OutboundCall<>(this, connection, method, header, partialListener);
        pendingCalls.addCall(call);
        finishMessage(connection, method);
        return call;
    }

    @Override
    public <Q> void send(NodeAddress address, RpcMethod<Q, ?> method, Q request) {
        CallHeader header = CallHeader.createOneWay(method, request);
        Envelopes.writeRequest(startMessage(), header, method.requestCodec(), request);
        OutboundConnection connection = findUsableConnection(address, header);
        if (connection != null) {
            finishMessage(connection, method);
        }
    }

    @Override
    public void runBeforeSend(NodeAddress address, Runnable task) {
        loop.checkOnLoop();
        frameTimer.runBeforeSend(
                transport.getConnection(address, ConnectionKind.DATA).getOpenFrame(), task);
    }

    @Override
    public long getSendIntervalNanos() {
        return transport.pacer.getIntervalNanos();
    }

    @Override
    public void recordClientRequest(long durationNanos) {
        transport.pacer.recordClientRequest(durationNanos);
    }

    @Override
    public boolean hasSingleSocketLoop() {
        return transport.loops.countSocketLoops() == 1;
    }

    @Override
    public void bindPartition(int partition) {
        transport.bindPartition(partition, loopIndex);
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        dispatcher.register(method, handler);
    }

    @Override
    public void addInboundCloseListener(LongConsumer closeListener) {
        dispatcher.addCloseListener(closeListener);
    }

    @Override
    public void addOutboundCloseListener(Consumer<NodeAddress> closeListener) {
        outboundCloseListeners.add(closeListener);
    }

    @Override
    public boolean isRequestInTransit(long connectionId) {
        return transport.isRequestInTransit(connectionId);
    }

    @Override
    public int getLastSendTimeMicros(long connectionId) {
        return transport.getLastSendTimeMicros(connectionId);
    }

    @Override
    public boolean isResponseInTransit(NodeAddress address) {
        return transport.isResponseInTransit(address);
    }

    @Override
    public ClusterMembership getMembership() {
        return transport.membership;
    }

    /** Returns the empty writer of the next message. */
    ByteWriter startMessage() {
        loop.checkOnLoop();
        message.truncate(0);
        return message;
    }

    void finishMessage(Connection connection, RpcMethod<?, ?> method) {
        transport.metrics.recordMessage(method, message.getSize());
        finishMessage(connection);
    }

    void finishMessage(Connection connection) {
        connection.appendMessage(message, frameTimer);
        if (message.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
            message = new ByteWriter();
        }
    }

    void sendCancellation(OutboundCall<?> call) {
        Envelopes.writeCancellation(startMessage(), call.header);
        finishMessage(call.connection);
    }

    /** Thread-safe. Always deferred, because a failed write closes a connection in the middle of the writer's code. */
    void onOutboundClosed(OutboundConnection connection, RpcException error) {
        loop.execute(() -> {
            pendingCalls.failCalls(connection, error);
            outboundCloseListeners.forEach(closeListener -> closeListener.accept(connection.getAddress()));
        });
    }

    private <R> CompletableFuture<R> failLater(long delayNanos, RuntimeException error) {
        CompletableFuture<R> future = new CompletableFuture<>();
        loop.schedule(delayNanos, () -> future.completeExceptionally(error));
        return future;
    }

    /** Returns the connection for the message that has just been encoded. */
    private @Nullable OutboundConnection findUsableConnection(NodeAddress address, CallHeader header) {
        if (transport.isStopped()) {
            return null;
        }
        OutboundConnection connection = transport.getConnection(
                address, ConnectionKind.selectFor(header.workClass(), header.isOneWay(), message.getSize()));
        return connection.getQueuedBytes() < Connection.MAX_QUEUED_BYTES ? connection : null;
    }
}
