package io.stratagraph.transaction.cache;

import io.micrometer.core.instrument.Gauge;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.cache.FrequencySketch;
import io.stratagraph.transaction.read.CachedReads;
import io.stratagraph.transaction.read.ReadBatcher;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * The cache of one front server. An entry serves the snapshot at {@code r} if its base is not above {@code r}, its partition has
 * <b>closed</b> {@code r}, and none of its pending changes can affect the result. It then returns what storage would.
 */
public final class FrontCache implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    final EventLoop loop;
    final CacheOptions options;
    final CacheMetrics metrics;
    final StreamClient streams;
    final CacheFiller filler;
    final FilterSelector filters;
    final FrequencySketch missCounts;
    private final FilterLoader filterLoader;
    private final ClusterView view;
    private final List<LaneReader> readers = new CopyOnWriteArrayList<>();
    private final Cancellable timer;
    private final Cancellable filterTimer;
    private final Cancellable costTimer;
    private long lastTickTimestamp;
    private boolean isFetchingTimestamp;

    private FrontCache(NodeRuntime runtime, NodeConfig config, ReadPolicy readPolicy, CacheOptions options) {
        this.loop = runtime.getLoop();
        this.view = new ClusterView(runtime, config);
        this.options = options;
        this.metrics = new CacheMetrics(runtime.getMeterRegistry());
        this.streams =
                new StreamClient(runtime, view, options, metrics, () -> readers.forEach(LaneReader::signalProgress));
        ReadBatcher batcher = new ReadBatcher(runtime, view, readPolicy);
        this.filler = new CacheFiller(runtime, view, batcher, streams, options, metrics);
        this.missCounts = MissQueue.createSketch(options);
        this.filters = new FilterSelector(options);
        this.filterLoader = new FilterLoader(runtime, view, batcher, streams, filters, options, metrics);
        this.filterTimer = loop.scheduleRepeating(FilterSelector.PERIOD_NANOS, filters::endPeriod);
        this.costTimer = loop.scheduleRepeating(
                ChangeCost.PERIOD_NANOS, () -> metrics.changes.increment(streams.changeCost.endPeriod()));
        this.timer = loop.scheduleRepeating(TICK_NANOS, this::tick);
        Gauge.builder("stratagraph.front.cache.bytes", streams, StreamClient::getUsedBytes)
                .description("Memory that the entries of the front cache use")
                .register(runtime.getMeterRegistry());
    }

    /** Creates an empty cache on the loop of {@code runtime}, which should run nothing else. Thread-safe. */
    public static CompletableFuture<FrontCache> open(
            NodeRuntime runtime, NodeConfig config, ReadPolicy readPolicy, CacheOptions options) {
        return Futures.callOnLoop(
                runtime.getLoop(),
                () -> CompletableFuture.completedFuture(new FrontCache(runtime, config, readPolicy, options)));
    }

    /** Returns the reader for the lane that has {@code laneView}, whose maps the cache then follows. Call it on {@code laneLoop}. */
    public CachedReads createReader(EventLoop laneLoop, ClusterView laneView) {
        laneView.addListener(this::followMap);
        if (laneView.isReady()) {
            followMap(laneView.getMap());
        }
        LaneReader reader = new LaneReader(this, laneLoop, laneView);
        readers.add(reader);
        return reader;
    }

    /** Stops following the streams. Thread-safe. */
    @Override
    public void close() {
        loop.execute(() -> {
            timer.cancel();
            filterTimer.cancel();
            costTimer.cancel();
            view.close();
        });
    }

    private void followMap(ClusterMap map) {
        loop.execute(() -> view.followMap(map));
    }

    /** Fills and merges wait for the streams to advance, which they do by themselves only while lanes read. */
    private void tick() {
        boolean hasUnmergedChanges = streams.tick();
        readers.forEach(reader -> reader.missQueue.takeMisses().forEach(filler::requestFill));
        boolean hasWaitingFills = filler.tick();
        filterLoader.tick();
        if ((hasUnmergedChanges || hasWaitingFills)
                && streams.getTimestamp() == lastTickTimestamp
                && !isFetchingTimestamp) {
            isFetchingTimestamp = true;
            view.getUnpublishedSnapshotTimestamp().whenComplete((timestamp, error) -> {
                isFetchingTimestamp = false;
                if (error == null) {
                    streams.requestSync(view.getEpoch(timestamp), timestamp, view.getStableTimestamp());
                }
            });
        }
        lastTickTimestamp = streams.getTimestamp();
    }
}
