package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.StorageNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name moves to another address only when its holder has stopped, and nodes then find it whatever they are configured with. */
class AddressChangeTest {
    private final ElasticCluster cluster = new ElasticCluster(1, 3, 3);

    @Test
    void fullRestartFindsALeaderThatHasMoved() {
        cluster.moveNode("storage1", true);
        cluster.waitUntilSettled();
        cluster.machines.values().forEach(SimulatedNode::crash);
        cluster.machines.keySet().forEach(cluster::startNode);
        ClusterView newView = cluster.createView("front2");
        newView.start();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.storageNodes.values()).allMatch(StorageNode::isReady);
        assertThat(newView.isReady()).isTrue();
    }

    @Test
    void idleViewFollowsTheReplacementOfAllConfiguredVoters() {
        ClusterView idleView = cluster.createView("front2");
        idleView.start();
        cluster.view.addListener(idleView::followMap);
        for (String name : List.of("storage1", "storage2", "storage3")) {
            cluster.addNode();
            cluster.decommission(name);
        }
        cluster.waitUntilSettled();

        assertThat(cluster.simulation.await(idleView.getTimestamp())).isPositive();
        cluster.assertAcknowledgedVerticesExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage1", "storage2"})
    void secondProcessOfAVoterExitsWhileAnotherVoterIsDown(String name) {
        cluster.machines.get("storage3").kill();
        cluster.simulation.runFor(Duration.ofSeconds(4));
        cluster.takeLongestCommitGap();
        SimulatedNode duplicate = cluster.startDuplicate(name);
        duplicate.expectFailure("is held by a running node");
        cluster.simulation.runFor(Duration.ofSeconds(6));

        assertThat(cluster.takeLongestCommitGap()).isLessThan(Duration.ofMillis(500));
        assertThat(duplicate.isRunning()).isFalse();
    }
}
