package io.stratagraph.simulation;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process of a {@link SimulatedNode}. Once stopped, it neither runs tasks nor changes the disk. */
final class SimulatedRuntime implements NodeRuntime {
    private final SimulatedNode node;
    private final SimulatedLoop loop;
    private final SimulatedRpc rpc;
    private final SimulatedDisk disk;
    private final MeterRegistry meterRegistry = new SimpleMeterRegistry();

    SimulatedRuntime(Simulation simulation, SimulatedNode node, RandomGenerator random) {
        this.node = node;
        this.loop = new SimulatedLoop(simulation.getScheduler(), random);
        this.rpc = new SimulatedRpc(simulation, node, loop);
        this.disk = new SimulatedDisk(node, loop);
    }

    @Override
    public SimulatedLoop getLoop() {
        return loop;
    }

    @Override
    public SimulatedRpc getRpc() {
        return rpc;
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public KeyValueStore openStore(String name, int prefixLength) {
        return new SimulatedStore(node, loop, node.getVolume().openStore(name));
    }

    @Override
    public MeterRegistry getMeterRegistry() {
        return meterRegistry;
    }

    @Override
    public void failNode(String message, @Nullable Throwable cause) {
        if (!loop.isStopped()) {
            node.fail(message, cause);
        }
    }

    void stop(boolean notifyPeers) {
        loop.stop();
        if (notifyPeers) {
            rpc.closeConnections();
        }
    }
}
