package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover as a request sees it, in virtual time. */
class FailoverTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void readThatWasSentToPausedLeaderEndsWithinOneSecond(int partition) {
        StorageCluster cluster = new StorageCluster(1);
        StorageClient client = cluster.addClient();
        ElementId id = client.addVertex(partition, 10);
        long timestamp = client.getTimestamp();
        SimulatedNode leader = cluster.getLeader(partition);
        long startNanos = cluster.simulation.getNanos();

        leader.pause();

        assertThat(client.read(id, timestamp)).isEqualTo(10L);
        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
    }
}
