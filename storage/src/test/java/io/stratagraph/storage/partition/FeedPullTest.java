package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.feed.FeedMethods;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.partition.state.PartitionKeys;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed log and its pull, on simulated storage nodes. A test names each transaction by the values that it writes. */
class FeedPullTest {
    private static final int FEED_SECTION = 5;
    private static final int PAGE_BYTES = 1 << 20;
    private static final int SMALL_PAGE_BYTES = 1 << 10;
    private static final FeedConfig LONG_RETENTION = new FeedConfig(3600);
    private static final FeedConfig SHORT_RETENTION = new FeedConfig(5);

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final FeedMerger merger = new FeedMerger(client.view);
    private final ElementId vertex = client.addVertex(0, 0);
    private final ElementId neighbor = client.addVertex(0, 0);
    private final ElementId remote = client.addVertex(1, 0);

    @Test
    void storesNothingWhileItIsOff() {
        client.commit(setValue(vertex, 1));
        cluster.runForMillis(3_000);

        assertThat(listStoredValues()).isEmpty();
        assertThatThrownBy(this::getCurrentCursor).hasMessageContaining("The change feed is off");
    }

    @Test
    void mergesWholeTransactionsAndOmitsAbortedOnes() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        client.commit(setValue(vertex, 1), setValue(remote, 2));
        TransactionKey aborted = client.createKey();
        prepareAtFirstPartition(aborted, setValue(vertex, 3));
        client.resolve(0, aborted, ResolveRequest.ABORTED);
        client.commit(setValue(remote, 4));

        assertThat(readValues(start, PAGE_BYTES)).containsExactly(List.of(1L, 2L), List.of(4L));
    }

    @Test
    void stopsBelowAPendingWriteAndThenSortsItBeforeLaterCommits() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        TransactionKey key = client.createKey();
        long vote = prepareAtFirstPartition(key, setValue(neighbor, -1));
        commitValues(0, 300);
        FeedMerger.Page blocked = readPage(start, PAGE_BYTES);
        client.resolve(0, key, vote);

        assertThat(blocked.transactions()).isEmpty();
        assertThat(blocked.cursor().version().commitTimestamp()).isEqualTo(vote - 1);
        assertThat(readValues(blocked.cursor(), SMALL_PAGE_BYTES)).isEqualTo(listValues(-1, 300));
    }

    @Test
    void aLaterPrepareWithAnOldAttemptTimestampCommitsAboveThePull() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        TransactionKey key = client.createKey();
        FeedCursor cursor = readPage(start, PAGE_BYTES).cursor();

        assertThat(cursor.version().commitTimestamp()).isGreaterThan(key.attemptTimestamp());
        assertThat(prepareAtFirstPartition(key, setValue(vertex, 1)))
                .isGreaterThan(cursor.version().commitTimestamp());
    }

    @Test
    void seeksToACommitThatPrecedesALateOneInTheLog() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        List<TransactionKey> keys = new ArrayList<>();
        List<Long> votes = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            keys.add(client.createKey());
            votes.add(prepareAtFirstPartition(
                    keys.getLast(), StorageClient.createVertex(cluster.allocateVertexId(0), 0)));
        }
        FeedCursor afterVotes = new FeedCursor(start.epoch(), Version.getLastAt(client.getTimestamp()));
        commitValues(0, 5);
        for (int index = 0; index < keys.size(); index++) {
            client.resolve(0, keys.get(index), votes.get(index));
        }

        assertThat(readValues(afterVotes, PAGE_BYTES)).isEqualTo(listValues(0, 5));
    }

    @Test
    void resumesBetweenTransactionsWithOneCommitTimestamp() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        List<TransactionKey> keys = List.of(client.createKey(), client.createKey());
        long vote = Math.max(
                prepareAtFirstPartition(keys.get(0), setValue(vertex, 1)),
                prepareAtFirstPartition(keys.get(1), setValue(neighbor, 2)));
        keys.forEach(key -> client.resolve(0, key, vote));
        cluster.runForMillis(200);
        FeedMerger.Page page = readPage(start, PAGE_BYTES);
        FeedCursor cursor = FeedCursor.parse(
                page.getCursorAfter(page.transactions().getFirst()).toString());

        assertThat(readValues(cursor, PAGE_BYTES))
                .containsExactly(listWrittenValues(page.transactions().get(1)));
    }

    @Test
    void readsTheBacklogOfAnOutageOnceAndNotForEveryPage() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        TransactionKey key = client.createKey();
        long vote = prepareAtFirstPartition(key, setValue(neighbor, -1));
        for (int index = 0; index < 200; index++) {
            client.commit(createText("x".repeat(60_000)));
        }
        client.resolve(0, key, vote);
        cluster.runForMillis(3_000);
        long startEventCount = cluster.simulation.getEventCount();
        FeedCursor afterFirstPage = readPage(start, PAGE_BYTES).cursor();
        long firstPageEventCount = cluster.simulation.getEventCount() - startEventCount;
        FeedMerger.Page secondPage = readPage(afterFirstPage, PAGE_BYTES);

        assertThat(secondPage.transactions()).isNotEmpty();
        assertThat(cluster.simulation.getEventCount() - startEventCount - firstPageEventCount)
                .isLessThan(firstPageEventCount / 2);
    }

    @Test
    void aDeposedLeaderResolvesNothingAboveItsLease() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        SimulatedNode deposed = cluster.getLeader(0);
        StorageClient writer = cluster.addClient();
        // With a slow clock, it does not notice that it has lost its followers.
        deposed.adjustClock(Duration.ZERO, 0.001);
        cluster.simulation.getNetwork().partition(List.of(deposed), cluster.getOtherNodes(deposed));
        cluster.simulation.getNetwork().partition(List.of(deposed), List.of(writer.node));
        cluster.runForMillis(5_000);
        writer.commit(setValue(vertex, 1));
        FeedMethods.Read read = new FeedMethods.Read(0, start.epoch(), 1, writer.getTimestamp());
        assertThat(cluster.getGroup(deposed, 0).isLeaderReady()).isTrue();
        CompletableFuture<FeedMethods.PullResponse> response =
                client.call(deposed, FeedMethods.PULL, new FeedMethods.PullRequest(read, start, PAGE_BYTES));
        cluster.runForMillis(500);
        deposed.adjustClock(Duration.ZERO, 1);

        assertThat(cluster.await(response).redirect()).isNotNull();
    }

    @Test
    void aCursorSurvivesARebuiltLeaderAndAPowerCut() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        SimulatedNode wiped = cluster.getOtherNodes(cluster.getLeader(0)).getFirst();
        wiped.kill();
        commitValues(0, 900);
        cluster.rebuildAsLeader(0, wiped);
        commitValues(900, 910);

        assertThat(client.getEpoch()).isNotEqualTo(start.epoch());
        assertThat(readValues(start, 16 << 10)).isEqualTo(listValues(0, 910));
    }

    @Test
    void refusesACursorFromAfterTheCopyThatAllDisksWereRestoredFrom() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        cluster.runForMillis(2_000);
        List<SimulatedNode.DiskImage> images =
                cluster.nodes.stream().map(SimulatedNode::captureDisk).toList();
        cluster.runForMillis(2_000);
        commitValues(0, 3);
        FeedCursor lost = getCurrentCursor();
        for (int index = 0; index < images.size(); index++) {
            cluster.nodes.get(index).crash();
            cluster.nodes.get(index).restoreDisk(images.get(index));
        }
        cluster.nodes.forEach(cluster::start);
        cluster.waitUntilReady();
        cluster.runForMillis(10_000);
        commitValues(3, 4);

        assertThatThrownBy(() -> readPage(lost, PAGE_BYTES)).hasMessageContaining("is invalid");
        assertThat(readValues(start, PAGE_BYTES)).isEqualTo(listValues(3, 4));
    }

    @Test
    void refusesACursorOfAnotherCluster() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);

        assertThatThrownBy(() -> readPage(new FeedCursor(start.epoch() + 1, start.version()), PAGE_BYTES))
                .hasMessageContaining("is invalid");
        assertThatThrownBy(() -> readPage(new FeedCursor(start.epoch(), Version.getLastAt(Long.MAX_VALUE)), PAGE_BYTES))
                .hasMessageContaining("is invalid");
    }

    @Test
    void refusesACursorFromBeforeTheFeedWasOff() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        setFeed(null);
        cluster.runForMillis(1_000);
        commitValues(0, 1);
        FeedCursor restart = turnFeedOn(LONG_RETENTION);
        commitValues(1, 2);

        assertThatThrownBy(() -> readPage(start, PAGE_BYTES)).hasMessageContaining("expired");
        assertThat(readValues(restart, PAGE_BYTES)).isEqualTo(listValues(1, 2));
    }

    @Test
    void erasesAnIdleLogAfterItsRetentionAndAcrossLeaders() {
        FeedCursor start = turnFeedOn(SHORT_RETENTION);
        client.commit(createText("a secret"));
        cluster.runForMillis(3_000);
        FeedMerger.Page page = readPage(start, PAGE_BYTES);
        assertThat(listStoredValues())
                .filteredOn(value -> value.contains("a secret"))
                .hasSize(3);

        cluster.changeLeader(0);
        cluster.runForMillis(6_000);

        assertThat(listStoredValues()).noneMatch(value -> value.contains("a secret"));
        assertThatThrownBy(() -> readPage(start, PAGE_BYTES)).hasMessageContaining("expired");
        assertThat(readValues(page.getCursorAfter(page.transactions().getLast()), PAGE_BYTES))
                .isEmpty();
    }

    @Test
    void aPullThatMeetsATrimIsCompleteOrRefused() {
        FeedCursor start = turnFeedOn(SHORT_RETENTION);
        for (int index = 0; index < 20; index++) {
            client.commit(createText("x".repeat(40_000)));
        }
        List<CompletableFuture<FeedMerger.Page>> pages = new ArrayList<>();
        cluster.runForMillis(4_500);
        while (pages.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
            pages.add(client.submit(() -> merger.readPage(start, 3 * PAGE_BYTES, client.getDeadlineNanos())));
            cluster.runForMillis(2);
        }
        cluster.runForMillis(1_000);

        assertThat(pages.getFirst()).isCompleted();
        assertThat(pages).allSatisfy(page -> {
            if (page.isCompletedExceptionally()) {
                assertThat(page.exceptionNow()).hasMessageContaining("expired");
            } else {
                assertThat(page.resultNow().transactions()).hasSize(20);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {-25, 25})
    void keepsTheLogAcrossAWrongClockOfEachNodeAndAChangeOfLeaders(int errorHours) {
        FeedCursor start = turnFeedOn(new FeedConfig(640));
        int valueCount = 0;
        for (SimulatedNode node : cluster.nodes) {
            node.setWallClockError(Duration.ofHours(errorHours));
            commitValues(valueCount, ++valueCount);
            cluster.runForMillis(15_000);
            node.setWallClockError(Duration.ZERO);
        }
        for (SimulatedNode node : cluster.nodes) {
            node.setWallClockError(Duration.ofHours(errorHours));
            restartNode(node);
            cluster.runForMillis(15_000);
            node.setWallClockError(Duration.ZERO);
        }

        assertThat(readValues(start, PAGE_BYTES)).isEqualTo(listValues(0, valueCount));
    }

    @Test
    void trimsByAgeAfterAllClocksWereSetBack() {
        cluster.nodes.forEach(node -> node.setWallClockError(Duration.ofDays(365)));
        FeedCursor start = turnFeedOn(new FeedConfig(60));
        commitValues(0, 1);
        cluster.runForMillis(3_000);
        cluster.nodes.forEach(node -> node.setWallClockError(Duration.ZERO));
        cluster.nodes.forEach(this::restartNode);
        assertThat(readValues(start, PAGE_BYTES)).isEqualTo(listValues(0, 1));

        cluster.runForMillis(120_000);

        assertThatThrownBy(() -> readPage(start, PAGE_BYTES)).hasMessageContaining("expired");
    }

    private void restartNode(SimulatedNode node) {
        node.kill();
        cluster.start(node);
        cluster.runForMillis(5_000);
    }

    @Test
    void trimsTheOldestEntriesWhenTheDiskIsNearlyFull() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        cluster.nodes.forEach(node -> node.setDiskCapacityBytes(0));
        for (int index = 0; index < 8; index++) {
            client.commit(createText("x".repeat(400_000)));
            cluster.runForMillis(1_500);
        }
        cluster.runForMillis(3_000);

        assertThatThrownBy(() -> readPage(start, PAGE_BYTES)).hasMessageContaining("expired");
        assertThat(readValues(callMerger(FeedMerger::findEarliestCursor), PAGE_BYTES))
                .hasSize(2);
    }

    @Test
    void returnsATransactionAboveThePageSizeAloneAndWhole() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        String text = "0123456789".repeat(300_000);
        commitValues(0, 1);
        client.commit(createText(text), setValue(remote, 1));
        commitValues(2, 3);
        cluster.runForMillis(3_000);

        assertThat(listStoredValues()).allMatch(value -> value.length() < 200_000);
        assertThat(readValues(start, SMALL_PAGE_BYTES).equals(List.of(List.of(0L), List.of(text, 1L), List.of(2L))))
                .isTrue();
    }

    @Test
    void returnsAnElementNearTheMemoryLimitOfTheNodes() {
        FeedCursor start = turnFeedOn(LONG_RETENTION);
        List<PropertyValue> values = Collections.nCopies(110, PropertyValue.of("x".repeat(1 << 20)));
        Mutation creation = new Mutation.CreateVertex(
                new VertexRecord(cluster.allocateVertexId(0), "document", Map.of("parts", values)));
        client.commit(creation);
        cluster.runForMillis(3_000);
        FeedMerger.Page page = readPage(readPage(start, PAGE_BYTES).cursor(), PAGE_BYTES);

        assertThat(page.transactions()
                        .getFirst()
                        .records()
                        .getFirst()
                        .decodeShare()
                        .mutations()
                        .equals(List.of(creation)))
                .isTrue();
    }

    @Test
    void findsACursorBeforeAWallTime() {
        turnFeedOn(new FeedConfig(64));
        long startMillis = cluster.simulation.getEpochMillis();
        commitValues(0, 1);
        cluster.runForMillis(20_000);
        long epochMillis = cluster.simulation.getEpochMillis();
        commitValues(1, 2);
        cluster.runForMillis(20_000);

        assertThat(readValues(callMerger((_, deadline) -> merger.findCursorBefore(epochMillis, deadline)), PAGE_BYTES))
                .isEqualTo(listValues(1, 2));
        assertThatThrownBy(() -> callMerger((_, deadline) -> merger.findCursorBefore(startMillis - 1_000, deadline)))
                .hasMessageContaining("does not reach back");
    }

    private FeedCursor turnFeedOn(FeedConfig config) {
        setFeed(config);
        return getCurrentCursor();
    }

    private void setFeed(@Nullable FeedConfig config) {
        client.setSchema(
                new Schema(client.view.getMap().schema().version() + 1, 0, List.of(), List.of(), List.of(), config));
    }

    private FeedCursor getCurrentCursor() {
        return callMerger(FeedMerger::findCurrentCursor);
    }

    private <T> T callMerger(BiFunction<FeedMerger, Long, CompletableFuture<T>> call) {
        return cluster.await(client.submit(() -> call.apply(merger, client.getDeadlineNanos())));
    }

    private FeedMerger.Page readPage(FeedCursor cursor, int maxByteCount) {
        return callMerger((_, deadlineNanos) -> merger.readPage(cursor, maxByteCount, deadlineNanos));
    }

    /** Returns the values of each transaction after {@code start} that has been acknowledged or resolved. */
    private List<List<Object>> readValues(FeedCursor start, int maxByteCount) {
        List<List<Object>> values = new ArrayList<>();
        Version end = getCurrentCursor().version();
        for (FeedCursor cursor = start; cursor.version().compareTo(end) < 0; ) {
            FeedMerger.Page page = readPage(cursor, maxByteCount);
            page.transactions().forEach(transaction -> values.add(listWrittenValues(transaction)));
            cursor = page.cursor();
        }
        return values;
    }

    private static List<Object> listWrittenValues(FeedMerger.Transaction transaction) {
        return transaction.records().stream()
                .flatMap(record -> record.decodeShare().mutations().stream())
                .map(mutation ->
                        ((Mutation.SetProperty) mutation).values().getFirst().value())
                .toList();
    }

    private static List<List<Object>> listValues(long first, long end) {
        return LongStream.range(first, end).mapToObj(List::<Object>of).toList();
    }

    private void commitValues(long first, long end) {
        LongStream.range(first, end).forEach(value -> client.commit(setValue(vertex, value)));
    }

    private Mutation createText(String text) {
        return new Mutation.SetProperty(vertex, "text", List.of(PropertyValue.of(text)));
    }

    /** Returns the vote. */
    private long prepareAtFirstPartition(TransactionKey key, Mutation mutation) {
        return ((TransactionStatus.Prepared) client.prepare(key, new int[] {0, 1}, mutation)).minCommitTimestamp();
    }

    /** Returns the feed section of partition 0 on all nodes. */
    private List<String> listStoredValues() {
        byte[] partitionPrefix = new PartitionKeys(0).getPrefix();
        byte[] prefix = Arrays.copyOf(partitionPrefix, partitionPrefix.length + 1);
        prefix[partitionPrefix.length] = FEED_SECTION;
        List<String> values = new ArrayList<>();
        for (SimulatedNode node : cluster.nodes) {
            try (KeyValueIterator entries = cluster.getStore(node).scan(prefix, KeyPrefixes.getPrefixEnd(prefix))) {
                while (entries.next()) {
                    values.add(new String(entries.getValue(), StandardCharsets.ISO_8859_1));
                }
            }
        }
        return values;
    }
}
