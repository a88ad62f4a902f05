package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static io.stratagraph.verification.index.SplitCluster.OTHER;
import static io.stratagraph.verification.index.SplitCluster.SOURCE;
import static io.stratagraph.verification.index.SplitCluster.VERTEX_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.feed.TransactionChanges;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.IdempotencyKey;
import io.stratagraph.transaction.expiry.VertexDrop;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.verification.index.IndexCluster.HeldMessages;
import io.stratagraph.verification.index.SplitCluster.Step;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A split without faults, beside the other work of a cluster. */
class SplitTest {
    private static final String EMAIL = "email";
    private static final SchemaSpec SCHEMA =
            SplitCluster.createSchema(Front.createIndex(EMAIL, IndexType.STRING, true));
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final SplitCluster splits = new SplitCluster(SCHEMA);
    private final IndexCluster cluster = splits.cluster;
    private final Simulation simulation = splits.simulation;
    private final Front front = splits.front;
    private final long vertex = splits.findVertexId(SOURCE);

    @Test
    void keepsRowsEdgesClaimsAndPostingsWithoutARebuildOrARecovery() {
        front.write(transaction -> LongStream.range(0, VERTEX_COUNT).forEach(id -> {
            transaction.setProperty(ElementId.of(id), EMAIL, Front.toProperties("user" + id));
            transaction.addEdge(SplitCluster.createEdge(id, vertex, id));
        }));
        long epoch = front.view.getMap().recovery().epoch();

        assertThat(splits.splitPartition(SOURCE)).containsExactly(2, 3);
        assertThat(splits.splitPartition(2)).containsExactly(4, 5);

        assertThat(splits.fetchSlots().listServingPartitions()).containsExactly(OTHER, 4, 5, 3);
        assertThat(LongStream.range(0, VERTEX_COUNT))
                .allMatch(id -> front.find(id).equals(List.of(id)));
        assertThat(front.run(() -> LabelCounts.fetchTotals(front.view, getDeadlineNanos())))
                .isEqualTo(
                        new LabelCounts(Map.of(Front.LABEL, (long) VERTEX_COUNT), Map.of("paid", (long) VERTEX_COUNT)));
        assertThatThrownBy(() -> front.write(
                        transaction -> transaction.setProperty(ElementId.of(0), EMAIL, Front.toProperties("user1"))))
                .hasMessageContaining("CONSTRAINT_VIOLATION");
        splits.assertConsistent();
        assertThat(front.view.getMap().recovery().epoch()).isEqualTo(epoch);

        cluster.runForSeconds(80);

        assertThat(splits.fetchSlots().getEntries()).hasSize(4);
        splits.assertConsistent();
        assertThat(cluster.indexNodes).allMatch(node -> cluster.getCount(node, "rebuilds") == 0);
    }

    @Test
    void replaysACommitOfSeveralPagesOfTheFeedLog() {
        HeldMessages copy = splits.holdStep(Step.COPY);
        CompletableFuture<?> split = splits.startSplit(SOURCE);
        splits.waitForMessage(copy);
        String text = "x".repeat(400_000);
        List<ElementId> ids =
                splits.listVertexIds(SOURCE, 4).stream().map(ElementId::of).toList();
        front.write(transaction -> ids.forEach(id -> transaction.setProperty(id, "text", Front.toProperties(text))));
        copy.release();
        simulation.await(split);

        List<VertexRecord> vertices =
                front.read(transaction -> transaction.getReader().readVertices(ids, VertexQuery.WHOLE));
        assertThat(vertices)
                .hasSize(4)
                .allMatch(stored -> stored.getValues("text").equals(Front.toProperties(text)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void interactiveTransactionCommitsAcrossTheHandoverUnlessItConflicts(boolean hasConflict) {
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        HeldMessages switches = splits.holdStep(Step.SWITCH);
        splits.startSplit(SOURCE);
        splits.waitForMessage(replay);
        GraphTransaction transaction = front.beginTransaction();
        assertThat(front.run(() -> SplitCluster.readValue(transaction, vertex))).isEqualTo(vertex);
        transaction.setProperty(ElementId.of(vertex), KEY, Front.toProperties(-1L));
        transaction.addEdge(SplitCluster.createEdge(vertex, splits.findVertexId(OTHER), 1));
        if (hasConflict) {
            front.set(vertex, -2L);
        }
        replay.release();
        splits.waitForMessage(switches);

        CompletableFuture<Boolean> commit = Futures.callOnLoop(
                front.getLoop(), () -> front.transactions.commit(transaction).handle((_, error) -> error == null));
        simulation.runFor(Duration.ofMillis(200));
        switches.release();

        assertThat(simulation.await(commit)).isEqualTo(!hasConflict);
        assertThat(splits.readValue(vertex)).isEqualTo(hasConflict ? -2L : -1L);
    }

    @Test
    void earlierSnapshotReadsTheSourceAndCannotCommitOverAWriteBeforeTheCopy() {
        GraphTransaction transaction = front.beginTransaction();
        front.set(vertex, -1L);
        splits.splitPartition(SOURCE);
        transaction.setContext(front.transactions.createContext(getDeadlineNanos()));

        assertThat(front.run(() -> SplitCluster.readValue(transaction, vertex))).isEqualTo(vertex);
        transaction.setProperty(ElementId.of(vertex), KEY, Front.toProperties(-2L));
        assertThat(front.tryCommit(transaction)).isFalse();
    }

    /** The vertex has no row in the copy, so only the target's floor can tell that the snapshot had one. */
    @Test
    void targetRefusesASnapshotFromBeforeTheCopy() {
        Snapshot earlier = front.beginTransaction().getSnapshot();
        front.write(transaction -> transaction.dropVertex(ElementId.of(vertex)));
        splits.splitPartition(SOURCE);
        front.run(front.view::getTimestamp);

        assertThatThrownBy(() -> front.run(() -> earlier.openAt(
                                earlier.getTimestamp(), front.transactions.createContext(getDeadlineNanos()))
                        .readVertices(List.of(ElementId.of(vertex)), VertexQuery.WHOLE)))
                .hasMessageContaining("floorTimestamp");
    }

    @Test
    void pinOfABackupKeepsTheSource() {
        PinnedSnapshot snapshot = front.beginBackup().snapshot();
        splits.splitPartition(SOURCE);
        cluster.runForSeconds(120);

        assertThat(splits.fetchSlots().isDeleted(SOURCE)).isFalse();
        String holder = snapshot.getPreferredHolder(SOURCE);
        BackupMethods.Page page = front.run(() -> front.runtime
                .getRpc()
                .call(
                        front.view.findAddress(holder),
                        BackupMethods.READ_PAGE,
                        new BackupMethods.PageRequest(
                                snapshot.id(), SOURCE, holder, new BackupMethods.Vertices(List.of(), null), null),
                        TIMEOUT_NANOS));
        assertThat(page.recordCount())
                .isEqualTo(splits.listVertexIds(SOURCE, VERTEX_COUNT).size());

        front.getLoop().execute(() -> PinnedSnapshot.unpinAllPartitions(front.runtime, front.view, snapshot.id()));
        cluster.runForSeconds(5);
        assertThat(splits.fetchSlots().isDeleted(SOURCE)).isTrue();
    }

    @Test
    void dropOfAHubContinuesOnTheTarget() {
        for (long first = 0; first < 12_000; first += 1000) {
            long firstNumber = first;
            front.write(transaction -> LongStream.range(firstNumber, firstNumber + 1000)
                    .forEach(number ->
                            transaction.addEdge(SplitCluster.createEdge(vertex, number % VERTEX_COUNT, number))));
        }
        front.write(transaction -> transaction.markVertex(ElementId.of(vertex), false));
        VertexDrop drop = runDropStep(VertexDrop.startAt(ElementId.of(vertex)));
        assertThat(drop.cursor()).isNotNull();

        splits.splitPartition(SOURCE);
        assertThatThrownBy(() -> front.set(vertex, -1L)).hasMessageContaining("dropped");
        while (drop != null) {
            drop = runDropStep(drop);
        }

        assertThat(front.find(vertex)).isEmpty();
        assertThat(front.run(() -> LabelCounts.fetchTotals(front.view, getDeadlineNanos()))
                        .edgeCounts()
                        .getOrDefault("paid", 0L))
                .isZero();
        splits.assertConsistent();
    }

    /** The write finds the key absent in the source, and replaces the copied claim in the target. */
    @Test
    void idempotencyKeyThatExpiresDuringTheCopyStillAppliesAWriteOnce() {
        IdempotencyKey key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> new IdempotencyKey("key" + number, List.of("write")))
                .filter(candidate -> front.view
                                .getMap()
                                .getPartitionOfSlot(ClaimKey.forIdempotencyKey(candidate.name())
                                        .getSlot())
                        == SOURCE)
                .findFirst()
                .orElseThrow();
        CompletableFuture<Void> now = CompletableFuture.completedFuture(null);
        simulation.await(startWriteOnce(key, 1_000, now));
        front.run(() -> front.view.advancePast(
                front.view.getLatestTimestamp() + Timestamps.fromMillis(TimeUnit.DAYS.toMillis(2))));
        front.set(vertex, -1L);
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        CompletableFuture<?> split = splits.startSplit(SOURCE);
        cluster.runForSeconds(19);

        CompletableFuture<Void> switched = new CompletableFuture<>();
        CompletableFuture<?> write = startWriteOnce(key, 1_001, switched);
        simulation.runFor(Duration.ofMillis(100));
        replay.release();
        simulation.await(split);
        front.run(() -> front.view.getTimestamp().thenRun(() -> switched.complete(null)));
        simulation.await(write);
        cluster.runForSeconds(40);
        simulation.await(startWriteOnce(key, 1_002, now));

        assertThat(front.find(-7L)).hasSize(2);
    }

    @Test
    void schemaChangeCancelsTheCopyAndTheSplitWaitsForItsBuild() {
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        splits.waitForMessage(replay);
        SchemaSpec schema = SplitCluster.createSchema(Front.createIndex("note", IndexType.LONG, false));
        front.run(() -> new SchemaStore(front.view).apply(schema, ApplyOptions.ALLOW_DROP));
        replay.release();
        cluster.runForSeconds(3);
        assertThat(splits.messages.getLast())
                .isEqualTo("The split of partition 1 is postponed: an index or index shard is being built.");

        assertThat(front.applySchema(schema)).isEmpty();

        assertThat(simulation.await(split)).containsExactly(4, 5);
        assertThat(splits.messages)
                .anyMatch(message -> message.endsWith("The last attempt was cancelled: the schema has changed"));
        splits.assertConsistent();
    }

    @Test
    void rebuildOfAnIndexReplicaContinuesOnTheTargets() {
        SimulatedNode rebuilt = cluster.indexNodes.getFirst();
        HeldMessages scans = cluster.hold(
                IndexMethods.SCAN_POSTINGS, message -> message.getTarget().equals(rebuilt));
        rebuilt.crash();
        rebuilt.wipeDisk();
        cluster.startIndexNode(rebuilt);
        splits.waitForMessage(scans);

        splits.splitPartition(SOURCE);
        front.set(vertex, -1L);
        cluster.runForSeconds(2);
        scans.release();

        splits.assertConsistent();
    }

    @Test
    void feedCursorContinuesAcrossTheSplitUntilTheChangesOfTheSourceExpire() {
        front.applySchema(SCHEMA.withFeed(new FeedConfig(120)));
        FeedMerger feed = new FeedMerger(front.view);
        FeedCursor start = front.run(() -> feed.findCurrentCursor(getDeadlineNanos()));
        front.set(vertex, -1L);
        cluster.runForSeconds(1);
        FeedCursor beforeSplit = readPage(start).cursor();
        splits.splitPartition(SOURCE);
        cluster.runForSeconds(70);
        front.set(vertex, -2L);

        assertThat(readPage(start).transactions()).hasSize(2);
        assertThat(readPage(front.run(() -> feed.findEarliestCursor(getDeadlineNanos())))
                        .transactions())
                .hasSize(2);

        cluster.runForSeconds(60);
        assertThat(splits.fetchSlots().isDeleted(SOURCE)).isTrue();
        assertThat(readPage(beforeSplit).transactions().stream()
                        .flatMap(transaction ->
                                TransactionChanges.decodeRecords(transaction.records()).changes().stream()))
                .hasSize(1);
        assertThatThrownBy(() -> readPage(start)).hasMessageContaining("The cursor has expired");
    }

    @Test
    void statusShowsTheProgress() {
        splits.holdStep(Step.REPLAY);
        splits.startSplit(SOURCE);
        cluster.runForSeconds(3);

        StatusReport status = front.run(() -> ClusterOperations.getStatus(front.view));

        assertThat(status.attention())
                .singleElement()
                .asString()
                .endsWith("Partition 1 is being split into [2, 3]: replaying recent writes");
        assertThat(status.partitions()).extracting(StatusReport.Partition::id).containsExactly(OTHER, SOURCE);
        assertThat(status.nodes()).allMatch(node -> node.state().equals("ready"));
        assertThat(status.incomingPartitions())
                .extracting(
                        StatusReport.Partition::id, StatusReport.Partition::firstSlot, StatusReport.Partition::lastSlot)
                .containsExactly(tuple(2, 32_768, 49_151), tuple(3, 49_152, 65_535));
    }

    @Test
    void statusCountsOnlyServingPartitionsAndTheMetadataPartition() {
        splits.splitPartition(SOURCE);
        cluster.runForSeconds(3);

        StatusReport status = front.run(() -> ClusterOperations.getStatus(front.view));

        assertThat(status.retiredPartitions())
                .extracting(StatusReport.Partition::id)
                .containsExactly(SOURCE);
        assertThat(status.nodes().stream()
                        .mapToLong(StatusReport.Node::leaderCount)
                        .sum())
                .isEqualTo(4);
        assertThat(status.nodes())
                .filteredOn(node -> node.role().equals("storage"))
                .extracting(StatusReport.Node::replicaCount)
                .containsExactly(4, 4, 4);
    }

    @Test
    void twoSplitsRunAtOnceAndEachIsDecidedAlone() {
        HeldMessages switches = splits.holdStep(Step.SWITCH);
        CompletableFuture<List<Integer>> first = splits.startSplit(SOURCE);
        cluster.runForSeconds(3);
        CompletableFuture<List<Integer>> second = splits.startSplit(OTHER);
        splits.waitForMessage(switches);
        assertThat(splits.fetchSlots().listPartitions(SlotTable.State.INCOMING)).containsExactly(2, 3, 4, 5);

        switches.release();
        assertThat(simulation.await(first)).containsExactly(2, 3);
        assertThat(splits.fetchSlots().listServingPartitions()).containsExactly(OTHER, 2, 3);
        front.setAll(VERTEX_COUNT, -1L);

        assertThat(simulation.await(second)).containsExactly(4, 5);
        assertThat(front.find(-1L)).hasSize(VERTEX_COUNT);
        splits.assertConsistent();
    }

    @Test
    void retiredSourceKeepsItsFeedButNotItsGraphAlsoAfterARestart() {
        front.applySchema(SCHEMA.withFeed(new FeedConfig(3600)));
        FeedCursor start = front.run(() -> new FeedMerger(front.view).findCurrentCursor(getDeadlineNanos()));
        front.set(vertex, -1L);
        splits.splitPartition(SOURCE);
        cluster.runForSeconds(30);
        assertThat(listGraphBytes(SOURCE)).allMatch(byteCount -> byteCount > 0);

        cluster.runForSeconds(40);
        assertThat(listGraphBytes(SOURCE)).containsExactly(0L, 0L, 0L);
        cluster.storageNodes.forEach(SimulatedNode::crash);
        cluster.storageNodes.forEach(cluster::startStorageNode);
        cluster.runForSeconds(10);
        front.applySchema(SplitCluster.createSchema().withFeed(new FeedConfig(3600)));
        cluster.runForSeconds(10);

        assertThat(listGraphBytes(SOURCE)).containsExactly(0L, 0L, 0L);
        assertThat(readPage(start).transactions()).isNotEmpty();
        assertThat(splits.readValue(vertex)).isEqualTo(-1L);
        splits.assertConsistent();
    }

    private List<Long> listGraphBytes(int partition) {
        return front.view.getMap().listReplicas(partition).stream()
                .map(name -> front.run(() -> front.runtime
                                .getRpc()
                                .call(front.view.findAddress(name), SplitMethods.GET_USAGE, partition, TIMEOUT_NANOS))
                        .graphBytes())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({
        "7, 40000, partition=7 does not serve",
        "-1, 40000, partition=-1 does not serve",
        "1, 32768, has slots=32768..65535",
        "1, 65536, has slots=32768..65535",
        "1, -1, at slot=-1"
    })
    void refusesAnUnknownPartitionOrSlot(int partition, int slot, String message) {
        assertThatThrownBy(() -> requestSplit(front, partition, slot))
                .hasMessageContaining("INVALID_REQUEST")
                .hasMessageContaining(message);
    }

    @Test
    void splitsAtTheRequestedSlot() {
        requestSplit(front, SOURCE, 65_535);
        cluster.runForSeconds(8);

        assertThat(splits.fetchSlots().getRange(3)).isEqualTo(new SlotRange(65_535, 65_536));
        assertThat(requestSplit(front, SOURCE, 65_535).done()).isTrue();
    }

    @Test
    void refusesASplitBeforeTheUpgradeIsFinalized() {
        Front previous = IndexCluster.startPreviousRelease().addFront(false);

        assertThatThrownBy(() -> requestSplit(previous, 0, 100)).hasMessageContaining("cluster upgrade finalize");
    }

    private static SplitMethods.SplitProgress requestSplit(Front server, int partition, int slot) {
        return server.run(() -> ClusterOperations.splitPartition(
                server.view, new SplitMethods.SplitRequest(partition, List.of(slot)), () -> {}));
    }

    private FeedMerger.Page readPage(FeedCursor cursor) {
        return front.run(() -> new FeedMerger(front.view).readPage(cursor, 1 << 20, getDeadlineNanos()));
    }

    private VertexDrop runDropStep(VertexDrop drop) {
        return front.run(() -> drop.runStep(front.transactions, "")).next();
    }

    /** Adds the vertex {@code id} with the value -7, once {@code start} has completed. */
    private CompletableFuture<Long> startWriteOnce(IdempotencyKey key, long id, CompletableFuture<Void> start) {
        return Futures.callOnLoop(
                front.getLoop(),
                () -> front.transactions.runWriteOnce(
                        getDeadlineNanos(),
                        key,
                        Codecs.forType(Long.class),
                        transaction -> start.thenApply(_ -> {
                            transaction.addVertex(
                                    new VertexRecord(
                                            ElementId.of(id), Front.LABEL, Map.of(KEY, Front.toProperties(-7L))),
                                    false);
                            return id;
                        })));
    }

    private long getDeadlineNanos() {
        return front.getLoop().getNanos() + TIMEOUT_NANOS;
    }
}
