package io.stratagraph.simulation;

import io.stratagraph.runtime.CallDispatcher;
import io.stratagraph.runtime.CallHeader;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcHandler;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The RPC endpoint of one loop. Every message is encoded and decoded, so nodes share no objects. */
final class SimulatedRpc implements Rpc {
    final CallDispatcher dispatcher;
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final SimulatedNode node;
    private final SimulatedLoop loop;
    private final Map<NodeAddress, SimulatedConnection> outbound = new LinkedHashMap<>();
    private final ArrayDeque<SimulatedConnection.Pipe> unflushedPipes = new ArrayDeque<>();
    private final List<Consumer<NodeAddress>> outboundCloseListeners = new ArrayList<>();

    SimulatedRpc(Simulation simulation, SimulatedProcess process, SimulatedLoop loop, MemoryPool memoryPool) {
        this.simulation = simulation;
        this.process = process;
        this.node = process.node;
        this.loop = loop;
        this.dispatcher = new CallDispatcher(loop, memoryPool, (method, error) -> {
            if (!loop.isStopped()) {
                simulation.reportFailure("Handler %s on %s threw %s".formatted(method, node, error), error);
            }
        });
        loop.setFlushAction(() -> {
            while (!unflushedPipes.isEmpty() && !loop.isStopped()) {
                unflushedPipes.remove().flush();
            }
        });
    }

    @Override
    public <Q, R> CompletableFuture<R> callStreaming(
            NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos, Consumer<R> partialListener) {
        return startCall(address, method, request, timeoutNanos, partialListener);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return startCall(address, method, request, timeoutNanos, null);
    }

    private <Q, R> CompletableFuture<R> startCall(
            NodeAddress address,
            RpcMethod<Q, R> method,
            Q request,
            long timeoutNanos,
            @Nullable Consumer<R> partialListener) {
        SimulatedConnection connection = openConnection(address);
        if (connection != null) {
            return connection.call(method, request, timeoutNanos, partialListener);
        }
        CompletableFuture<R> future = new CompletableFuture<>();
        RpcException error = new RpcException(RpcException.Kind.NOT_SENT, "No node has address=" + address);
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(1), () -> future.completeExceptionally(error));
        return future;
    }

    @Override
    public <Q> void send(NodeAddress address, RpcMethod<Q, ?> method, Q request) {
        SimulatedConnection connection = openConnection(address);
        if (connection != null) {
            connection.sendRequest(method, request, CallHeader.createOneWay(method, request));
        }
    }

    @Override
    public void runBeforeSend(NodeAddress address, Runnable task) {
        long intervalNanos = getSendIntervalNanos();
        if (intervalNanos == 0) {
            loop.runBeforeFlush(task);
        } else {
            loop.schedule(
                    Math.floorMod(address.hashCode() - loop.getNanos(), intervalNanos),
                    () -> loop.runBeforeFlush(task));
        }
    }

    @Override
    public long getSendIntervalNanos() {
        return node.getLoopConditions().sendInterval().toNanos();
    }

    @Override
    public void bindPartition(int partition) {
        process.bindPartition(partition, this);
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        dispatcher.register(method, handler);
    }

    @Override
    public void addInboundCloseListener(LongConsumer listener) {
        dispatcher.addCloseListener(listener);
    }

    @Override
    public void addOutboundCloseListener(Consumer<NodeAddress> listener) {
        outboundCloseListeners.add(listener);
    }

    @Override
    public boolean isRequestInTransit(long connectionId) {
        return node.isReceivingSlowly();
    }

    @Override
    public int getLastSendTimeMicros(long connectionId) {
        return (int) TimeUnit.NANOSECONDS.toMicros(node.getSlowReceiveStartNanos());
    }

    @Override
    public boolean isResponseInTransit(NodeAddress address) {
        return node.isReceivingSlowly();
    }

    @Override
    public ClusterMembership getMembership() {
        return process.membership;
    }

    SimulatedNode getNode() {
        return node;
    }

    SimulatedLoop getLoop() {
        return loop;
    }

    void flushLater(SimulatedConnection.Pipe pipe) {
        unflushedPipes.add(pipe);
        loop.requestFlush();
    }

    void closeOutboundConnections() {
        outbound.values().forEach(SimulatedConnection::reset);
    }

    void removeOutbound(NodeAddress address) {
        outbound.remove(address);
    }

    void notifyOutboundClosed(NodeAddress address) {
        outboundCloseListeners.forEach(listener -> listener.accept(address));
    }

    private @Nullable SimulatedConnection openConnection(NodeAddress address) {
        simulation.getScheduler().checkOnLoop(loop);
        SimulatedConnection connection = outbound.get(address);
        if (connection == null) {
            SimulatedNode target = simulation.getNetwork().findNode(node, address);
            if (target == null) {
                return null;
            }
            connection = new SimulatedConnection(simulation.getNetwork(), this, target);
            outbound.put(address, connection);
        }
        return connection;
    }
}
