package io.stratagraph.storage.graph;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.cache.CacheTable;
import io.stratagraph.runtime.cache.ReadCache;
import io.stratagraph.runtime.work.SharedMemory;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Opens the {@link GraphStore}s of one loop and owns what they share: the queue of disk reads, the read cache and the memory
 * for history. Both memory budgets are on the Java heap, in a few large arrays. Used only on that loop.
 */
public final class GraphEngine {
    private static final long MIN_HISTORY_BYTES = 4L << 20;
    private static final long MAX_HISTORY_BYTES = 256L << 20;
    private static final int CACHE_BYTES_PER_FILTER_BYTE = 64;

    private final EventLoop loop;
    private final KeyValueStore stateStore;
    private final DiskReadQueue diskReads;
    private final ReadCache cache;
    private final long historyBytes;
    private final SharedMemory keyFilterMemory;
    /** Also read by the thread that collects metrics. */
    private final List<GraphStore> openStores = new CopyOnWriteArrayList<>();

    private final WarmingBudget warmingBudget;
    private int nextInstanceId;
    private long closedLookupCount;
    private long closedMissCount;
    private long closedBlockingReadCount;

    /** A quarter of {@code cacheBytes}, from 4 to 256 MiB, is for history, and a 64th for {@link KeyFilters}; the rest is for the read cache. */
    public GraphEngine(NodeRuntime runtime, KeyValueStore stateStore, long cacheBytes) {
        this.loop = runtime.getLoop();
        this.stateStore = stateStore;
        diskReads =
                new DiskReadQueue(loop, stateStore, runtime.getLoopRuntimes().size());
        historyBytes = Math.clamp(cacheBytes / 4, MIN_HISTORY_BYTES, MAX_HISTORY_BYTES);
        keyFilterMemory = new SharedMemory(cacheBytes / CACHE_BYTES_PER_FILTER_BYTE);
        cache = new ReadCache(
                loop, cacheBytes - Math.min(historyBytes, cacheBytes / 4) - keyFilterMemory.getTotalBytes());
        warmingBudget = new WarmingBudget(cache.getMainTable());
        registerMetrics(runtime.getMeterRegistry(), Tags.of("loop", String.valueOf(runtime.getLoopIndex())));
    }

    /** Returns the key prefix length for which the state store should keep Bloom filters: one prefix per unit. */
    public static int getBloomPrefixLength(int graphPrefixLength) {
        return graphPrefixLength + KeyLayout.HEADER_LENGTH;
    }

    /** Opens the graph whose keys start with {@code graphPrefix}. No other key may have that prefix. */
    public GraphStore open(byte[] graphPrefix) {
        KeyLayout layout = new KeyLayout(graphPrefix);
        GraphStore store = new GraphStore(this, layout, new UnitCache(cache, layout, nextInstanceId++));
        openStores.add(store);
        return store;
    }

    /** Runs a short {@code read} of the state store off the loop, on the bounded threads that load cache misses. */
    public <T> CompletableFuture<T> readStateStore(Callable<T> read) {
        return diskReads.addScan(WorkClass.SHORT_READ, null, read);
    }

    /** Returns a sentence for the operator about each migration of stored data that is running. */
    public List<String> describeMigration() {
        List<String> sentences = new ArrayList<>();
        int orderPercent = getLowestPercent(GraphStore::getEdgeOrderPercent);
        if (orderPercent < 100) {
            sentences.add("Moving edges to a new order, %d%% done. Until it ends, ordered reads may be slow."
                    .formatted(orderPercent));
        }
        int countedPercent = getLowestPercent(GraphStore::getCountedPercent);
        if (countedPercent < 100) {
            sentences.add("Adding label keys and counts, %d%% done. Until it ends, a scan of a label may be slow."
                    .formatted(countedPercent));
        }
        return sentences;
    }

    private int getLowestPercent(ToIntFunction<GraphStore> progress) {
        return openStores.stream().mapToInt(progress).min().orElse(100);
    }

    void release(GraphStore store) {
        if (openStores.remove(store)) {
            closedLookupCount += store.getVersionedStore().getLookupCount();
            closedMissCount += store.getVersionedStore().getMissCount();
            closedBlockingReadCount += store.getVersionedStore().getBlockingReadCount();
        }
    }

    EventLoop getLoop() {
        return loop;
    }

    KeyValueStore getStateStore() {
        return stateStore;
    }

    DiskReadQueue getDiskReads() {
        return diskReads;
    }

    long getHistoryBytesPerStore() {
        return historyBytes / Math.max(1, openStores.size());
    }

    SharedMemory getKeyFilterMemory() {
        return keyFilterMemory;
    }

    WarmingBudget getWarmingBudget() {
        return warmingBudget;
    }

    private void registerMetrics(MeterRegistry registry, Tags tags) {
        FunctionCounter.builder(
                        "stratagraph.graph.cache.lookups",
                        this,
                        engine -> engine.closedLookupCount + engine.sum(VersionedStore::getLookupCount))
                .description("Reads of a vertex row, a claim, one direction of a vertex's edges or one edge list")
                .tags(tags)
                .register(registry);
        FunctionCounter.builder(
                        "stratagraph.graph.cache.misses",
                        this,
                        engine -> engine.closedMissCount + engine.sum(VersionedStore::getMissCount))
                .description("Loads from the state store; concurrent lookups of one key share a load")
                .tags(tags)
                .register(registry);
        FunctionCounter.builder(
                        "stratagraph.graph.blocking.reads",
                        this,
                        engine -> engine.closedBlockingReadCount + engine.sum(VersionedStore::getBlockingReadCount))
                .description(
                        "State store reads on the event loop, because a key was evicted just before a commit needed it")
                .tags(tags)
                .register(registry);
        Gauge.builder("stratagraph.graph.queued.reads", diskReads, DiskReadQueue::getQueuedCount)
                .description("Loads and scans that wait for a thread to read the state store")
                .tags(tags)
                .register(registry);
        Gauge.builder("stratagraph.graph.cache.bytes", cache.getMainTable(), CacheTable::getUsedBytes)
                .description("Used bytes of the read cache")
                .tags(tags)
                .register(registry);
        Gauge.builder("stratagraph.graph.history.bytes", this, engine -> engine.sum(VersionedStore::getHistoryBytes))
                .description("Bytes of recent changes that are kept for snapshots and write-back")
                .tags(tags)
                .register(registry);
    }

    private long sum(ToLongFunction<VersionedStore> metric) {
        return openStores.stream()
                .map(GraphStore::getVersionedStore)
                .mapToLong(metric)
                .sum();
    }
}
