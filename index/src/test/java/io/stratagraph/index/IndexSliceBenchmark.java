package io.stratagraph.index;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.runtime.process.ProcessRuntime;
import io.stratagraph.runtime.process.RuntimeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Runs the share of one of 20 index nodes of 2 billion vertices and 590,000 operations/s, without the network. Arguments: a
 * directory, which is filled on the first run; the seconds to run; {@code zipf} or {@code uniform}; and the share of the heap for
 * resident copies. The indexes that the workload neither searches nor changes often are left out.
 */
final class IndexSliceBenchmark {
    private static final int BATCH_POSTING_COUNT = 50_000;
    private static final int REPORT_SECONDS = 10;

    /** Posting {@code n} of an index has the {@code n}th lowest value. The rates are per millisecond. */
    private enum SliceIndex {
        PHONE(70_000_000, 4, 1, 1),
        IP_NUMBER(50_000_000, 6, 6, 4),
        FLAGGED_AT(50_000_000, 2, 50, 2),
        LAST_PAYMENT_AT(70_000_000, 0, 0, 8);

        final int postingCount;
        final int searchRate;
        final int resultCount;
        final int updateRate;

        SliceIndex(int postingCount, int searchRate, int resultCount, int updateRate) {
            this.postingCount = postingCount;
            this.searchRate = searchRate;
            this.resultCount = resultCount;
            this.updateRate = updateRate;
        }

        byte[] encodeKey(long number) {
            return this == PHONE
                    ? IndexType.STRING.encodeKey("+1" + (2_000_000_000L + 5 * number))
                    : IndexKeys.encodeLong(86 * number);
        }

        IntentRecord createRecord(long number, long generation, boolean live, long timestamp) {
            ElementId vertex = ElementId.of((number * 1_234_567_891L + generation) % 2_000_000_000L);
            return new IntentRecord(ordinal(), vertex, encodeKey(number), live, timestamp);
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final ShardStore shard;
    private final StoreReadQueue storeReads;
    private final boolean isUniform;
    private final List<Long> latencyNanos = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    /** Timestamps must exceed the watermark that an earlier run has stored. */
    private final long startMillis = System.currentTimeMillis();

    private long sentMillis;
    private long refusedCount;
    private long incompleteCount;

    private IndexSliceBenchmark(ShardStore shard, boolean isUniform) {
        this.shard = shard;
        this.storeReads = new StoreReadQueue(System::nanoTime, shard.getKeyValueStore());
        this.isUniform = isUniform;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        long heapBytes = Runtime.getRuntime().maxMemory();
        try (ProcessRuntime process = new ProcessRuntime(new RuntimeOptions(new byte[32], null, heapBytes * 2 / 5))) {
            NettyRuntime runtime = process.createRuntime("index", Path.of(arguments[0]));
            KeyValueStore store = runtime.openStore("index");
            if (store.get(StoreKeys.getCheckpointKey(0)) == null) {
                fillStore(store);
            }
            ShardStore shard = new ShardStore(runtime, store, 0, heapBytes / 2, Map::of);
            ResidencyManager residency = new ResidencyManager(
                    runtime.getLoop(), store, (long) (heapBytes * Double.parseDouble(arguments[3])));
            new IndexSliceBenchmark(shard, arguments[2].equals("uniform"))
                    .runTraffic(runtime, residency, Integer.parseInt(arguments[1]));
        }
    }

    private static void fillStore(KeyValueStore store) {
        List<Checkpoint.Index> indexes = new ArrayList<>();
        for (SliceIndex index : SliceIndex.values()) {
            byte[] prefix = StoreKeys.getIndexPrefix(0, index.ordinal());
            for (int first = 0; first < index.postingCount; first += BATCH_POSTING_COUNT) {
                WriteBatch batch = new WriteBatch();
                for (int number = first; number < first + BATCH_POSTING_COUNT; number++) {
                    byte[] posting = Postings.encode(index.createRecord(number, 0, true, 0));
                    batch.put(StoreKeys.getPostingKey(prefix, posting), new byte[0]);
                }
                store.write(batch);
            }
            indexes.add(new Checkpoint.Index(index.ordinal(), true, 0));
        }
        store.write(new WriteBatch()
                .put(StoreKeys.getCheckpointKey(0), Checkpoint.CODEC.toBytes(new Checkpoint(Map.of(), indexes))));
        store.flush().join();
    }

    private void runTraffic(NettyRuntime runtime, ResidencyManager residency, int seconds)
            throws IOException, InterruptedException {
        runtime.callAndWait(() -> List.<Cancellable>of(
                runtime.getLoop().scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(1), this::sendDueWork),
                runtime.getLoop().scheduleRepeating(TimeUnit.SECONDS.toNanos(2), shard::writeBack),
                runtime.getLoop()
                        .scheduleRepeating(
                                ResidencyManager.UPDATE_INTERVAL_NANOS,
                                () -> residency.update(List.copyOf(shard.getIndexes())))));
        for (int second = REPORT_SECONDS; second <= seconds; second += REPORT_SECONDS) {
            Duration startCpuTime = getCpuTime();
            long startReadBytes = getDiskReadBytes();
            Thread.sleep(Duration.ofSeconds(REPORT_SECONDS));
            System.out.printf(
                    "second=%d cores=%.2f disk_read_mb_per_second=%.0f resident_mb=%d %s%n",
                    second,
                    getCpuTime().minus(startCpuTime).toMillis() / 1e3 / REPORT_SECONDS,
                    (getDiskReadBytes() - startReadBytes) / 1e6 / REPORT_SECONDS,
                    runtime.callAndWait(residency::getResidentBytes) / 1_000_000,
                    runtime.callAndWait(this::takeSearchSummary));
        }
    }

    /** An update adds one posting and retires another, neither of which is one of the initial postings. */
    private void sendDueWork() {
        for (; sentMillis < TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos); sentMillis++) {
            long timestamp = Timestamps.fromMillis(startMillis + sentMillis);
            for (SliceIndex index : SliceIndex.values()) {
                IndexPostings postings = shard.findIndex(index.ordinal());
                for (int update = 0; update < index.updateRate; update++) {
                    postings.apply(index.createRecord(random.nextInt(index.postingCount), 1, false, timestamp));
                    postings.apply(index.createRecord(random.nextInt(index.postingCount), 2, true, timestamp));
                }
                for (int search = 0; search < index.searchRate; search++) {
                    sendSearch(index, postings, timestamp, startNanos + TimeUnit.MILLISECONDS.toNanos(sentMillis + 1));
                }
            }
        }
    }

    private void sendSearch(SliceIndex index, IndexPostings postings, long timestamp, long sendNanos) {
        int size = index.postingCount - index.resultCount;
        // The tenth power inverts the integral of Zipf 0.9, and the prime scatters the ranks.
        long first = isUniform
                ? random.nextLong(size)
                : Math.round(Math.pow(random.nextDouble(1, Math.pow(size, 0.1)), 10)) * 982_451_653L % size;
        KeyRanges ranges =
                KeyRanges.of(new KeyRange(index.encodeKey(first), index.encodeKey(first + index.resultCount)));
        SearchRequest request = new SearchRequest(0, index.ordinal(), 0, timestamp, ranges, null, false, 50);
        try {
            postings.search(storeReads, request, new PendingPostings())
                    .thenAccept(page -> {
                        latencyNanos.add(System.nanoTime() - sendNanos);
                        incompleteCount += page.postings().size() < index.resultCount ? 1 : 0;
                    })
                    .whenComplete((_, refusal) -> refusedCount += refusal == null ? 0 : 1);
        } catch (StratagraphException refusal) {
            refusedCount++;
        }
    }

    private String takeSearchSummary() {
        long[] sorted =
                latencyNanos.stream().mapToLong(Long::longValue).sorted().toArray();
        latencyNanos.clear();
        return "searches_per_second=%d p50_ms=%.1f p99_ms=%.1f refused=%d incomplete=%d"
                .formatted(
                        sorted.length / REPORT_SECONDS,
                        sorted[sorted.length / 2] / 1e6,
                        sorted[sorted.length * 99 / 100] / 1e6,
                        refusedCount,
                        incompleteCount);
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static long getDiskReadBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("read_bytes: "))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }
}
