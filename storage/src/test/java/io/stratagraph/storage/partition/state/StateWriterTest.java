package io.stratagraph.storage.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.graph.GraphEngine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateWriterTest {
    @ParameterizedTest
    @CsvSource({"true, 1000", "false, 4000"})
    void delaysTheWriteBackLongerWithoutReads(boolean servesReads, long expectedDelayMillis) {
        Simulation simulation = new Simulation(1);
        NodeRuntime runtime = simulation.addNode("storage").start();
        KeyValueStore store = runtime.openStore("state");
        GraphEngine engine = new GraphEngine(runtime, store, 8 << 20);
        PartitionContext context =
                new PartitionContext(runtime, null, store, () -> engine, PartitionOptions.DEFAULT, null);
        PartitionState state = new PartitionState(new PartitionKeys(0), context);
        StateWriter writer = new StateWriter(context, state);
        state.getGraph().setLeader(servesReads);

        state.setAppliedIndex(1);
        writer.markChanged();

        simulation.runFor(Duration.ofMillis(expectedDelayMillis - 100));
        assertThat(writer.getWrittenIndex()).isZero();
        simulation.runFor(Duration.ofMillis(200));
        assertThat(writer.getWrittenIndex()).isEqualTo(1);
    }
}
