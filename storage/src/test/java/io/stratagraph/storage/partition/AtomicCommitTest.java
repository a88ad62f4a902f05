package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.createVertex;
import static io.stratagraph.storage.partition.StorageClient.readValue;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitRequest;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.partition.StorageCluster.HeldMessages;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Atomicity and the finality of outcomes. Issue numbers name defects that other databases shipped. */
class AtomicCommitTest {
    private static final int[] BOTH = {0, 1};

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId first = client.addVertex(0, 10);
    private final ElementId second = client.addVertex(1, 20);

    @Test
    void commitsOnAllParticipantsAtOneTimestamp() {
        long before = client.getTimestamp();
        long commitTimestamp = client.commit(setValue(first, 11), setValue(second, 21));

        assertThat(List.of(client.read(first), client.read(second))).containsExactly(11L, 21L);
        assertThat(List.of(client.read(first, before), client.read(second, before)))
                .containsExactly(10L, 20L);
        assertThat(commitTimestamp).isStrictlyBetween(before, client.getTimestamp());
    }

    @Test
    void appliesNothingWhenOneParticipantHasATakenId() {
        CommitResult result = cluster.await(
                client.startCommit(client.getTimestamp(), List.of(), setValue(first, 11), createVertex(second, 0)));

        assertThat(((CommitResult.Aborted) result).reason()).isEqualTo(AbortReason.ID_TAKEN);
        assertThat(List.of(client.read(first), client.read(second))).containsExactly(10L, 20L);
    }

    @ParameterizedTest(name = "connectionCloses={0}")
    @ValueSource(booleans = {true, false})
    void commitsWithinOneSecondWhenCoordinatorDiesAfterAllPrepares(boolean connectionCloses) {
        cluster.hold(TransactionMethods.RESOLVE, _ -> true);
        StorageClient coordinator = cluster.addClient();
        coordinator.commit(setValue(first, 11), setValue(second, 21));

        assertValuesAfterStopping(coordinator, connectionCloses, 11, 21);
    }

    @ParameterizedTest(name = "connectionCloses={0}")
    @ValueSource(booleans = {true, false})
    void abortsWithinOneSecondWhenCoordinatorDiesBetweenPrepares(boolean connectionCloses) {
        HeldMessages held = holdPrepares(1);
        StorageClient coordinator = cluster.addClient();
        coordinator.startCommit(coordinator.getTimestamp(), List.of(), setValue(first, 11), setValue(second, 21));
        cluster.runForMillis(30);

        assertValuesAfterStopping(coordinator, connectionCloses, 10, 20);
        held.release();
        cluster.runForMillis(1_000);
        assertThat(client.read(second)).isEqualTo(20L);
    }

    private void assertValuesAfterStopping(
            StorageClient coordinator, boolean connectionCloses, long firstValue, long secondValue) {
        long startNanos = cluster.simulation.getNanos();
        if (connectionCloses) {
            coordinator.node.kill();
        } else {
            coordinator.node.crash();
        }
        assertThat(List.of(client.read(first), client.read(second))).containsExactly(firstValue, secondValue);
        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos))
                .isLessThan(Duration.ofMillis(connectionCloses ? 100 : 1_000));
    }

    /** TiDB 33641: success was reported although one participant had rolled back. */
    @Test
    void reportsAbortWhenRecoveryFencesADelayedPrepare() {
        HeldMessages held = holdPrepares(1);
        CompletableFuture<CommitResult> result =
                client.startCommit(client.getTimestamp(), List.of(), setValue(first, 11), setValue(second, 21));
        cluster.runForMillis(1_000);
        held.release();

        assertThat(cluster.await(result)).isInstanceOf(CommitResult.Aborted.class);
        assertThat(List.of(client.read(first), client.read(second))).containsExactly(10L, 20L);
    }

    /** CockroachDB 75601: a rollback after a timeout aborted an implicitly committed transaction. */
    @Test
    void learnsCommitByFencingWhenAllPrepareResponsesAreLost() {
        cluster.hold(TransactionMethods.PREPARE, message -> !message.isRequest());
        long startTimestamp = client.getTimestamp();
        CompletableFuture<CommitResult> result = client.submit(() -> client.coordinator.commit(new CommitRequest(
                startTimestamp,
                0,
                List.of(setValue(first, 11), setValue(second, 21)),
                List.of(),
                client.runtime.getLoop().getNanos() + Duration.ofSeconds(1).toNanos())));

        assertThat(cluster.await(result)).isInstanceOf(CommitResult.Committed.class);
        assertThat(List.of(client.read(first), client.read(second))).containsExactly(11L, 21L);
    }

    @Test
    void reportsUnknownOutcomeWhenNoParticipantResponds() {
        long startTimestamp = client.getTimestamp();
        cluster.nodes.forEach(node -> cluster.simulation.getNetwork().block(node, client.node));

        assertThat(cluster.await(
                        client.startCommit(startTimestamp, List.of(), setValue(first, 11), setValue(second, 21))))
                .isInstanceOf(CommitResult.Unknown.class);
    }

    /** CockroachDB 46596: recovery counted the writes of an earlier attempt. */
    @Test
    void doesNotCombinePreparesOfTwoAttempts() {
        StorageClient coordinator = cluster.addClient();
        long startTimestamp = coordinator.getTimestamp();
        for (int heldPartition : BOTH) {
            HeldMessages held = holdPrepares(heldPartition);
            coordinator.startCommit(startTimestamp, List.of(), setValue(first, 11), setValue(second, 21));
            cluster.runForMillis(30);
            held.interception().cancel();
        }

        assertValuesAfterStopping(coordinator, true, 10, 20);
    }

    /** TiKV 12615: a resent prewrite committed a key twice. */
    @Test
    void respondsToResentPrepareFromItsOutcome() {
        TransactionKey key = client.createKey();
        TransactionStatus original = client.prepare(key, new int[] {0}, setValue(first, 11));
        client.commit(setValue(first, 12));
        cluster.changeLeader(0);

        assertThat(client.prepare(key, new int[] {0}, setValue(first, 11))).isEqualTo(original);
        assertThat(client.read(first)).isEqualTo(12L);
    }

    @Test
    void rejectsDuplicateOfARejectedPrepareAfterItsConflictIsGone() {
        TransactionKey holder = client.createKey();
        client.prepare(holder, BOTH, setValue(first, 11));
        TransactionKey key = client.createKey();
        List<ReadCondition> reads = List.of(readValue(first));
        assertThat(cluster.await(client.startPrepare(key, BOTH, reads, setValue(first, 12))))
                .isInstanceOf(TransactionStatus.Aborted.class);
        client.resolve(0, holder, ResolveRequest.ABORTED);
        cluster.changeLeader(0);

        assertThat(cluster.await(client.startPrepare(key, BOTH, reads, setValue(first, 12))))
                .isInstanceOf(TransactionStatus.Aborted.class);
    }

    @Test
    void keepsCommitOutcomeWhileAParticipantIsStillPrepared() {
        TransactionKey key = client.createKey();
        client.resolve(0, key, prepareBoth(key));
        cluster.runForMillis(20_000);
        assertThat(client.fence(0, key)).isInstanceOf(TransactionStatus.Committed.class);

        client.node.resetConnections();
        assertThat(cluster.addClient().read(second)).isEqualTo(21L);
    }

    @Test
    void recordsNoAbortBelowTheWatermark() {
        TransactionKey key = client.createKey();
        long commitTimestamp = prepareBoth(key);
        client.resolve(0, key, commitTimestamp);
        client.resolve(1, key, commitTimestamp);
        cluster.runForMillis(20_000);
        client.resolve(0, key, ResolveRequest.ABORTED);

        assertThat(client.fence(0, key)).isInstanceOf(TransactionStatus.NoRecord.class);
        assertThat(client.prepare(key, BOTH, setValue(first, 99))).isInstanceOf(TransactionStatus.NoRecord.class);
        assertThat(client.read(first)).isEqualTo(11L);
    }

    @Test
    void abortsWhenAnotherParticipantHasNoRecordBelowItsWatermark() {
        TransactionKey key = client.createKey();
        client.prepare(key, BOTH, setValue(first, 11));
        client.commit(setValue(second, 22));
        cluster.runForMillis(10_000);
        assertThat(client.fence(1, key)).isInstanceOf(TransactionStatus.NoRecord.class);

        client.node.resetConnections();
        assertThat(cluster.addClient().read(first)).isEqualTo(10L);
    }

    @Test
    void rejectsPrepareThatTheWatermarkPassesWhileItWaitsInTheLeader() {
        TransactionKey key = client.createKey();
        TransactionKey holder = client.createKey();
        cluster.await(client.startPrepare(holder, BOTH, List.of(readValue(first)), setValue(first, 11)));
        CompletableFuture<TransactionStatus> status =
                client.startPrepare(key, new int[] {0}, List.of(), setValue(first, 12));
        cluster.runForMillis(4_500);
        assertThat(status).isNotDone();
        client.resolve(0, holder, ResolveRequest.ABORTED);

        assertThat(cluster.await(status)).isInstanceOf(TransactionStatus.NoRecord.class);
        assertThat(client.read(first)).isEqualTo(10L);
    }

    @Test
    void collectsAllOutcomesAndThenLogsNothing() {
        for (int i = 0; i < 20; i++) {
            client.commit(setValue(first, i), setValue(second, i));
        }
        cluster.runForMillis(20_000);
        assertThat(cluster.sumMetric("stratagraph.storage.outcomes")).isZero();
        // This includes the periodic common commit that follows the writes.
        cluster.runForMillis(20_000);
        assertThat(cluster.sumMetric("stratagraph.storage.outcomes")).isZero();
        double entryCount = cluster.sumMetric("stratagraph.storage.log.entries");
        cluster.runForMillis(80_000);

        assertThat(cluster.sumMetric("stratagraph.storage.outcomes")).isZero();
        assertThat(cluster.sumMetric("stratagraph.storage.log.entries")).isEqualTo(entryCount);
    }

    @Test
    void finishesPreparedTransactionAfterPowerLossOnAllNodes() {
        prepareBoth(client.createKey());
        cluster.nodes.forEach(SimulatedNode::crash);
        cluster.nodes.forEach(cluster::start);
        cluster.waitUntilReady();

        assertThat(List.of(client.read(first), client.read(second))).containsExactly(11L, 21L);
    }

    @Test
    void largePrepareOnASlowLinkIsNeitherResentNorFenced() {
        SimulatedNode leader = cluster.getLeader(1);
        StorageCluster.HeldMessages prepares = cluster.hold(
                TransactionMethods.PREPARE, message -> message.getTarget().equals(leader));
        CompletableFuture<CommitResult> commit = client.startCommit(
                client.getTimestamp(),
                List.of(),
                setValue(first, 11),
                new Mutation.SetProperty(second, "body", List.of(PropertyValue.of("x".repeat(8 << 20)))));
        cluster.runForMillis(2000);
        prepares.release();

        assertThat(cluster.await(commit)).isInstanceOf(CommitResult.Committed.class);
        assertThat(prepares.messages()).hasSize(1);
    }

    /** Returns the commit timestamp. */
    private long prepareBoth(TransactionKey key) {
        return Math.max(
                ((TransactionStatus.Prepared) client.prepare(key, BOTH, setValue(first, 11))).minCommitTimestamp(),
                ((TransactionStatus.Prepared) client.prepare(key, BOTH, setValue(second, 21))).minCommitTimestamp());
    }

    private HeldMessages holdPrepares(int partition) {
        return cluster.hold(
                TransactionMethods.PREPARE,
                message -> message.decodeBody().orElse(null) instanceof PrepareRequest request
                        && request.partition() == partition);
    }
}
