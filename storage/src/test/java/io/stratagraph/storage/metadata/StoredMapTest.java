package io.stratagraph.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredMapTest {
    /** The seed decides whether a crash keeps an unflushed write. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void nodeWithoutReplicasKeepsItsFirstMapAcrossPowerLoss(long seed) {
        Simulation simulation = new Simulation(seed);
        SimulatedNode node = simulation.addNode("storage2");
        PartitionPlacement partition = new PartitionPlacement(0, List.of(), List.of("storage1"), List.of());
        ClusterMap map = ClusterMap.EMPTY.withPlacements(ClusterMap.EMPTY.metadata(), List.of(partition), List.of());

        startWithStoredMap(node).storeIfConfirmed(map);
        simulation.runFor(Duration.ofSeconds(1));
        node.crash();

        assertThat(startWithStoredMap(node).getMap().partitions()).containsExactly(partition);
    }

    private static StoredMap startWithStoredMap(SimulatedNode node) {
        return new StoredMap(node.start().openStore("state", 0), new byte[1], node.getName());
    }
}
