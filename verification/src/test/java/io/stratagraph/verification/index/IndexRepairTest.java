package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.admin.RepairReport;
import io.stratagraph.protocol.admin.VerificationReport.Replica;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PeerMonitor;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repair ends in time, and discards no postings that it cannot replace or that the shard needs to serve. */
class IndexRepairTest {
    private final IndexCluster cluster = new IndexCluster(2, 2, 1);
    private final SimulatedNode replica = cluster.indexNodes.get(0);
    private final SimulatedNode otherReplica = cluster.indexNodes.get(1);
    private final Front front = cluster.addFront(false);

    @BeforeEach
    void createDifferentReplica() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(100, id -> "initial" + id);
        addWrongPosting(replica);
    }

    @Test
    void keepsReplicaThatCannotReachStorage() {
        cluster.simulation.getNetwork().partition(List.of(replica), cluster.storageNodes);

        assertRepairFails("cannot read from storage");

        assertThat(cluster.getCount(replica, "rebuilds")).isZero();
    }

    @Test
    void keepsReplicaWhileTheOtherIsDown() {
        otherReplica.kill();

        assertRepairFails("none of the other replicas=[index2]");

        assertThat(cluster.getCount(replica, "rebuilds")).isZero();
    }

    @Test
    void keepsReplicaWhileTheOtherCannotReachStorage() {
        cluster.simulation.getNetwork().partition(List.of(otherReplica), cluster.storageNodes);

        assertRepairFails("none of the other replicas=[index2]");

        assertThat(cluster.getCount(replica, "rebuilds")).isZero();
    }

    @Test
    void keepsReplicaWhileAnotherFrontServerReachesOnlyIt() {
        Front otherFront = addFrontCutOffFrom(List.of(otherReplica));

        assertRepairFails("front servers=[front2]");

        assertThat(cluster.getCount(replica, "rebuilds")).isZero();
        assertThat(otherFront.find("initial7")).containsExactly(7L);
    }

    @Test
    void rebuildsReplicaThatAnotherFrontServerDoesNotUse() {
        addFrontCutOffFrom(List.of(replica, otherReplica));

        assertThat(front.repair().rebuilt()).extracting(Replica::node).containsExactly("index1");
    }

    @Test
    void reportsStalledRebuildAndKeepsTheOtherReplica() {
        addWrongPosting(otherReplica);
        cluster.hold(IndexMethods.SCAN_POSTINGS, message -> message.getSource().equals(replica));

        assertRepairFails("received no posting");

        assertThat(cluster.getCount(otherReplica, "rebuilds")).isZero();
        assertThat(front.find("initial7")).containsExactly(7L);
    }

    @Test
    void rebuildsAllReplicasInTurn() {
        addWrongPosting(otherReplica);

        RepairReport report = front.repair();

        assertThat(report.rebuilt()).extracting(Replica::node).containsExactly("index1", "index2");
        assertThat(report.verification().clean()).isTrue();
    }

    @Test
    void rebuildsNothingAfterTheClientHasDisconnected() {
        CompletableFuture<RepairReport> repair = front.startRepair(() -> {
            throw StratagraphException.retryable("disconnected");
        });

        assertThatThrownBy(() -> cluster.simulation.await(repair)).hasMessageContaining("disconnected");
        assertThat(cluster.getCount(replica, "rebuilds")).isZero();
    }

    private Front addFrontCutOffFrom(List<SimulatedNode> indexNodes) {
        Front added = cluster.addFront(false);
        cluster.simulation.getNetwork().partition(List.of(added.node), indexNodes);
        PeerMonitor monitor = new PeerMonitor(added.runtime, added.view);
        added.view.start(() -> new NodeStatus(true, List.of(), 0, List.of(), 0, 0, monitor.getFailingLinks()));
        cluster.runForSeconds(10);
        return added;
    }

    private void assertRepairFails(String expectedError) {
        CompletableFuture<RepairReport> repair = front.startRepair(() -> {});
        cluster.runForSeconds(90);

        assertThat(repair).isCompleted();
        assertThat(repair.join().rebuilt()).isEmpty();
        assertThat(repair.join().verification().clean()).isFalse();
        assertThat(repair.join().verification().replicas())
                .filteredOn(reported -> reported.node().equals(replica.getName()))
                .singleElement()
                .satisfies(reported -> assertThat(reported.error()).contains(expectedError));
    }

    /** The forged record takes the position of the first record of the next write to partition 0. */
    private void addWrongPosting(SimulatedNode node) {
        cluster.runForSeconds(2);
        long position = cluster.simulation
                .await(front.startCall(node, IndexMethods.GET_STATUS, 0))
                .appliedPositions()
                .get(0);
        IntentRecord forged = new IntentRecord(0, ElementId.of(8), IndexType.STRING.encodeKey("orphan"), true, 1);
        cluster.simulation.await(front.startCall(
                node,
                IndexMethods.PUSH,
                new IntentBatch(0, front.view.getMap().recovery().epoch(), position + 1, List.of(forged))));
        for (long id = 50; id < 70; id++) {
            front.set(id, "changed for " + node.getName());
        }
        cluster.runForSeconds(2);
    }
}
