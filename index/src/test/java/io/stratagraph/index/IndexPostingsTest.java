package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.protocol.index.FuzzyMatcher;
import io.stratagraph.protocol.index.FuzzyWord;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class IndexPostingsTest {
    private static final long LATEST = Long.MAX_VALUE;

    /** An index over its own store. */
    private static final class Fixture {
        final Simulation simulation = new Simulation(1);
        final NodeRuntime runtime = simulation.addNode("index1").start();
        final KeyValueStore store = runtime.openStore("index");
        final ControlledStore controlledStore = new ControlledStore(store);
        final StoreReadQueue storeReads = new StoreReadQueue(() -> 0, controlledStore);
        final IndexPostings index;

        Fixture(long maxRetiredBytes) {
            index = new IndexPostings(0, new Checkpoint.Index(0, true, 0), maxRetiredBytes);
        }

        byte[] apply(byte[] key, long vertexId, boolean live, long timestamp) {
            IntentRecord record = new IntentRecord(0, ElementId.of(vertexId), key, live, timestamp);
            index.apply(record);
            return Postings.encode(record);
        }

        WriteBatch finishWriteBack(Consumer<WriteBatch> changeWriter) {
            WriteBatch batch = new WriteBatch();
            changeWriter.accept(batch);
            store.write(batch);
            index.releaseFrozenChanges();
            return batch;
        }

        PackedChanges readStore() {
            ChangeBuffer postings = new ChangeBuffer();
            KeyRange keys = KeyRange.ofPrefix(index.getPrefix());
            try (KeyValueIterator iterator = store.scan(keys.from(), keys.to())) {
                while (iterator.next()) {
                    postings.put(StoreKeys.getPosting(index.getPrefix(), iterator.getKey()), PostingChange.LIVE);
                }
            }
            return postings.pack();
        }

        /** Writes {@code count} postings to the store. */
        void storePostings(int count) {
            for (int vertex = 0; vertex < count; vertex++) {
                apply(IndexKeys.encodeLong(vertex), vertex, true, 1);
            }
            finishWriteBack(index.freezeChanges());
        }

        /** Searches often enough to make the index resident, and lets {@code manager} finish reading it. */
        void searchAndUpdate(ResidencyManager manager) {
            for (int search = 0; search < 4; search++) {
                readAll(LATEST, KeyRanges.ofTag(IndexKeys.WORD), null, false, 1);
            }
            update(manager, Duration.ofSeconds(5));
        }

        void update(ResidencyManager manager, Duration duration) {
            runtime.getLoop().execute(() -> manager.update(List.of(index)));
            simulation.runFor(duration);
        }

        List<byte[]> readAll(long timestamp, KeyRanges ranges, FuzzyWord word, boolean descending, int pageSize) {
            List<byte[]> postings = new ArrayList<>();
            while (!ranges.isEmpty()) {
                SearchPage page = index.search(
                                storeReads,
                                new SearchRequest(0, 0, 0, timestamp, ranges, word, descending, pageSize),
                                new PendingPostings())
                        .join();
                postings.addAll(page.postings());
                ranges = page.cursor() == null ? KeyRanges.EMPTY : ranges.getRemainder(page.cursor(), descending);
            }
            return postings;
        }
    }

    @Property(seed = "1", tries = 100)
    void returnsLiveAndLaterRetiredPostingsAcrossLayers(@ForAll long seed) {
        Random random = new Random(seed);
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        Map<byte[], Long> retirementTimestamps = new TreeMap<>(Postings.ASCENDING);
        boolean[][] live = new boolean[12][4];
        Consumer<WriteBatch> frozen = fixture.index.freezeChanges();
        PackedChanges base = null;
        for (int timestamp = 1; timestamp <= 200; timestamp++) {
            int value = random.nextInt(live.length);
            int vertex = random.nextInt(live[0].length);
            live[value][vertex] = !live[value][vertex];
            byte[] posting = fixture.apply(IndexKeys.encodeLong(value), vertex, live[value][vertex], timestamp);
            retirementTimestamps.put(posting, live[value][vertex] ? LATEST : timestamp);
            if (random.nextInt(25) == 0) {
                fixture.finishWriteBack(frozen);
                if (!fixture.index.isResident() && random.nextBoolean() && fixture.index.tryStartResidency()) {
                    base = fixture.readStore();
                }
                frozen = fixture.index.freezeChanges();
            }
            if (fixture.index.isResident() && base != null && random.nextInt(10) == 0) {
                fixture.index.setResidentBase(ChangeBuffer.wrap(List.of(base)));
                base = null;
            } else if (random.nextInt(100) == 0) {
                fixture.index.stopResidency();
            }
            KeyRanges ranges = KeyRanges.unionOf(random.ints(3, 0, live.length)
                    .mapToObj(from -> new KeyRange(IndexKeys.encodeLong(from), IndexKeys.encodeLong(from + 2L)))
                    .toList());
            long snapshot = Math.max(0, timestamp - random.nextInt(10));
            boolean descending = random.nextBoolean();

            assertThat(fixture.readAll(snapshot, ranges, null, descending, 1 + random.nextInt(8)))
                    .containsExactlyElementsOf(retirementTimestamps.entrySet().stream()
                            .filter(entry -> entry.getValue() > snapshot && ranges.contains(entry.getKey()))
                            .map(Map.Entry::getKey)
                            .sorted(Postings.getOrder(descending))
                            .toList());
        }
    }

    /** Pages without a live posting end at a retired one, which is sometimes the one that the snapshot needs. */
    @Test
    void returnsALaterRetiredPostingAtWhichAPageEnds() {
        int postingCount = 30;
        KeyRanges ranges =
                KeyRanges.unionOf(List.of(new KeyRange(IndexKeys.encodeLong(0), IndexKeys.encodeLong(postingCount))));
        for (int expectedValue = 0; expectedValue < postingCount; expectedValue++) {
            Fixture fixture = new Fixture(Long.MAX_VALUE);
            List<byte[]> postings = new ArrayList<>();
            for (int value = 0; value < postingCount; value++) {
                postings.add(fixture.apply(IndexKeys.encodeLong(value), value, true, 1));
            }
            fixture.finishWriteBack(fixture.index.freezeChanges());
            for (int value = 0; value < postingCount; value++) {
                fixture.apply(IndexKeys.encodeLong(value), value, false, value == expectedValue ? 4 : 2);
            }

            for (boolean descending : List.of(false, true)) {
                assertThat(fixture.readAll(3, ranges, null, descending, 2))
                        .containsExactly(postings.get(expectedValue));
            }
        }
    }

    @Property(seed = "1", tries = 100)
    void skipsNoWordThatFuzzySearchMatches(@ForAll long seed) {
        Random random = new Random(seed);
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        List<byte[]> postings = IntStream.range(0, 300)
                .mapToObj(vertex ->
                        fixture.apply(IndexKeys.encodeString(IndexKeys.WORD, createWord(random)), vertex, true, 1))
                .sorted(Postings.ASCENDING)
                .toList();
        if (random.nextBoolean()) {
            fixture.finishWriteBack(fixture.index.freezeChanges());
        }
        FuzzyWord word = new FuzzyWord(createWord(random), 1 + random.nextInt(2));

        assertThat(fixture.readAll(LATEST, KeyRanges.ofTag(IndexKeys.WORD), word, false, 7))
                .containsExactlyElementsOf(postings.stream()
                        .filter(new FuzzyMatcher(word)::matches)
                        .toList());
    }

    @Property(seed = "1", tries = 200)
    void searchMissesNoPostingThatChangesWhileTheStoreIsRead(@ForAll long seed) {
        Random random = new Random(seed);
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        Map<Integer, byte[]> livePostings = new TreeMap<>();
        LongConsumer changePostings = timestamp -> random.ints(30, 0, 40).forEach(vertex -> {
            boolean isLive = !livePostings.containsKey(vertex);
            byte[] posting = fixture.apply(IndexKeys.encodeLong(vertex), vertex, isLive, timestamp);
            livePostings.compute(vertex, (_, _) -> isLive ? posting : null);
            if (random.nextInt(15) == 0) {
                fixture.finishWriteBack(fixture.index.freezeChanges());
            }
        });
        changePostings.accept(1);
        List<byte[]> expected = List.copyOf(livePostings.values());
        fixture.controlledStore.runAroundReads(() -> changePostings.accept(2));

        assertThat(fixture.readAll(1, KeyRanges.ALL_VALUES, null, random.nextBoolean(), 1 + random.nextInt(8)))
                .containsAll(expected)
                .doesNotHaveDuplicates();
    }

    @Test
    void refusesSearchesBeyondTheQueueAndServesTheOthers() {
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        fixture.storePostings(3);
        StoreReadQueue storeReads = new StoreReadQueue(() -> 0, fixture.store);
        SearchRequest request = new SearchRequest(0, 0, 0, LATEST, KeyRanges.ALL_VALUES, null, false, 10);

        List<CompletableFuture<SearchPage>> pages = IntStream.range(
                        0, StoreReadQueue.MAX_RUNNING_COUNT + StoreReadQueue.MAX_QUEUED_COUNT)
                .mapToObj(_ -> fixture.index.search(storeReads, request, new PendingPostings()))
                .toList();

        assertThatThrownBy(() -> fixture.index.search(storeReads, request, new PendingPostings()))
                .hasMessageContainingAll("RETRYABLE", "maxQueuedCount");
        assertThat(pages)
                .allSatisfy(page ->
                        assertThat(fixture.simulation.await(page).postings()).hasSize(3));
    }

    @Test
    void failsQueuedReadsThatWaitedTooLongAndStartsLaterOnes() {
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        AtomicLong clockNanos = new AtomicLong();
        StoreReadQueue storeReads = new StoreReadQueue(clockNanos::get, fixture.store);
        IntStream.range(0, StoreReadQueue.MAX_RUNNING_COUNT).forEach(_ -> storeReads.addRead(_ -> "running"));

        CompletableFuture<String> expired = storeReads.addRead(_ -> "expired");
        clockNanos.set(Duration.ofMillis(StoreReadQueue.MAX_WAIT_MILLIS + 1).toNanos());

        String result = fixture.simulation.await(storeReads.addRead(_ -> "recent"));

        assertThat(result).isEqualTo("recent");
        assertThatThrownBy(() -> expired.getNow("pending")).hasMessageContainingAll("RETRYABLE", "maxWaitMillis");
    }

    @Test
    void residentCopyFollowsGrowthAndDeletionOfWholeSegments() {
        Fixture fixture = new Fixture(0);
        fixture.searchAndUpdate(new ResidencyManager(fixture.runtime.getLoop(), fixture.store, 16 << 20));
        fixture.storePostings(200_000);
        long fullBytes = fixture.index.getResidentBytes();

        for (long vertex = 0; vertex < 150_000; vertex++) {
            fixture.apply(IndexKeys.encodeLong(vertex), vertex, false, 2);
        }
        fixture.finishWriteBack(fixture.index.freezeChanges());
        ShardStore.deleteShard(fixture.store, 0);

        assertThat(fixture.readAll(LATEST, KeyRanges.ALL_VALUES, null, true, 4096))
                .hasSize(50_000);
        assertThat(fixture.index.getResidentBytes()).isLessThan(fullBytes / 3);
    }

    @Test
    void writesOnlyLastValueOfHotVertex() {
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        fixture.apply(IndexKeys.encodeLong(0), 1, true, 1);
        for (long value = 1; value <= 1000; value++) {
            fixture.apply(IndexKeys.encodeLong(value - 1), 1, false, value);
            fixture.apply(IndexKeys.encodeLong(value), 1, true, value);
        }

        assertThat(fixture.index.getRecentChangeCount()).isEqualTo(1);
        assertThat(fixture.readAll(1000, KeyRanges.ALL_VALUES, null, false, 50)).hasSize(1);
    }

    @Test
    void raisesWatermarkWhenRetiredPostingsExceedTheirMemory() {
        Fixture fixture = new Fixture(4096);
        for (long timestamp = 1; timestamp <= 1000; timestamp++) {
            fixture.apply(IndexKeys.encodeLong(timestamp), 1, false, timestamp);
        }

        assertThat(fixture.index.getRetiredByteCount()).isLessThan(8192);
        assertThat(fixture.readAll(990, KeyRanges.ALL_VALUES, null, false, 50)).hasSize(10);
        assertThat(fixture.index.getCollectionWatermark()).isBetween(10L, 990L);
        assertThat(fixture.index.createCheckpoint().collectionWatermark()).isEqualTo(1000);
    }

    @Test
    void searchedIndexIsServedFromMemoryAndFollowsWriteBacks() {
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        fixture.storePostings(70_000);
        fixture.searchAndUpdate(new ResidencyManager(fixture.runtime.getLoop(), fixture.store, 16 << 20));

        // The first write-backs stay in the overlay, and a later one merges it into the base.
        for (int vertex = 0; vertex < 9_000; vertex++) {
            fixture.apply(IndexKeys.encodeLong(7L * vertex), 7L * vertex, false, 2);
            fixture.apply(IndexKeys.encodeLong(5L * vertex), -1, true, 2);
            if (vertex % 1_000 == 999) {
                fixture.finishWriteBack(fixture.index.freezeChanges());
            }
        }
        PackedChanges expected = fixture.readStore();
        ShardStore.deleteShard(fixture.store, 0);

        assertThat(fixture.readAll(LATEST, KeyRanges.ALL_VALUES, null, false, 4096)
                        .toArray())
                .hasSize(70_000)
                .isEqualTo(IntStream.range(0, expected.size())
                        .mapToObj(expected::copyPosting)
                        .toArray());
    }

    @Test
    void indexIsNotResidentBeyondTheBudgetOrWithoutSearches() {
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        ResidencyManager manager = new ResidencyManager(fixture.runtime.getLoop(), fixture.store, 10_000);
        fixture.storePostings(100);
        fixture.searchAndUpdate(manager);
        assertThat(fixture.index.getResidentBytes()).isGreaterThan(1_000);

        fixture.update(manager, Duration.ofMinutes(11));
        fixture.update(manager, Duration.ofSeconds(1));
        assertThat(fixture.index.isResident()).as("idle").isFalse();

        fixture.searchAndUpdate(manager);
        fixture.storePostings(1_000);
        fixture.update(manager, Duration.ofMinutes(11));
        assertThat(fixture.index.isResident()).as("grown beyond the budget").isFalse();

        fixture.searchAndUpdate(manager);
        assertThat(fixture.index.isResident()).as("read beyond the budget").isFalse();
    }

    @Test
    void residencyDoesNotStartDuringWriteBack() {
        Fixture fixture = new Fixture(Long.MAX_VALUE);
        fixture.apply(IndexKeys.encodeLong(1), 1, true, 1);
        fixture.index.freezeChanges();

        assertThat(fixture.index.tryStartResidency()).isFalse();
    }

    /** The alphabet has characters below, in and above the surrogates. */
    private static String createWord(Random random) {
        int[] alphabet = {'a', 'b', 'd', 0xE9, 0x10400, 0xFF41};
        int[] codePoints = random.ints(1 + random.nextInt(5), 0, alphabet.length)
                .map(letter -> alphabet[letter])
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }
}
