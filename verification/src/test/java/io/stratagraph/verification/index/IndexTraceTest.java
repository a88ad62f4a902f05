package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.protocol.index.PullRequest;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.verification.index.IndexCluster.HeldMessages;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One scenario per execution that broke a simpler rule in a model of the protocol; see journal/decisions/index-freshness.md. */
class IndexTraceTest {
    private final IndexCluster cluster = new IndexCluster(1, 1, 1);
    private final SimulatedNode replica = cluster.indexNodes.get(0);
    private final SimulatedNode otherReplica = cluster.indexNodes.get(1);
    private final Front front = cluster.addFront(false);

    @BeforeEach
    void createIndex() {
        front.applySchema(Front.STRING_INDEX);
        cluster.runForSeconds(2);
    }

    /** Rejected rule: skip every position already seen. */
    @Test
    void laterIntentPushedFirstStillRetiresEarlierPosting() {
        HeldMessages pulls = cluster.hold(IndexMethods.PULL, message -> isFrom(replica, message));
        front.addVertices(1, id -> "A");
        front.set(0, "B");
        IntentBatch log = readLog(cluster.getLeader(0));

        pushIntents(new IntentBatch(0, log.epoch(), 2, log.records().subList(1, 3)));
        cluster.runForSeconds(70);
        pushIntents(new IntentBatch(0, log.epoch(), 1, log.records().subList(0, 1)));

        front.assertAllReplicasExact();
        pulls.release();
    }

    /** Rejected rule: discard the postings, then record the log end. */
    @Test
    void delayedUpdateDuringRebuildLeavesNoPosting() {
        replica.pause();
        front.addVertices(1000, id -> "A");
        IntentBatch delayed = readLog(cluster.getLeader(0));
        for (int round = 0; round <= IndexCluster.MAX_INTENT_COUNT / 2000; round++) {
            front.setAll(1000, "B" + round);
        }
        // The writes can outrun the other replica's polls too, and its rebuild must not overlap the verification.
        cluster.runForSeconds(2);
        HeldMessages scans = holdScanPages();
        replica.resume();
        cluster.simulation.runUntil(() -> cluster.getCount(replica, "rebuilds") == 1);

        pushIntents(delayed);
        scans.release();

        cluster.waitUntilReady();
        front.assertAllReplicasExact();
    }

    /** Rejected rule: rebuild from any leader. */
    @Test
    void rebuildRejectsScanOfDeposedLeader() {
        SimulatedNode deposed = deposeLeaderUnnoticed();
        front.addVertices(1, id -> "A");
        IntentBatch log = readLog(findOtherLeader(deposed));
        HeldMessages scans = holdScanPages();

        front.startCall(replica, IndexMethods.REBUILD, 0);
        pushIntents(log);
        cluster.simulation.runUntil(() -> !scans.messages().isEmpty());
        assertThat(scans.messages().getFirst().decodeBody())
                .get()
                .isInstanceOfSatisfying(
                        PostingScanResponse.Page.class,
                        page -> assertThat(page.logEnd()).isZero());
        scans.release();
        cluster.runForSeconds(1);
        restoreNode(deposed);

        cluster.waitUntilReady();
        front.assertAllReplicasExact();
    }

    /** Rejected rule: collect retired postings during a rebuild. */
    @Test
    void delayedScanPageDoesNotRestoreRetiredPosting() {
        front.addVertices(1, id -> "A");
        HeldMessages scans = holdScanPages();
        front.startCall(replica, IndexMethods.REBUILD, 0);
        cluster.simulation.runUntil(() -> !scans.messages().isEmpty());

        front.set(0, "B");
        cluster.runForSeconds(5);
        scans.release();

        cluster.waitUntilReady();
        front.assertAllReplicasExact();
    }

    /** Rejected rule: no durable rebuilding mark. */
    @Test
    void restartDuringScanServesNoIncompleteIndex() {
        front.addVertices(3000, id -> "A");
        otherReplica.kill();
        int[] pageCount = {0};
        HeldMessages scans =
                cluster.hold(IndexMethods.SCAN_POSTINGS, message -> !message.isRequest() && ++pageCount[0] > 1);
        front.startCall(replica, IndexMethods.REBUILD, 0);
        cluster.runForSeconds(12);

        replica.crash();
        cluster.startIndexNode(replica);
        cluster.runForSeconds(2);
        assertThatThrownBy(() -> front.find("A")).hasMessageContainingAll("RETRYABLE", "being built");

        scans.release();
        cluster.waitUntilReady();
        assertThat(front.find("A")).hasSize(3000);
    }

    /** Rejected rule: pull without the timestamp lease. */
    @Test
    void deposedLeaderCannotMakeReplicaFresh() {
        front.addVertices(1, id -> "A");
        assertThat(front.find("A")).containsExactly(0L);
        otherReplica.kill();
        SimulatedNode deposed = deposeLeaderUnnoticed();

        front.set(0, "B");

        assertThatThrownBy(() -> front.find("B")).hasMessageStartingWith("RETRYABLE");
        restoreNode(deposed);
        cluster.runForSeconds(2);
        assertThat(front.find("B")).containsExactly(0L);
    }

    /** Rejected rule: a drop validates only the properties that it found. */
    @Test
    void propertyAddedDuringDropLeavesNoPosting() {
        front.addVertices(1, id -> "A");
        front.set(0);
        Front dropping = cluster.addFront(false);
        HeldMessages prepares = cluster.hold(TransactionMethods.PREPARE, message -> isFrom(dropping.node, message));
        CompletableFuture<Void> drop = dropping.startWrite(transaction -> transaction.dropVertex(ElementId.of(0)));
        cluster.simulation.runUntil(() -> !prepares.messages().isEmpty());

        front.set(0, "B");
        prepares.release();
        cluster.simulation.await(drop);

        assertThat(front.verify().postingCount()).isZero();
        front.assertAllReplicasExact();
    }

    /** Rejected rule: one pending list for all pulls. {@code PartitionFollowerTest} has the exact interleaving. */
    @Test
    void findsAcknowledgedWriteWhoseCommitIsNotApplied() {
        IndexCluster partitioned = new IndexCluster(1, 3, 1);
        Front writer = partitioned.addFront(false);
        writer.applySchema(Front.STRING_INDEX);
        writer.addVertices(20, id -> "A");
        partitioned.runForSeconds(1);
        partitioned.hold(TransactionMethods.RESOLVE, message -> isFrom(writer.node, message));

        writer.setAll(20, "B");

        assertThat(partitioned.addFront(false).find("B")).hasSize(20);
    }

    /** Stops the leader's clock and cuts it off, together with {@code replica}, from the other storage nodes. */
    private SimulatedNode deposeLeaderUnnoticed() {
        SimulatedNode leader = cluster.getLeader(0);
        List<SimulatedNode> others = cluster.storageNodes.stream()
                .filter(node -> !node.equals(leader))
                .toList();
        cluster.runForSeconds(2);
        leader.adjustClock(Duration.ZERO, 0.001);
        cluster.simulation.getNetwork().partition(List.of(leader, replica), others);
        cluster.simulation.getNetwork().partition(List.of(leader), List.of(front.node));
        cluster.runForSeconds(2);
        return leader;
    }

    private void restoreNode(SimulatedNode deposed) {
        deposed.adjustClock(Duration.ZERO, 1);
        cluster.simulation.getNetwork().heal();
    }

    private SimulatedNode findOtherLeader(SimulatedNode deposed) {
        String name = front.view.getRouter().getLeader(0);
        assertThat(name).isNotEqualTo(deposed.getName());
        return cluster.storageNodes.stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private IntentBatch readLog(SimulatedNode leader) {
        long epoch = front.view.getMap().recovery().epoch();
        PullRequest request = new PullRequest(
                PullRequest.NO_REPLICA,
                epoch,
                PullRequest.NO_TIMESTAMP,
                1 << 20,
                0,
                List.of(new PullRequest.Partition(0, epoch, 0, 0)));
        PullResponse response = cluster.simulation.await(front.startCall(leader, IndexMethods.PULL, request));
        return new IntentBatch(
                0, epoch, 1, ((PullResponse.Intents) response.partitions().getFirst()).records());
    }

    private void pushIntents(IntentBatch batch) {
        cluster.simulation.await(front.startCall(replica, IndexMethods.PUSH, batch));
    }

    private HeldMessages holdScanPages() {
        return cluster.hold(
                IndexMethods.SCAN_POSTINGS, message -> message.getTarget().equals(replica));
    }

    private static boolean isFrom(SimulatedNode node, SimulatedMessage message) {
        return message.getSource().equals(node);
    }
}
