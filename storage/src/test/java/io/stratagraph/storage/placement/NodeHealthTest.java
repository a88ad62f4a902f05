package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.storage.StorageNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A storage node is healthy only while the cluster can rely on it. */
class NodeHealthTest {
    private final ElasticCluster cluster = new ElasticCluster(1, 4, 3);

    @Test
    void nodeAtANewAddressIsHealthyOnlyWithItsReplicas() {
        int expectedCount = cluster.getMap().findPlacements("storage4").size();
        cluster.moveNode("storage4", false);
        StorageNode node = cluster.storageNodes.get("storage4");
        cluster.simulation.runUntil(() -> node.findHealthProblem().isEmpty());

        assertThat(node.getRaftHost().getGroups()).hasSize(expectedCount).allMatch(RaftGroup::hasRejoined);
    }

    @Test
    void nodeThatNoProbeReachesIsNotHealthy() {
        StorageNode node = cluster.storageNodes.get("storage4");
        assertThat(node.findHealthProblem()).isEmpty();
        cluster.simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().id() == MetadataProtocol.PROBE_NODE.id());
        cluster.simulation.runFor(Duration.ofSeconds(7));

        assertThat(node.findHealthProblem()).get().asString().contains("no other node has reached");
    }
}
