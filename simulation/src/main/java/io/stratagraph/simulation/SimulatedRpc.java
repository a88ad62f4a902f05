package io.stratagraph.simulation;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.HandlerTable;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcHandler;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.RpcPeer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The RPC endpoint of one process. Every message is encoded and decoded, so nodes share no objects. */
final class SimulatedRpc implements Rpc {
    private final Simulation simulation;
    private final SimulatedNode node;
    private final SimulatedLoop loop;
    private final ClusterMembership membership;
    private final HandlerTable handlers = new HandlerTable();
    private final Map<NodeAddress, SimulatedConnection> outbound = new LinkedHashMap<>();
    private final Set<SimulatedConnection> inbound = new LinkedHashSet<>();
    private final ArrayDeque<SimulatedConnection.Pipe> unflushedPipes = new ArrayDeque<>();
    private final List<Consumer<RpcPeer>> inboundCloseListeners = new ArrayList<>();
    private final List<Consumer<NodeAddress>> outboundCloseListeners = new ArrayList<>();
    private long nextConnectionId;

    SimulatedRpc(Simulation simulation, SimulatedNode node, SimulatedLoop loop) {
        this.simulation = simulation;
        this.node = node;
        this.loop = loop;
        this.membership = new ClusterMembership(loop);
        loop.setFlushAction(() -> {
            while (!unflushedPipes.isEmpty() && !loop.isStopped()) {
                unflushedPipes.remove().flush();
            }
        });
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        SimulatedConnection connection = openConnection(address);
        if (connection != null) {
            return connection.call(method, request, timeoutNanos);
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
            connection.send(method, request, null);
        }
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        handlers.register(method, handler);
    }

    @Override
    public void addInboundCloseListener(Consumer<RpcPeer> listener) {
        inboundCloseListeners.add(listener);
    }

    @Override
    public void addOutboundCloseListener(Consumer<NodeAddress> listener) {
        outboundCloseListeners.add(listener);
    }

    @Override
    public ClusterMembership getMembership() {
        return membership;
    }

    @Override
    public boolean isWritable(NodeAddress address) {
        return true;
    }

    SimulatedNode getNode() {
        return node;
    }

    SimulatedLoop getLoop() {
        return loop;
    }

    /** Returns null if the method has no handler. Reports every failure that the real transport would log as a bug. */
    @SuppressWarnings("unchecked")
    <R> @Nullable CompletableFuture<R> invokeHandler(RpcPeer peer, RpcMethod<?, R> method, byte[] payload) {
        HandlerTable.Entry<?, ?> entry = handlers.find(method.id());
        if (entry == null) {
            return null;
        }
        return ((CompletableFuture<R>) entry.invoke(peer, new ByteReader(payload))).whenComplete((response, error) -> {
            if (error != null && !HandlerTable.isRoutineFailure(error) && !loop.isStopped()) {
                simulation.reportFailure("Handler %s on %s threw %s".formatted(method, node, error), error);
            }
        });
    }

    @SuppressWarnings("NullAway") // Only a Void response is null.
    <R> byte @Nullable [] encodeResponse(RpcMethod<?, R> method, @Nullable R response) {
        try {
            return method.responseCodec().toBytes(response);
        } catch (RuntimeException e) {
            simulation.reportFailure("Cannot encode the response of %s on %s".formatted(method, node), e);
            return null;
        }
    }

    void flushLater(SimulatedConnection.Pipe pipe) {
        unflushedPipes.add(pipe);
        loop.requestFlush();
    }

    long accept(SimulatedConnection connection) {
        inbound.add(connection);
        return nextConnectionId++;
    }

    void closeConnections() {
        outbound.values().forEach(SimulatedConnection::reset);
        inbound.forEach(SimulatedConnection::reset);
    }

    void onInboundClosed(SimulatedConnection connection) {
        inbound.remove(connection);
        inboundCloseListeners.forEach(listener -> listener.accept(connection));
    }

    void removeOutbound(NodeAddress address) {
        outbound.remove(address);
    }

    void notifyOutboundClosed(NodeAddress address) {
        outboundCloseListeners.forEach(listener -> listener.accept(address));
    }

    private @Nullable SimulatedConnection openConnection(NodeAddress address) {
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
