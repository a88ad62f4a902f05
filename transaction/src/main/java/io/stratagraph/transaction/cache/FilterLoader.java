package io.stratagraph.transaction.cache;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.read.ReadBatcher;
import io.stratagraph.transaction.read.ReadCounters;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each partition the {@link MatchSet}s of the selected filters. As with a fill, a set first collects changes, and waits
 * until the earlier locks are released. A scan then reads the partition in the background, each page at a new timestamp.
 */
final class FilterLoader {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A filter is rejected once more than this fraction of at least {@link #MIN_JUDGED_COUNT} vertices have passed it. */
    private static final int RARITY_DIVISOR = 8;

    private static final int MIN_JUDGED_COUNT = 1_024;

    private static final class PartitionScan {
        final FilterSelector.Demand demand;
        final MatchSet set;
        final Subscription subscription;
        final CacheUpdater updater;
        final Registration registration;
        byte @Nullable [] cursor;
        boolean isReading;
        long examinedCount;
        long matchCount;

        PartitionScan(FilterSelector.Demand demand, Subscription subscription, CacheUpdater updater) {
            this.demand = demand;
            this.set = updater.filters.addSet(demand.filter);
            this.subscription = subscription;
            this.updater = updater;
            this.registration = new Registration(subscription, updater);
        }
    }

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final ReadBatcher batcher;
    private final StreamClient streams;
    private final FilterSelector selector;
    private final CacheOptions options;
    private final CacheMetrics metrics;

    /** The first ones get the credit, so that they are useful before the others finish. */
    private final List<PartitionScan> scans = new ArrayList<>();

    FilterLoader(
            NodeRuntime runtime,
            ClusterView view,
            ReadBatcher batcher,
            StreamClient streams,
            FilterSelector selector,
            CacheOptions options,
            CacheMetrics metrics) {
        this.runtime = runtime;
        this.view = view;
        this.batcher = batcher;
        this.streams = streams;
        this.selector = selector;
        this.options = options;
        this.metrics = metrics;
    }

    /** Adds and removes sets, and starts the reads that may start. */
    void tick() {
        if (selector.hasFilter()) {
            streams.subscribeAll();
        } else if (options.scope() == CacheOptions.Scope.FILTERS) {
            streams.unsubscribeAll();
        }
        for (Subscription subscription : streams.getSubscriptions()) {
            CacheUpdater updater = subscription.findUpdater();
            if (updater != null) {
                updateSets(subscription, updater);
            }
        }
        scans.removeIf(scan -> scan.set.isScanned()
                || !scan.registration.isValid()
                || !scan.set.equals(scan.updater.cache.findMatchSet(scan.set.filter)));
        for (PartitionScan scan : List.copyOf(scans)) {
            if (!scan.isReading
                    && scan.registration.isComplete()
                    && scan.demand.scanCredit > 0
                    && !scan.subscription.isFailing) {
                scan.demand.scanCredit--;
                scan.isReading = true;
                view.getUnpublishedSnapshotTimestamp()
                        .thenCompose(timestamp -> readPage(scan, timestamp))
                        .whenComplete((_, _) -> scan.isReading = false);
            }
        }
    }

    private void updateSets(Subscription subscription, CacheUpdater updater) {
        updater.filters.retainSets(selector::isSelected);
        for (FilterSelector.Demand demand : selector.listSelected()) {
            if (updater.cache.findMatchSet(demand.filter) == null) {
                scans.add(new PartitionScan(demand, subscription, updater));
            }
        }
    }

    /** After a failure, a later tick reads the same page again. */
    private CompletableFuture<Void> readPage(PartitionScan scan, long timestamp) {
        SlotTable slots = view.getMap().slots();
        int partition = scan.subscription.partition;
        if (scan.updater.cache.epoch != view.getEpoch(timestamp)
                || !slots.isServing(partition)
                || !slots.getRange(partition).equals(scan.subscription.slots)) {
            return CompletableFuture.completedFuture(null);
        }
        RequestContext context = new RequestContext(
                runtime.getMemoryPool(), WorkClass.BACKGROUND, runtime.getLoop().getNanos() + TIMEOUT_NANOS);
        VertexQuery query = new VertexQuery(List.of(), List.of(scan.set.filter.test), true, List.of());
        return new Snapshot(view, batcher, timestamp, context, new ReadCounters())
                .readPartition(
                        slots.getServingIndex(scan.subscription.slots.start()),
                        new ReadOperation.VertexScan(query, options.testsPerSample(), scan.cursor))
                .whenComplete((_, _) -> context.close())
                .thenAccept(page -> acceptPage(scan, timestamp, (ReadResult.VertexScan) page));
    }

    private void acceptPage(PartitionScan scan, long timestamp, ReadResult.VertexScan page) {
        metrics.scannedVertices.increment(page.examinedCount());
        page.vertices().forEach(vertex -> scan.set.addVertex(vertex.id().getHash()));
        scan.cursor = page.cursor();
        scan.examinedCount += page.examinedCount();
        scan.matchCount += page.vertices().size();
        if ((scan.examinedCount >= MIN_JUDGED_COUNT && scan.matchCount > scan.examinedCount / RARITY_DIVISOR)
                || scan.updater.filters.isOverloaded(scan.set)) {
            selector.rejectFilter(scan.demand);
        } else if (page.cursor() == null) {
            scan.set.finishScan(timestamp);
        }
    }
}
