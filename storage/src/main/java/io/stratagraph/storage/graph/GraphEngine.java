package io.stratagraph.storage.graph;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;

/**
 * Opens the {@link GraphStore}s of one node and owns what they share: the state store, the read cache and the memory
 * for history. Both memory budgets are on the Java heap, in a few large arrays. Used only on the node's loop.
 */
public final class GraphEngine {
    private static final long MIN_HISTORY_BYTES = 4L << 20;
    private static final long MAX_HISTORY_BYTES = 256L << 20;

    private final EventLoop loop;
    private final KeyValueStore stateStore;
    private final ReadCache cache;
    private final long historyBytes;
    /** Also read by the thread that collects metrics. */
    private final List<GraphStore> openStores = new CopyOnWriteArrayList<>();

    private final CacheWarmer.Budget warmingBudget;
    private int nextInstanceId;
    private long closedLookupCount;
    private long closedMissCount;

    /** A quarter of {@code cacheBytes}, from 4 to 256 MiB, is for history; the rest is for the read cache. */
    public GraphEngine(NodeRuntime runtime, KeyValueStore stateStore, long cacheBytes) {
        this.loop = runtime.getLoop();
        this.stateStore = stateStore;
        historyBytes = Math.clamp(cacheBytes / 4, MIN_HISTORY_BYTES, MAX_HISTORY_BYTES);
        cache = new ReadCache(loop, cacheBytes - Math.min(historyBytes, cacheBytes / 4));
        warmingBudget = new CacheWarmer.Budget(cache);
        registerMetrics(runtime.getMeterRegistry());
    }

    /** Returns the key prefix length for which the state store should keep Bloom filters: one prefix per group. */
    public static int getBloomPrefixLength(int graphPrefixLength) {
        return graphPrefixLength + KeyLayout.HEADER_LENGTH;
    }

    /** Opens the graph whose keys start with {@code graphPrefix}. No other key may have that prefix. */
    public GraphStore open(byte[] graphPrefix) {
        KeyLayout layout = new KeyLayout(graphPrefix);
        GraphStore store = new GraphStore(this, layout, new GroupCache(cache, layout, nextInstanceId++));
        openStores.add(store);
        return store;
    }

    /** Returns a sentence for the operator while edges are being moved to a new order, and otherwise none. */
    public List<String> describeMigration() {
        return openStores.stream()
                .filter(GraphStore::isMigratingEdgeOrder)
                .mapToInt(GraphStore::getEdgeOrderPercent)
                .min()
                .stream()
                .mapToObj(percent -> "Moving edges to a new order, %d%% done. Until it ends, ordered reads may be slow."
                        .formatted(percent))
                .toList();
    }

    void release(GraphStore store) {
        if (openStores.remove(store)) {
            closedLookupCount += store.getVersionedStore().getLookupCount();
            closedMissCount += store.getVersionedStore().getMissCount();
        }
    }

    EventLoop getLoop() {
        return loop;
    }

    KeyValueStore getStateStore() {
        return stateStore;
    }

    long getHistoryBytesPerStore() {
        return historyBytes / Math.max(1, openStores.size());
    }

    CacheWarmer.Budget getWarmingBudget() {
        return warmingBudget;
    }

    private void registerMetrics(MeterRegistry registry) {
        FunctionCounter.builder(
                        "stratagraph.graph.cache.lookups",
                        this,
                        engine -> engine.closedLookupCount + engine.sum(VersionedStore::getLookupCount))
                .description("Reads of a vertex row, a claim or one direction of a vertex's edges")
                .register(registry);
        FunctionCounter.builder(
                        "stratagraph.graph.cache.misses",
                        this,
                        engine -> engine.closedMissCount + engine.sum(VersionedStore::getMissCount))
                .description("Lookups that read the state store")
                .register(registry);
        Gauge.builder("stratagraph.graph.cache.bytes", cache, ReadCache::getUsedBytes)
                .description("Memory of the read cache")
                .register(registry);
        Gauge.builder("stratagraph.graph.history.bytes", this, engine -> engine.sum(VersionedStore::getHistoryBytes))
                .description("Memory of the superseded values that old snapshots need")
                .register(registry);
    }

    private long sum(ToLongFunction<VersionedStore> metric) {
        return openStores.stream()
                .map(GraphStore::getVersionedStore)
                .mapToLong(metric)
                .sum();
    }
}
