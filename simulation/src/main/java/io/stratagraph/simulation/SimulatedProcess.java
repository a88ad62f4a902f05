package io.stratagraph.simulation;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One process of a {@link SimulatedNode}: its loops and what they share. Once stopped, it neither runs tasks nor changes the disk. */
final class SimulatedProcess {
    final SimulatedNode node;
    final ClusterMembership membership = new ClusterMembership();
    final MeterRegistry meterRegistry = new SimpleMeterRegistry();
    private final List<SimulatedRuntime> runtimes = new ArrayList<>();
    private final Map<Integer, SimulatedRpc> endpointsByPartition = new HashMap<>();
    private final Map<Long, SimulatedConnection> inbound = new LinkedHashMap<>();
    private long nextConnectionId;

    SimulatedProcess(Simulation simulation, SimulatedNode node, int loopCount, SplittableRandom random) {
        this.node = node;
        long clockOriginNanos = random.nextLong(1L << 50);
        for (MemoryPool pool :
                MemoryPool.createPools(loopCount, node.getLoopConditions().requestMemoryBytes())) {
            runtimes.add(new SimulatedRuntime(
                    simulation,
                    this,
                    new SimulatedLoop(simulation.getScheduler(), node, clockOriginNanos, random.split()),
                    pool));
        }
    }

    List<SimulatedRuntime> getRuntimes() {
        return runtimes;
    }

    void forEachLoop(Consumer<SimulatedLoop> action) {
        runtimes.forEach(runtime -> action.accept(runtime.getLoop()));
    }

    boolean isStopped() {
        return runtimes.getFirst().getLoop().isStopped();
    }

    void stop(boolean notifyPeers) {
        forEachLoop(SimulatedLoop::stop);
        if (notifyPeers) {
            closeConnections();
        }
    }

    void closeConnections() {
        runtimes.forEach(runtime -> runtime.getRpc().closeOutboundConnections());
        inbound.values().forEach(SimulatedConnection::reset);
    }

    void bindPartition(int partition, SimulatedRpc endpoint) {
        endpointsByPartition.put(partition, endpoint);
    }

    SimulatedRpc getEndpoint(int partition) {
        return endpointsByPartition.getOrDefault(partition, runtimes.getFirst().getRpc());
    }

    /** Returns the id of the connection. */
    long acceptConnection(SimulatedConnection connection) {
        inbound.put(nextConnectionId, connection);
        return nextConnectionId++;
    }

    void onInboundClosed(long connectionId) {
        inbound.remove(connectionId);
        runtimes.forEach(runtime -> runtime.getRpc().dispatcher.onConnectionClosed(connectionId));
    }
}
