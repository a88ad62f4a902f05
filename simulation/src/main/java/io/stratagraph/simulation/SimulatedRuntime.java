package io.stratagraph.simulation;

import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One loop of a {@link SimulatedProcess}. */
final class SimulatedRuntime implements NodeRuntime {
    private final SimulatedProcess process;
    private final SimulatedLoop loop;
    private final MemoryPool memoryPool;
    private final SimulatedRpc rpc;
    private final SimulatedDisk disk;

    SimulatedRuntime(Simulation simulation, SimulatedProcess process, SimulatedLoop loop, MemoryPool memoryPool) {
        this.process = process;
        this.loop = loop;
        this.memoryPool = memoryPool;
        this.rpc = new SimulatedRpc(simulation, process, loop, memoryPool);
        this.disk = new SimulatedDisk(process.node, loop);
    }

    @Override
    public SimulatedLoop getLoop() {
        return loop;
    }

    @Override
    public List<SimulatedRuntime> getLoopRuntimes() {
        return process.getRuntimes();
    }

    @Override
    public MemoryPool getMemoryPool() {
        return memoryPool;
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
        return new SimulatedStore(process.node, loop, process.node.getVolume().openStore(name));
    }

    @Override
    public long getEpochMillis() {
        return process.node.getEpochMillis();
    }

    @Override
    public MeterRegistry getMeterRegistry() {
        return process.meterRegistry;
    }

    @Override
    public void failNode(String message, @Nullable Throwable cause) {
        if (!loop.isStopped()) {
            process.node.fail(message, cause);
        }
    }
}
