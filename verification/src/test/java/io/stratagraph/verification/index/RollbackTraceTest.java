package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.SplitCluster.SOURCE;
import static io.stratagraph.verification.index.SplitCluster.VERTEX_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.SimulatedNode.DiskImage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All storage disks return to copies, and the cluster continues. Later, a node returns with a disk of the abandoned history. */
class RollbackTraceTest {
    private final SplitCluster splits = new SplitCluster(new ClusterShape(4, 2, 2, 3, 2), SplitCluster.createSchema());
    private final IndexCluster cluster = splits.cluster;
    private final Map<SimulatedNode, DiskImage> copies = new LinkedHashMap<>();
    private Front front = splits.front;

    @BeforeEach
    void copyDisks() {
        cluster.runForSeconds(2);
        cluster.storageNodes.forEach(node -> copies.put(node, node.captureDisk()));
    }

    @Test
    void powerCutAdoptsNoMapOfANodeThatOnlyTheAbandonedHistoryHad() {
        SimulatedNode addedNode = addStorageNode();
        rebootAndSplit();
        splits.stopFronts();
        restoreCopies();
        writeCurrentHistory();

        cutPowerWithLateNode();

        assertCurrentHistory();
        assertThat(front.view.getMap().findNode(addedNode.getName())).isNotNull();
    }

    @Test
    void powerCutElectsNoLogOfTheAbandonedHistory() {
        rebootAndSplit();
        SimulatedNode voter = cluster.storageNodes.get(1);
        DiskImage abandonedDisk = voter.captureDisk();
        splits.stopFronts();
        restoreCopies();
        writeCurrentHistory();

        voter.crash();
        voter.restoreDisk(abandonedDisk);
        cutPowerWithLateNode();

        assertCurrentHistory();
    }

    @Test
    void runningFrontServerOrdersTheMapsIfTheClocksAreSetBack() {
        addStorageNode();
        rebootAndSplit();
        setClocksBack();
        Front runningFront = front;
        runningFront.run(() -> CompletableFuture.completedFuture(runningFront
                .getLoop()
                .scheduleRepeating(Duration.ofMillis(200).toNanos(), runningFront.view::getTimestamp)));
        restoreCopies();
        writeCurrentHistory();

        cutPowerWithLateNode();

        assertCurrentHistory();
    }

    @Test
    @ExpectedToFail("Only the wall clocks and the running nodes show which of two histories is the later one")
    void powerCutAdoptsNoAbandonedMapIfTheClocksAreSetBackAndNoNodeKeepsRunning() {
        addStorageNode();
        rebootAndSplit();
        splits.stopFronts();
        setClocksBack();
        restoreCopies();
        writeCurrentHistory();

        cutPowerWithLateNode();

        assertCurrentHistory();
    }

    @Test
    @ExpectedToFail("A recovery epoch comes from the clock of the metadata leader alone")
    void powerCutAdoptsNoAbandonedMapAfterOneClockWasAhead() {
        addStorageNode();
        SimulatedNode metadataLeader = cluster.storageNodes.getFirst();
        metadataLeader.setWallClockError(Duration.ofHours(1));
        rebootAndSplit();
        splits.stopFronts();
        metadataLeader.setWallClockError(Duration.ZERO);
        restoreCopies();
        writeCurrentHistory();

        cutPowerWithLateNode();

        assertCurrentHistory();
    }

    @Test
    void targetThatReusesAnIdOutranksTheAbandonedOne() {
        splits.splitPartition(SOURCE);
        front.setAll(VERTEX_COUNT, -1L);
        cutPowerWithLateNode();
        Map<SimulatedNode, DiskImage> abandonedDisks = new LinkedHashMap<>();
        cluster.storageNodes.forEach(node -> abandonedDisks.put(node, node.captureDisk()));
        restoreCopies();
        assertThat(splits.splitPartition(SOURCE)).containsExactly(2, 3);
        writeCurrentHistory();

        SimulatedNode leader = cluster.getLeader(2);
        leader.crash();
        leader.restoreDisk(abandonedDisks.get(leader));
        cutPowerWithLateNode();

        assertThat(front.find(-2L)).hasSize(VERTEX_COUNT);
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
    }

    /** The added node takes over the replicas of the decommissioned one, so it also has an abandoned metadata log. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void abandonedDecommissionStopsNoNode(int nodeIndex) {
        SimulatedNode addedNode = addStorageNode();
        decommissionNode(cluster.storageNodes.get(3));
        decommissionNode(cluster.storageNodes.get(nodeIndex));
        cluster.runForSeconds(10);
        splits.stopFronts();
        restoreCopies();
        copies.keySet().forEach(SimulatedNode::forbidFailure);
        writeCurrentHistory();

        cutPowerWithLateNode();

        assertCurrentHistory();
        assertThat(cluster.storageNodes).allMatch(SimulatedNode::isRunning);
        assertThat(front.view.getMap().findNode(addedNode.getName())).isNotNull();
    }

    @Test
    void abandonedConsentToDataLossEndsNoPartition() {
        addStorageNode();
        decommissionNode(cluster.storageNodes.get(3));
        decommissionNode(cluster.storageNodes.get(0));
        for (SimulatedNode node : cluster.storageNodes.subList(1, 3)) {
            node.crash();
            node.wipeDisk();
            cluster.startStorageNode(node);
        }
        for (int pollCount = 0; pollCount < 20; pollCount++) {
            cluster.runForSeconds(1);
            MajorityRecovery.Request request = new MajorityRecovery.Request(
                    List.of(), List.of(-1, 0, 1), cluster.simulation.getEpochMillis() / 1000);
            front.run(() -> front.view.createMajorityRecovery().poll(request));
        }
        front.setAll(VERTEX_COUNT, -1L);
        splits.stopFronts();
        restoreCopies();
        copies.keySet().forEach(SimulatedNode::forbidFailure);
        writeCurrentHistory();

        cutPowerWithLateNode();

        assertCurrentHistory();
    }

    private void decommissionNode(SimulatedNode node) {
        node.expectFailure("was decommissioned");
        for (int pollCount = 0; !pollDecommission(node); pollCount++) {
            assertThat(pollCount).isLessThan(60);
            cluster.runForSeconds(1);
        }
        node.kill();
    }

    private boolean pollDecommission(SimulatedNode node) {
        return front.run(() -> front.view
                .decommissionNode(node.getName())
                .handle((progress, error) -> error == null && progress.state() == Decommission.State.REMOVED));
    }

    private SimulatedNode addStorageNode() {
        SimulatedNode node = cluster.simulation.addNode("storage5");
        cluster.storageNodes.add(node);
        cluster.startStorageNode(node);
        cluster.waitUntilReady();
        return node;
    }

    private void rebootAndSplit() {
        for (int count = 0; count < 3; count++) {
            cutPowerWithLateNode();
        }
        splits.splitPartition(SOURCE);
        front.setAll(VERTEX_COUNT, -1L);
        cluster.runForSeconds(10);
    }

    private void setClocksBack() {
        cluster.storageNodes.forEach(node -> node.setWallClockError(Duration.ofHours(-1)));
    }

    /** Leaves the nodes without a copy stopped. The index nodes restart afterwards, so they report no epoch and no position. */
    private void restoreCopies() {
        cluster.storageNodes.forEach(SimulatedNode::crash);
        cluster.indexNodes.forEach(SimulatedNode::crash);
        copies.forEach((node, copy) -> {
            node.restoreDisk(copy);
            cluster.startStorageNode(node);
        });
        cluster.runForSeconds(10);
        cluster.indexNodes.forEach(cluster::startIndexNode);
        front = cluster.addFront(true);
        cluster.runForSeconds(10);
    }

    private void writeCurrentHistory() {
        front.setAll(VERTEX_COUNT, -2L);
        cluster.runForSeconds(1);
    }

    /** The metadata partition resumes before {@code storage4} starts, so every other node registers while the map is unconfirmed. */
    private void cutPowerWithLateNode() {
        SimulatedNode lateNode = cluster.storageNodes.get(3);
        cluster.storageNodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::crash);
        cluster.storageNodes.stream().filter(node -> !node.equals(lateNode)).forEach(cluster::startStorageNode);
        cluster.runForSeconds(5);
        cluster.startStorageNode(lateNode);
        cluster.runForSeconds(10);
    }

    private void assertCurrentHistory() {
        assertThat(front.find(-2L)).hasSize(VERTEX_COUNT);
        assertThat(front.view.getMap().slots().listServingPartitions()).isEqualTo(List.of(0, 1));
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
    }
}
