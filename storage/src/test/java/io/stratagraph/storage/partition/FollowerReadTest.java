package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.extractValue;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.partition.read.ReadBarrier;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The traces that break each rule of follower reads. */
class FollowerReadTest {
    private static final int PARTITION = 1;
    private static final ReadOperation READ_VERTEX = new ReadOperation.Vertices(VertexQuery.WHOLE, List.of());

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId vertex = client.addVertex(PARTITION, 10);
    private final SimulatedNode leader = cluster.getLeader(PARTITION);
    private final SimulatedNode follower = cluster.getOtherNodes(leader).getLast();

    @Test
    void servesTheLatestWriteWithoutAFurtherRaftMessage() {
        client.read(vertex);
        client.commit(setValue(vertex, 11));
        cluster.holdRaftMessages(leader, List.of(follower));

        assertThat(extractValue(readFollower(client.getTimestamp()).get(0))).isEqualTo(11L);
    }

    @Test
    void waitsUntilItHasAppliedTheLeadersIndex() {
        StorageCluster.HeldMessages entries = cluster.holdRaftMessages(leader, List.of(follower));
        client.commit(setValue(vertex, 11));

        Map<Integer, ReadResult> results = readFollower(client.getTimestamp());

        assertThat(results).isEmpty();
        entries.release();
        assertThat(awaitValue(results)).isEqualTo(11L);
    }

    @Test
    void waitsForAnUnreplicatedWriteThatALaterBarrierOmits() {
        client.read(vertex);
        long startTimestamp = client.getTimestamp();
        StorageCluster.HeldMessages ownEntries = cluster.holdRaftMessages(leader, List.of(follower));
        StorageCluster.HeldMessages otherEntries = cluster.holdRaftMessages(leader, cluster.nodes);
        CompletableFuture<CommitResult> commit = client.startCommit(startTimestamp, List.of(), setValue(vertex, 11));
        cluster.runForMillis(20);
        long readTimestamp = client.getTimestamp();
        assertThat(readFollower(readTimestamp)).isEmpty();

        otherEntries.release();
        assertThat(((CommitResult.Committed) cluster.await(commit)).commitTimestamp())
                .isLessThan(readTimestamp);
        assertThat(readFollower(client.getTimestamp())).isEmpty();
        Map<Integer, ReadResult> results = readFollower(readTimestamp);

        assertThat(results).isEmpty();
        ownEntries.release();
        assertThat(awaitValue(results)).isEqualTo(11L);
    }

    @Test
    void receivesAPendingWriteOnceAndWaitsForTheBarrierThatListsIt() {
        client.read(vertex);
        client.prepare(client.createKey(), new int[] {0, PARTITION}, setValue(vertex, 11));
        StorageCluster.HeldMessages barriers = cluster.hold(ReadBarrier.METHOD, message -> !message.isRequest());
        readFollower(client.getTimestamp());
        Map<Integer, ReadResult> results = readFollower(client.getTimestamp());

        assertThat(barriers.messages())
                .map(message -> ((ReadBarrier) message.decodeBody().orElseThrow())
                        .pendingWrites()
                        .size())
                .containsExactly(1, 0);
        barriers.messages().getLast().deliver();
        cluster.runForMillis(60);
        assertThat(results).isEmpty();
    }

    @Test
    void laterWriteCommitsAboveTheRead() {
        StorageClient writer = cluster.addClient();
        long startTimestamp = writer.getTimestamp();
        long readTimestamp = client.getTimestamp();
        assertThat(awaitValue(readFollower(readTimestamp))).isEqualTo(10L);

        CommitResult result = cluster.await(writer.startCommit(startTimestamp, List.of(), setValue(vertex, 11)));

        assertThat(((CommitResult.Committed) result).commitTimestamp()).isGreaterThan(readTimestamp);
    }

    @Test
    void servesNoReadAboveTheLeadersLease() {
        client.read(vertex);
        cluster.runForMillis(3000);
        cluster.holdRaftMessages(leader, cluster.nodes);

        Map<Integer, ReadResult> results = readFollower(client.getTimestamp());
        cluster.simulation.runUntil(() -> !results.isEmpty());

        assertThat(results.get(0)).isInstanceOf(ReadResult.NotLeader.class);
    }

    @Test
    void redirectsASnapshotBelowItsHistory() {
        long readTimestamp = client.getTimestamp();
        client.commit(setValue(vertex, 11));
        cluster.runForMillis(2 * StorageCluster.OPTIONS.historyWindow().toMillis());

        assertThat(readFollower(readTimestamp)).containsEntry(0, new ReadResult.NotLeader(leader.getName()));
    }

    @Test
    void redirectsAtOnceWhileItsCallsDoNotReachTheLeader() {
        Cancellable cut = cluster.simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().equals(follower)
                        && message.getTarget().equals(leader)
                        && !message.getMethod().name().startsWith("raft."));
        Map<Integer, ReadResult> firstResults = readFollower(client.getTimestamp());
        cluster.runForMillis(450);
        assertThat(firstResults.get(0)).isInstanceOf(ReadResult.NotLeader.class);
        cluster.runForMillis(2000);
        assertThat(readFollower(client.getTimestamp()).values())
                .containsExactly(new ReadResult.NotLeader(leader.getName()));

        cut.cancel();
        cluster.runForMillis(200);
        assertThat(awaitValue(readFollower(client.getTimestamp()))).isEqualTo(10L);
    }

    private Map<Integer, ReadResult> readFollower(long readTimestamp) {
        Map<Integer, ReadResult> results = client.startBatch(follower, READ_VERTEX, readTimestamp, vertex);
        cluster.runForMillis(60);
        return results;
    }

    private Long awaitValue(Map<Integer, ReadResult> results) {
        cluster.simulation.runUntil(() -> !results.isEmpty());
        return extractValue(results.get(0));
    }
}
