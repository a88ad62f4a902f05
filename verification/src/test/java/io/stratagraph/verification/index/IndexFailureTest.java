package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.admin.RepairReport;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.admin.VerificationReport.Replica;
import io.stratagraph.protocol.admin.VerificationReport.State;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexFailureTest {
    private static final int VERTEX_COUNT = 1000;

    private final IndexCluster cluster = new IndexCluster(2, 2, 1);
    private final SimulatedNode replica = cluster.indexNodes.get(0);
    private final SimulatedNode otherReplica = cluster.indexNodes.get(1);
    private final Front front = cluster.addFront(false);

    @BeforeEach
    void createVertices() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(VERTEX_COUNT, id -> "initial" + id);
    }

    @Test
    void convergesWhenFrontServersOverwriteSameVerticesOverFaultyNetwork() {
        List<Front> fronts = List.of(cluster.addFront(true), cluster.addFront(true), cluster.addFront(true));
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withFaults(0.01, 0.1, 0.3));

        for (int round = 0; round < 100; round++) {
            long id = round % 3;
            CompletableFuture<?>[] writes = fronts.stream()
                    .map(writer -> writer.startSet(
                            id, "value" + cluster.simulation.getRandom().nextInt(3)))
                    .toArray(CompletableFuture<?>[]::new);
            cluster.simulation.await(CompletableFuture.allOf(writes).exceptionally(error -> null));
        }

        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
        front.assertAllReplicasExact();
    }

    @Test
    void searchesAreFreshWithoutALinkFromTheIndexToALeader() {
        cluster.simulation.getNetwork().partition(cluster.indexNodes, List.of(cluster.getLeader(0)));
        cluster.runForSeconds(2);

        for (long id = 0; id < 10; id++) {
            front.set(id, "changed" + id);
            assertThat(front.find("changed" + id)).containsExactly(id);
        }
    }

    @Test
    void rebuildsFromEmptyDisk() {
        cluster.runForSeconds(30);
        replica.kill();
        replica.wipeDisk();

        cluster.startIndexNode(replica);

        assertServesAlone();
    }

    @Test
    void refusesTheDirectoryOfAnotherCluster() {
        IndexCluster foreignCluster = new IndexCluster(3, 2, 1);
        foreignCluster.runForSeconds(1);
        SimulatedNode foreignReplica = foreignCluster.indexNodes.getFirst();
        foreignReplica.kill();
        replica.kill();
        replica.restoreDisk(foreignReplica.captureDisk());
        replica.expectFailure();

        cluster.startIndexNode(replica);
        cluster.simulation.runUntil(() -> !replica.isRunning());

        assertThat(replica.getFailureMessage().orElseThrow()).containsPattern("clusterId=\\w+.*clusterId=\\w+");
    }

    @Test
    void rebuildsFromDiskOlderThanTrimmedLog() {
        cluster.runForSeconds(15);
        replica.kill();
        SimulatedNode.DiskImage oldDisk = replica.captureDisk();
        cluster.startIndexNode(replica);
        front.setAll(VERTEX_COUNT, "changed");
        cluster.runForSeconds(30);
        replica.kill();
        replica.restoreDisk(oldDisk);

        cluster.startIndexNode(replica);

        assertServesAlone();
        assertThat(cluster.getCount(replica, "rebuilds")).isPositive();
    }

    @Test
    void continuesFromDurablePositionAfterCrash() {
        cluster.runForSeconds(15);
        front.setAll(VERTEX_COUNT, "changed");
        cluster.runForSeconds(3);
        replica.crash();

        cluster.startIndexNode(replica);

        assertServesAlone();
        assertThat(cluster.getCount(replica, "rebuilds")).isZero();
    }

    @Test
    void searchContinuesAtNewSnapshotWhenReplicasRebuiltMeanwhile() {
        IndexCluster.HeldMessages searches = cluster.hold(IndexMethods.SEARCH, SimulatedMessage::isRequest);
        CompletableFuture<List<Long>> found = front.startFind("initial7");
        cluster.simulation.runUntil(() -> !searches.messages().isEmpty());
        cluster.indexNodes.forEach(node -> cluster.simulation.await(front.startCall(node, IndexMethods.REBUILD, 0)));
        cluster.waitUntilReady();

        searches.release();

        assertThat(cluster.simulation.await(found)).containsExactly(7L);
    }

    @Test
    void servesEverySearchWhileReplicaMovesToAnotherNode() {
        SimulatedNode added = cluster.simulation.addNode("index3");
        cluster.startIndexNode(added);
        cluster.runForSeconds(2);
        replica.expectFailure();

        front.run(() -> front.view.decommissionNode(replica.getName()));
        for (int round = 0; round < 200; round++) {
            front.set(round, "moving" + round);
            assertThat(front.find("moving" + round)).containsExactly((long) round);
            cluster.simulation.runFor(Duration.ofMillis(50));
        }

        assertThat(front.verify().replicas()).extracting(Replica::node).containsExactlyInAnyOrder("index2", "index3");
        front.assertAllReplicasExact();
        assertThat(cluster.getCount(added, "searches")).isPositive();
    }

    @Test
    void waitsForPausedReplicaOnlyOnce() {
        replica.pause();

        long slowSearchCount = IntStream.range(0, 200)
                .filter(id -> {
                    long startNanos = cluster.simulation.getNanos();
                    assertThat(front.find("initial" + id)).containsExactly((long) id);
                    return cluster.simulation.getNanos() - startNanos
                            > Duration.ofMillis(8).toNanos();
                })
                .count();

        assertThat(slowSearchCount).isLessThanOrEqualTo(2);
        replica.resume();
        cluster.runForSeconds(2);
        long servedCount = cluster.getCount(replica, "searches");
        IntStream.range(0, 50).forEach(id -> front.find("initial" + id));
        assertThat(cluster.getCount(replica, "searches")).isGreaterThan(servedCount + 10);
    }

    @Test
    void failsSearchesQuicklyAndAcceptsWritesWithoutReplicas() {
        cluster.indexNodes.forEach(SimulatedNode::pause);
        front.set(0, "changed");

        for (Duration timeout : List.of(Duration.ofSeconds(2), Duration.ofMillis(200))) {
            long startNanos = cluster.simulation.getNanos();
            assertThatThrownBy(() -> front.find("changed")).hasMessageContainingAll("RETRYABLE", "index1", "index2");
            assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos))
                    .isLessThan(timeout);
        }

        replica.resume();
        assertThat(front.find("changed")).containsExactly(0L);
    }

    @Test
    void laggingReplicaRefusesAndCatchesUp() {
        replica.pause();
        for (int round = 0; round < 20; round++) {
            front.setAll(VERTEX_COUNT, "round" + round);
        }
        SearchRequest request = new SearchRequest(
                0,
                0,
                front.view.getMap().recovery().epoch(),
                front.run(front.view::getTimestamp),
                KeyRanges.ALL_VALUES,
                null,
                false,
                1);
        CompletableFuture<?> search = front.startCall(replica, IndexMethods.SEARCH, request);

        replica.resume();

        assertThatThrownBy(() -> cluster.simulation.await(search)).hasMessageContaining("catching up");
        cluster.runForSeconds(1);
        assertServesAlone();
        assertThat(cluster.getCount(replica, "rebuilds")).isZero();
    }

    @Test
    void idleReplicaPullsAboutOncePerSecondAndNode() {
        cluster.runForSeconds(10);
        long pullCount = cluster.getCount(replica, "pulls");

        cluster.runForSeconds(60);

        assertThat(cluster.getCount(replica, "pulls") - pullCount).isBetween(59L, 122L);
    }

    @Test
    void verifyIsCleanUnderWrites() {
        boolean[] stopped = {false};
        for (int writer = 0; writer < 8; writer++) {
            writeUntil(stopped, cluster.addFront(false));
        }

        for (int round = 0; round < 5; round++) {
            front.assertAllReplicasExact();
        }

        stopped[0] = true;
    }

    @Test
    void verifyNamesWrongPostingsAndRepairRebuilds() {
        cluster.runForSeconds(2);
        long position = cluster.simulation
                .await(front.startCall(replica, IndexMethods.GET_STATUS, 0))
                .appliedPositions()
                .get(0);
        List<IntentRecord> forged = List.of(
                new IntentRecord(0, ElementId.of(7), IndexType.STRING.encodeKey("initial7"), false, 1),
                new IntentRecord(0, ElementId.of(8), IndexType.STRING.encodeKey("orphan"), true, 1));
        cluster.simulation.await(front.startCall(
                replica,
                IndexMethods.PUSH,
                new IntentBatch(0, front.view.getMap().recovery().epoch(), position + 1, forged)));
        for (long id = 100; id < 120; id++) {
            front.set(id, "changed");
        }

        VerificationReport report = front.verify();

        assertThat(report.clean()).isFalse();
        assertThat(report.replicas()).extracting(Replica::state).containsExactly(State.DIFFERENT, State.EXACT);
        assertThat(report.replicas().getFirst().differences()).singleElement().satisfies(difference -> {
            assertThat(difference.missingVertices()).contains("7");
            assertThat(difference.extraVertices()).contains("8");
            assertThat(difference.exhaustive()).isTrue();
        });
        assertThat(front.find("orphan")).isEmpty();
        RepairReport repair = front.repair();
        assertThat(repair.rebuilt()).extracting(Replica::node).containsExactly("index1");
        assertThat(repair.verification().clean()).isTrue();
    }

    @Test
    void verifyReportsStalledReplicaAndRepairReplaysToIt() {
        cluster.runForSeconds(2);
        cluster.simulation.getNetwork().partition(List.of(replica), cluster.storageNodes);
        front.set(0, "changed");

        Replica stalled = front.verify().replicas().getFirst();

        assertThat(stalled.state()).isEqualTo(State.DIFFERENT);
        assertThat(stalled.lagRecordCount()).isEqualTo(2);
        RepairReport repair = front.repair();
        assertThat(repair.replayedRecordCount()).isEqualTo(2);
        assertThat(repair.rebuilt()).isEmpty();
        assertThat(repair.verification().clean()).isTrue();
    }

    @Test
    void verifyListsRebuildingReplicaSeparatelyAndFailsForUnreachableOne() {
        cluster.hold(IndexMethods.SCAN_POSTINGS, message -> message.getSource().equals(replica));
        cluster.simulation.await(front.startCall(replica, IndexMethods.REBUILD, 0));

        VerificationReport report = front.verify();
        assertThat(report.clean()).isTrue();
        assertThat(report.rebuilding()).extracting(Replica::node).containsExactly("index1");

        otherReplica.kill();
        assertThat(front.verify().clean()).isFalse();
    }

    private void writeUntil(boolean[] stopped, Front writer) {
        long id = cluster.simulation.getRandom().nextInt(VERTEX_COUNT);
        writer.startSet(id, "value" + cluster.simulation.getRandom().nextInt(100))
                .thenRun(() -> {
                    if (!stopped[0]) {
                        writeUntil(stopped, writer);
                    }
                });
    }

    private void assertServesAlone() {
        cluster.waitUntilReady();
        front.assertAllReplicasExact();
        otherReplica.kill();
        front.set(5, "last");
        assertThat(front.find("last")).containsExactly(5L);
    }
}
