package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.createVertex;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.index.PostingScanRequest;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.PullRequest;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitRequest;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The storage side of the index protocol. */
class IntentPullTest {
    private static final Schema SCHEMA = new Schema(
            1,
            1,
            List.of(new IndexDefinition(0, StorageClient.LABEL, StorageClient.KEY, IndexType.LONG, false, 0)),
            List.of());

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId vertex;

    IntentPullTest() {
        client.setSchema(SCHEMA);
        vertex = client.addVertex(0, 10);
    }

    @Test
    void rejectsPrepareOfAnOlderSchema() {
        long startTimestamp = client.getTimestamp();
        CommitResult result = cluster.await(client.submit(() -> client.coordinator.commit(new CommitRequest(
                startTimestamp, 0, List.of(setValue(vertex, 11)), List.of(), client.getDeadlineNanos()))));

        assertThat(((CommitResult.Aborted) result).reason()).isEqualTo(AbortReason.SCHEMA_CHANGED);
    }

    @Test
    void returnsIntentsOfEachParticipantWithTheirPositions() {
        ElementId other = client.addVertex(1, 20);
        long startTimestamp = client.getTimestamp();
        CommitResult result = cluster.await(client.submit(() -> client.coordinator.commit(new CommitRequest(
                startTimestamp,
                1,
                List.of(setValue(vertex, 11), setValue(other, 21)),
                List.of(),
                List.of(),
                client.getDeadlineNanos(),
                true))));

        assertThat(cluster.await(((CommitResult.Committed) result).intents()))
                .hasSize(2)
                .usingRecursiveFieldByFieldElementComparator()
                .contains(new IntentBatch(
                        0, client.getEpoch(), 2, pullIntents(1, 0).records()));
    }

    @Test
    void capturesPendingWritesWithTheLogEndOfEachPull() {
        TransactionKey key = client.createKey();
        TransactionStatus.Prepared prepared =
                (TransactionStatus.Prepared) client.prepare(key, new int[] {0, 1}, setValue(vertex, 11));
        PullResponse.Intents before = pullFresh();
        client.resolve(0, key, prepared.minCommitTimestamp());
        cluster.runForMillis(100);
        PullResponse.Intents after = pullFresh();

        assertThat(before.logEnd()).isEqualTo(1);
        assertThat(before.pending())
                .singleElement()
                .extracting(IntentRecord::key)
                .isEqualTo(IndexType.LONG.encodeKey(11L));
        assertThat(after.logEnd()).isEqualTo(3);
        assertThat(after.pending()).isEmpty();
    }

    @Test
    void listsKnownPendingWritesOnlyUnderAnotherSchema() {
        TransactionStatus.Prepared first =
                (TransactionStatus.Prepared) client.prepare(client.createKey(), new int[] {0, 1}, setValue(vertex, 11));
        long knownTimestamp = client.getTimestamp();
        client.prepare(client.createKey(), new int[] {0, 1}, setValue(vertex, 12));
        long readTimestamp = client.getTimestamp();
        pullFresh();
        LongFunction<PullResponse.Intents> pullWithSchema =
                schemaVersion -> (PullResponse.Intents) pull(new PullRequest(
                        PullRequest.NO_REPLICA,
                        client.getEpoch(),
                        readTimestamp,
                        1 << 20,
                        0,
                        List.of(new PullRequest.Partition(0, client.getEpoch(), 0, 0, knownTimestamp, schemaVersion))));

        PullResponse.Intents delta = pullWithSchema.apply(SCHEMA.version());
        PullResponse.Intents complete = pullWithSchema.apply(0);

        assertThat(delta.pending())
                .singleElement()
                .extracting(IntentRecord::key)
                .isEqualTo(IndexType.LONG.encodeKey(12L));
        assertThat(delta.retainedTimestamp()).isEqualTo(first.minCommitTimestamp());
        assertThat(complete.pending()).hasSize(2);
        assertThat(complete.retainedTimestamp()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void returnsOneRecordAndNoPendingWritesAboveTheByteLimit() {
        addVertices(10);
        client.prepare(client.createKey(), new int[] {0, 1}, setValue(vertex, 11));
        long readTimestamp = client.getTimestamp();
        client.read(cluster.allocateVertexId(0), readTimestamp);

        PullResponse.Intents intents = (PullResponse.Intents) pull(createRequest(readTimestamp, 0, 0, 1));

        assertThat(intents.records()).hasSize(1);
        assertThat(intents.logEnd()).isEqualTo(11);
        assertThat(intents.pending()).isNull();
    }

    @Test
    void deposedLeaderServesNoPullAboveItsLease() {
        SimulatedNode deposed = cluster.getLeader(0);
        pullFresh();
        deposed.pause();
        cluster.simulation.runUntil(() -> !cluster.getLeader(0).equals(deposed));
        client.commit(setValue(vertex, 11));
        PullRequest request = createRequest(client.getTimestamp(), 0, 0);
        cluster.simulation.getNetwork().partition(List.of(deposed), cluster.getOtherNodes(deposed));
        CompletableFuture<PullResponse> response = client.call(deposed, IndexMethods.PULL, request);
        cluster.runForMillis(10);
        deposed.resume();

        assertThat(cluster.await(response).partitions()).hasOnlyElementsOfType(PullResponse.Unavailable.class);
    }

    @Test
    void servesTheSameRecordsAfterSnapshotInstallAndRestart() {
        SimulatedNode wiped = cluster.getOtherNodes(cluster.getLeader(0)).getFirst();
        wiped.kill();
        for (int i = 0; i < 900; i++) {
            client.commit(setValue(vertex, 100 + i));
        }
        List<IntentRecord> expected = pullIntents(0, 0).records();
        cluster.rebuildAsLeader(0, wiped);
        client.getTimestamp();

        assertThat(expected).hasSize(1_801);
        assertThat(pullIntents(0, 0).records()).usingRecursiveComparison().isEqualTo(expected);
        assertThat(pullIntents(700, 0).records()).hasSize(1_101);
    }

    @Test
    void trimsBehindTheDurablePositionAndAtTheCap() {
        addVertices(1_000);
        pullIntents(900, 600);
        cluster.runForMillis(2_000);
        assertThat(pull(createRequest(0, 599, 599))).isEqualTo(new PullResponse.Trimmed(1_001));
        assertThat(pullIntents(600, 600).records()).hasSize(401);

        addVertices(2_000);
        assertThat(pull(createRequest(0, 1_000, 600))).isEqualTo(new PullResponse.Trimmed(3_001));
        assertThat(pullIntents(1_001, 600).records()).hasSize(2_000);
    }

    @Test
    void scansPostingsOfOneSnapshotWhileWritesGoOn() {
        addVertices(99);
        List<IntentRecord> postings = new ArrayList<>();
        byte[] cursor = {};
        while (cursor != null) {
            PostingScanResponse.Page page = (PostingScanResponse.Page) cluster.await(client.call(
                    cluster.getLeader(0),
                    IndexMethods.SCAN_POSTINGS,
                    new PostingScanRequest(0, 7, 1, List.of(0), cursor, 30)));
            assertThat(page.logEnd()).isEqualTo(100);
            postings.addAll(page.postings());
            cursor = page.nextCursor();
            addVertices(10);
        }

        assertThat(postings).hasSize(100);
    }

    @Test
    void continuesScanInsideAVertexInAnySnapshot() {
        String text = IntStream.range(0, 120_000).mapToObj(index -> "w" + index).collect(Collectors.joining(" "));
        client.commit(new Mutation.SetProperty(vertex, "body", List.of(PropertyValue.of(text))));
        addVertices(20);
        List<IndexDefinition> indexes = addTextIndexes();
        Set<String> postings = new HashSet<>();
        byte[] cursor = {};

        for (int pageCount = 0; cursor != null; pageCount++) {
            PostingScanResponse.Page page = (PostingScanResponse.Page) cluster.await(client.call(
                    cluster.getLeader(0),
                    IndexMethods.SCAN_POSTINGS,
                    new PostingScanRequest(
                            0,
                            pageCount / 3,
                            2,
                            indexes.stream().map(IndexDefinition::id).toList(),
                            cursor,
                            1000)));
            assertThat(page.postings().stream()
                            .mapToInt(IntentRecord::estimateByteCount)
                            .sum())
                    .isLessThan(2 << 20);
            assertThat(page.postings())
                    .allMatch(posting ->
                            postings.add(posting.indexId() + HexFormat.of().formatHex(Postings.encode(posting))));
            cursor = page.nextCursor();
        }

        assertThat(postings.size()).isEqualTo(21 + 2 * 120_001);
    }

    @Test
    void waitsForAPendingTextInsteadOfSplittingItOnTheLoop() {
        addTextIndexes();
        TransactionKey key = client.createKey();
        TransactionStatus.Prepared prepared = (TransactionStatus.Prepared) client.prepare(
                key,
                new int[] {0, 1},
                new Mutation.SetProperty(vertex, "body", List.of(PropertyValue.of("\ufdfa".repeat(20_000)))));

        assertThat(pullFresh().pending()).isNull();

        client.resolve(0, key, prepared.minCommitTimestamp());
        cluster.runForMillis(200);
        assertThat(pullFresh().pending()).isEmpty();
    }

    @Test
    void keepsRecordsForASilentReplicaOnlyWhileTheDiskHasRoom() {
        client.setSchema(new Schema(
                2,
                2,
                List.of(new IndexDefinition(1, StorageClient.LABEL, "body", IndexType.STRING, false, 0)),
                List.of()));
        for (int count = 0; count < 20; count++) {
            client.commit(
                    new Mutation.SetProperty(vertex, "body", List.of(PropertyValue.of(count + "x".repeat(100_000)))));
        }
        cluster.runForMillis(3000);
        assertThat(pull(createRequest(PullRequest.NO_TIMESTAMP, 0, 0))).isInstanceOf(PullResponse.Intents.class);

        cluster.nodes.forEach(node -> node.setDiskCapacityBytes(1 << 20));
        cluster.runForMillis(3000);

        assertThat(pull(createRequest(PullRequest.NO_TIMESTAMP, 0, 0))).isInstanceOf(PullResponse.Trimmed.class);
    }

    private List<IndexDefinition> addTextIndexes() {
        List<IndexDefinition> indexes = List.of(
                new IndexDefinition(2, "", "body", IndexType.TEXT, false, 0),
                SCHEMA.indexes().getFirst(),
                new IndexDefinition(1, StorageClient.LABEL, "body", IndexType.TEXT, false, 0));
        client.setSchema(new Schema(2, 3, indexes, List.of()));
        cluster.runForMillis(2_000);
        return indexes;
    }

    private void addVertices(int count) {
        client.commit(LongStream.range(0, count)
                .mapToObj(value -> createVertex(cluster.allocateVertexId(0), value))
                .toArray(Mutation[]::new));
    }

    private PullRequest createRequest(long readTimestamp, long appliedPosition, long durablePosition) {
        return createRequest(readTimestamp, appliedPosition, durablePosition, 1 << 20);
    }

    private PullRequest createRequest(
            long readTimestamp, long appliedPosition, long durablePosition, int maxByteCount) {
        return new PullRequest(
                ShardPlacement.getReplicaName(0, StorageCluster.INDEX_NODE_NAME),
                client.getEpoch(),
                readTimestamp,
                maxByteCount,
                0,
                List.of(new PullRequest.Partition(0, client.getEpoch(), appliedPosition, durablePosition)));
    }

    private PullResponse.Partition pull(PullRequest request) {
        PullResponse.Partition response = cluster.await(client.call(cluster.getLeader(0), IndexMethods.PULL, request))
                .partitions()
                .getFirst();
        return response instanceof PullResponse.InTerm inTerm ? inTerm.intents() : response;
    }

    private PullResponse.Intents pullIntents(long appliedPosition, long durablePosition) {
        return (PullResponse.Intents) pull(createRequest(PullRequest.NO_TIMESTAMP, appliedPosition, durablePosition));
    }

    /** Pulls at a new timestamp, after a read of an absent vertex has renewed the lease. */
    private PullResponse.Intents pullFresh() {
        long readTimestamp = client.getTimestamp();
        client.read(cluster.allocateVertexId(0), readTimestamp);
        return (PullResponse.Intents) pull(createRequest(readTimestamp, 0, 0));
    }
}
