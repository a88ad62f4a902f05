package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardStoreTest {
    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("index1").start();
    private final KeyValueStore keyValueStore = runtime.openStore("index");
    private long position;
    private final ShardStore store =
            new ShardStore(runtime, keyValueStore, 0, 1 << 20, () -> Map.of(0, new Checkpoint.Position(0, position)));

    @Test
    void flushesAfterManyRecords() {
        assertThat(advanceAndGetDurablePosition(600_000)).isZero();
        assertThat(advanceAndGetDurablePosition(600_000)).isEqualTo(1_200_000);
        assertThat(advanceAndGetDurablePosition(600_000)).isEqualTo(1_200_000);
    }

    @Test
    void flushesWhenRecordsStop() {
        assertThat(advanceAndGetDurablePosition(1)).isZero();
        assertThat(advanceAndGetDurablePosition(0)).isEqualTo(1);
    }

    @Test
    void flushesSlowTrafficAfterFiveMinutes() {
        assertThat(advanceAndGetDurablePosition(1)).isZero();
        simulation.runFor(Duration.ofMinutes(5));
        assertThat(advanceAndGetDurablePosition(1)).isEqualTo(2);
    }

    @Test
    void reportsAReopenedCheckpointAsDurableOnlyAfterAFlush() {
        position = 5;
        simulation.await(store.writeBack());
        simulation.await(store.close());

        ShardStore reopened = new ShardStore(runtime, keyValueStore, 0, 1 << 20, Map::of);

        assertThat(reopened.getDurablePosition(0)).isZero();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(reopened.getDurablePosition(0)).isEqualTo(5);
    }

    private long advanceAndGetDurablePosition(long recordCount) {
        position += recordCount;
        runtime.getLoop().execute(store::flushIfDue);
        simulation.runFor(Duration.ofSeconds(10));
        return store.getDurablePosition(0);
    }

    @Test
    void boundsBufferOfLargePostingsInBytes() {
        Simulation ownSimulation = new Simulation(2);
        NodeRuntime ownRuntime = ownSimulation.addNode("index1").start();
        ShardStore shard = new ShardStore(ownRuntime, ownRuntime.openStore("index"), 0, 16 << 20, Map::of);
        IndexPostings index = shard.resetIndex(0);

        for (long vertex = 0; vertex < 60; vertex++) {
            index.apply(
                    new IntentRecord(0, ElementId.of(vertex), IndexType.STRING.encodeKey("x".repeat(40_000)), true, 1));
        }

        assertThat(shard.isBufferFull()).isTrue();
        ownSimulation.await(shard.writeBack());
        assertThat(shard.isBufferFull()).isFalse();
    }
}
