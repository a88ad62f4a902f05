package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.createVertex;
import static io.stratagraph.storage.partition.StorageClient.extractValue;
import static io.stratagraph.storage.partition.StorageClient.readValue;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.ResultDecoder;
import io.stratagraph.storage.partition.StorageCluster.HeldMessages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Snapshots, validation and locks. Issue numbers name defects that other databases shipped. */
class IsolationTest {
    private static final int[] BOTH = {0, 1};

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId first = client.addVertex(0, 10);
    private final ElementId second = client.addVertex(1, 20);

    /** TiKV 8589: reads skipped the locks of committed transactions. */
    @Test
    void readWaitsForAcknowledgedWriteThatIsNotAppliedYet() {
        HeldMessages decisions = cluster.hold(TransactionMethods.RESOLVE, _ -> true);
        client.commit(setValue(first, 11), setValue(second, 21));
        CompletableFuture<ReadResult> read = client.startRead(first, client.getTimestamp());
        cluster.runForMillis(100);
        assertThat(read).isNotDone();
        decisions.release();

        assertThat(extractValue(cluster.await(read))).isEqualTo(11L);
    }

    @Test
    void readDoesNotWaitForOtherKeysOrLaterWrites() {
        long before = client.getTimestamp();
        client.prepare(client.createKey(), BOTH, setValue(first, 11));

        assertThat(client.read(first, before)).isEqualTo(10L);
        assertThat(cluster.await(client.startRead(first, VertexQuery.LABEL, client.getTimestamp())))
                .isInstanceOf(ReadResult.KeyResults.class);
    }

    /** TiKV 8468: a new leader did not know its predecessor's highest read timestamp. */
    @Test
    void newLeaderCommitsAboveReadsOfItsPredecessor() {
        TransactionKey key = client.createKey();
        long readTimestamp = client.getTimestamp();
        client.read(first, readTimestamp);
        cluster.changeLeader(0);
        client.prepare(key, new int[] {0}, setValue(first, 11));

        assertThat(client.read(first, readTimestamp)).isEqualTo(10L);
        assertThat(client.read(first)).isEqualTo(11L);
    }

    /** TiKV 11315: an existence check did not raise the highest read timestamp. */
    @Test
    void createsVertexAboveAnExistenceCheck() {
        ElementId id = cluster.allocateVertexId(0);
        TransactionKey key = client.createKey();
        long readTimestamp = client.getTimestamp();
        cluster.await(client.startRead(id, VertexQuery.EXISTENCE, readTimestamp));
        client.prepare(key, new int[] {0}, createVertex(id, 1));

        assertThat(client.read(id, readTimestamp)).isNull();
    }

    /** TiKV 9526: a commit landed below the garbage collection point. */
    @Test
    void keepsNewerBlindWriteWhenAnOlderOneCommitsBelowTheHistoryFloor() {
        TransactionKey key = client.createKey();
        TransactionStatus.Prepared prepared =
                (TransactionStatus.Prepared) client.prepare(key, BOTH, setValue(first, 11));
        long between = client.getTimestamp();
        client.commit(setValue(first, 12));
        cluster.runForMillis(20_000);
        client.resolve(0, key, prepared.minCommitTimestamp());

        assertThat(client.read(first)).isEqualTo(12L);
        assertThat(cluster.await(client.startRead(first, between))).isInstanceOf(ReadResult.Refused.class);
    }

    @Test
    void deposedLeaderServesNoReadAboveItsLease() {
        SimulatedNode deposed = cluster.getLeader(0);
        client.read(first);
        deposed.pause();
        cluster.simulation.runUntil(() -> !cluster.getLeader(0).equals(deposed));
        client.commit(setValue(first, 11));
        ReadRequest request = new ReadRequest(
                0,
                client.getEpoch(),
                client.getTimestamp(),
                new ReadOperation.Vertices(VertexQuery.WHOLE, List.of(first)));
        cluster.simulation.getNetwork().partition(List.of(deposed), cluster.getOtherNodes(deposed));
        CompletableFuture<ReadResult> read =
                client.call(deposed, StorageMethods.READ, request).thenApply(ResultDecoder::getFirstResult);
        cluster.runForMillis(10);
        deposed.resume();

        assertThat(cluster.await(read)).isNotInstanceOf(ReadResult.KeyResults.class);
    }

    @Test
    void rejectsLostUpdate() {
        long startTimestamp = client.getTimestamp();
        client.commit(setValue(first, 11));

        assertConflict(client.startCommit(startTimestamp, List.of(readValue(first)), setValue(first, 12)));
    }

    @Test
    void commitsAtMostOneSideOfWriteSkew() {
        long startTimestamp = client.getTimestamp();
        List<CommitResult> results = cluster.await(Futures.collectAll(List.of(
                client.startCommit(startTimestamp, List.of(readValue(second)), setValue(first, 0)),
                client.startCommit(startTimestamp, List.of(readValue(first)), setValue(second, 0)))));

        assertThat(results).hasAtLeastOneElementOfType(CommitResult.Aborted.class);
    }

    @Test
    void rejectsReadOfAVertexWhoseDropHasLeftTheHistory() {
        long startTimestamp = client.getTimestamp();
        client.commit(new Mutation.DropVertex(first));
        cluster.runForMillis(20_000);
        client.getTimestamp();

        assertConflict(client.startCommit(startTimestamp, List.of(readValue(first)), setValue(second, 21)));
    }

    @Test
    void ordersBlindWriteAfterReadModifyWriteThatIsStillReplicating() {
        TransactionKey blind = client.createKey();
        TransactionKey increment = client.createKey();
        CompletableFuture<TransactionStatus> incremented =
                client.startPrepare(increment, new int[] {0}, List.of(readValue(first)), setValue(first, 11));
        CompletableFuture<TransactionStatus> overwritten =
                client.startPrepare(blind, new int[] {0}, List.of(), setValue(first, 50));

        assertThat(((TransactionStatus.Committed) cluster.await(overwritten)).commitTimestamp())
                .isGreaterThan(((TransactionStatus.Committed) cluster.await(incremented)).commitTimestamp());
        assertThat(client.read(first)).isEqualTo(50L);
    }

    @Test
    void rejectsDropThatMissedAnAddedProperty() {
        long startTimestamp = client.getTimestamp();
        client.commit(new Mutation.SetProperty(first, "added", List.of(PropertyValue.of(true))));

        assertConflict(client.startCommit(
                startTimestamp,
                List.of(new ReadCondition.AllProperties(first, List.of())),
                new Mutation.DropVertex(first)));
    }

    @Test
    void rejectsPropertyOfAVertexWhoseDropIsPending() {
        client.prepare(client.createKey(), BOTH, new Mutation.DropVertex(first));

        assertConflict(client.startCommit(client.getTimestamp(), List.of(), setValue(first, 11)));
    }

    @Test
    void commitsConcurrentEdgeMergesAndBlindWritesOfAHotVertex() {
        List<ElementId> neighbors = LongStream.range(0, 30)
                .mapToObj(value -> client.addVertex(1, value))
                .toList();
        long startTimestamp = client.getTimestamp();
        List<CompletableFuture<CommitResult>> results = new ArrayList<>();
        for (ElementId neighbor : neighbors) {
            EdgeRecord edge = new EdgeRecord(new EdgeKey(first, "paid", neighbor, neighbor, false), Map.of());
            results.add(client.startCommit(
                    startTimestamp,
                    List.of(new ReadCondition.Adjacency(first, Direction.OUT, "paid", neighbor)),
                    new Mutation.AddEdge(Direction.OUT, edge),
                    new Mutation.AddEdge(Direction.IN, edge),
                    setValue(first, neighbor.getLong())));
        }

        assertThat(cluster.await(Futures.collectAll(results))).hasOnlyElementsOfType(CommitResult.Committed.class);
    }

    @Test
    void fetchesATimestampBeforeCommitBitsOverflow() {
        long startTimestamp = client.getTimestamp();
        long lastCommitTimestamp = startTimestamp + Timestamps.ISSUE_STEP - 1;
        client.read(first, lastCommitTimestamp);
        CommitResult result = cluster.await(client.startCommit(startTimestamp, List.of(), setValue(first, 11)));

        assertThat(((CommitResult.Committed) result).commitTimestamp())
                .isStrictlyBetween(lastCommitTimestamp + 1, client.getTimestamp());
    }

    private void assertConflict(CompletableFuture<CommitResult> result) {
        assertThat(cluster.await(result))
                .isInstanceOfSatisfying(
                        CommitResult.Aborted.class,
                        aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.CONFLICT));
    }

    @Test
    void renewalWaitsForAnAcknowledgedMarkThatIsNotAppliedYet() {
        cluster.await(client.startCommit(
                client.getTimestamp(),
                List.of(new ReadCondition.VertexExistence(second)),
                new Mutation.MarkVertex(first, false)));

        CompletableFuture<CommitResult> renewal =
                client.startCommit(client.getTimestamp(), List.of(), new Mutation.MarkVertex(first, true));

        assertThat(cluster.await(renewal)).isInstanceOf(CommitResult.Committed.class);
    }
}
