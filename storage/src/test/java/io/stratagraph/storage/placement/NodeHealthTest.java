package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.simulation.SimulatedNode;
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
    void nodeThatIsSlowDuringItsWarmUpLeadsSoonAfterIt() {
        StorageNode node = restartSlowly(Duration.ofSeconds(20));

        assertThat(cluster.getMap().slowNodes()).isEmpty();
        node.setWarm(true);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(node.listGroups()).anyMatch(RaftGroup::isLeaderReady);
    }

    @Test
    void nodeThatStaysSlowAfterItsWarmUpIsMarked() {
        restartSlowly(Duration.ofMinutes(1)).setWarm(true);

        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getMap().slowNodes()).containsExactly("storage4");
    }

    /** Returns storage4 after 20 s of a warm-up, from whose start its messages are delayed for {@code slowDuration}. */
    private StorageNode restartSlowly(Duration slowDuration) {
        SimulatedNode machine = cluster.machines.get("storage4");
        machine.crash();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.startNode("storage4");
        StorageNode node = cluster.storageNodes.get("storage4");
        node.setWarm(false);
        long endNanos = cluster.simulation.getNanos() + slowDuration.toNanos();
        cluster.simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed = message.getSource().equals(machine) && cluster.simulation.getNanos() < endNanos;
            if (isDelayed) {
                cluster.simulation.schedule(Duration.ofMillis(100).toNanos(), message::deliver);
            }
            return isDelayed;
        });
        cluster.simulation.runFor(Duration.ofSeconds(20));
        return node;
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
