package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.read.ReadBatcher;
import io.stratagraph.transaction.read.ReadCounters;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Adds the entries that lanes have missed. No request waits for it.
 *
 * <ol>
 *   <li>An empty entry starts to collect the changes that the stream delivers from then on.
 *   <li>The fill waits until the leader has released all earlier locks, of which the entry knows nothing.
 *   <li>It reads the base at a new timestamp, which is therefore above the commits of those writes.
 * </ol>
 */
final class CacheFiller {
    /** Bounds the reads that a cold or thrashing cache adds to those of the requests. */
    private static final int MAX_OPEN_FILL_COUNT = 4_096;

    private static final int MAX_BATCH_SIZE = 256;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The fills of one read. A partition without a leader delays only its own. */
    private record BatchKey(int partition, Fill.@Nullable ListShape list) {}

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final StreamClient streams;
    private final CacheOptions options;
    private final CacheMetrics metrics;
    private final ReadBatcher batcher;
    private final ByteWriter keyBuffer = new ByteWriter();
    private List<Fill> waitingFills = new ArrayList<>();
    private int openFillCount;
    private long nextFillId;

    CacheFiller(
            NodeRuntime runtime,
            ClusterView view,
            ReadPolicy readPolicy,
            StreamClient streams,
            CacheOptions options,
            CacheMetrics metrics) {
        this.runtime = runtime;
        this.view = view;
        this.streams = streams;
        this.options = options;
        this.metrics = metrics;
        this.batcher = new ReadBatcher(runtime, view, readPolicy);
    }

    /** Adds the entries that {@code operation} needs at {@code vertex}, where its lookup had {@code outcome}. */
    void requestFill(ReadOperation operation, ElementId vertex, Outcome outcome) {
        Subscription subscription = streams.subscribe(vertex.getSlot());
        CacheUpdater updater = subscription == null ? null : subscription.findUpdater();
        if (subscription == null || updater == null || subscription.isFailing || openFillCount >= MAX_OPEN_FILL_COUNT) {
            return;
        }
        if (!(operation instanceof ReadOperation.Adjacency read)) {
            keyBuffer.truncate(0);
            ChangeEvents.writeRowKey(keyBuffer, vertex);
            beginFill(subscription, updater, vertex, null, false);
            return;
        }
        AdjacencyQuery query = read.query();
        boolean isLong = outcome == Outcome.TOO_SHORT || query.limit() > options.shortListLength();
        int maxLength = isLong ? options.longListLength() : options.shortListLength();
        for (String label : query.labels()) {
            keyBuffer.truncate(0);
            ChangeEvents.writeListKeyPrefix(keyBuffer, vertex, query.direction());
            keyBuffer.writeString(label);
            Fill.ListShape shape = new Fill.ListShape(query.direction(), label, maxLength);
            beginFill(subscription, updater, vertex, shape, outcome == Outcome.TOO_SHORT);
        }
    }

    /** Starts the reads that may start. Returns whether a fill still waits for the release of locks. */
    boolean tick() {
        List<Fill> startable = new ArrayList<>();
        List<Fill> remaining = new ArrayList<>();
        for (Fill fill : waitingFills) {
            if (!fill.updater().equals(fill.subscription().findUpdater())
                    || runtime.getLoop().getNanos() - fill.deadlineNanos() > 0) {
                cancelFill(fill);
            } else {
                (fill.subscription().hasReleasedLocks(fill.lockTimestamp()) ? startable : remaining).add(fill);
            }
        }
        waitingFills = remaining;
        if (!startable.isEmpty()) {
            view.getSnapshotTimestamp().whenComplete((timestamp, error) -> {
                if (error == null) {
                    startReads(startable, timestamp);
                } else {
                    startable.forEach(this::cancelFill);
                }
            });
        }
        return !remaining.isEmpty();
    }

    private void beginFill(
            Subscription subscription,
            CacheUpdater updater,
            ElementId vertex,
            Fill.@Nullable ListShape list,
            boolean replacesShortList) {
        byte[] key = keyBuffer.toByteArray();
        CacheEntry entry = updater.findEntry(key);
        if (entry != null
                && !(replacesShortList
                        && entry.state() == CacheEntry.State.READY
                        && CachedList.decode(entry.base()).isShort(options.longListLength()))) {
            return;
        }
        long deadlineNanos = runtime.getLoop().getNanos() + TIMEOUT_NANOS;
        Fill fill = new Fill(
                nextFillId++,
                key,
                vertex,
                list,
                subscription,
                updater,
                subscription.getNewestLockTimestamp(),
                deadlineNanos);
        updater.beginFill(key, fill.id());
        openFillCount++;
        waitingFills.add(fill);
    }

    private void startReads(List<Fill> fills, long timestamp) {
        Map<BatchKey, List<Fill>> batches = new LinkedHashMap<>();
        for (Fill fill : fills) {
            if (fill.updater().cache.epoch != view.getEpoch(timestamp)) {
                cancelFill(fill);
                continue;
            }
            BatchKey key = new BatchKey(fill.subscription().partition, fill.list());
            List<Fill> batch = batches.computeIfAbsent(key, _ -> new ArrayList<>());
            batch.add(fill);
            if (batch.size() == MAX_BATCH_SIZE) {
                batches.remove(key);
                readBatch(batch, timestamp);
            }
        }
        batches.values().forEach(batch -> readBatch(batch, timestamp));
    }

    private void readBatch(List<Fill> fills, long timestamp) {
        metrics.fills.increment(fills.size());
        RequestContext context = new RequestContext(
                runtime.getMemoryPool(), WorkClass.SHORT_READ, runtime.getLoop().getNanos() + TIMEOUT_NANOS);
        List<ElementId> ids = fills.stream().map(Fill::vertex).toList();
        Fill.ListShape list = fills.getFirst().list();
        Futures.callSafely(() -> {
                    FillReader reader =
                            new FillReader(new Snapshot(view, batcher, timestamp, context, new ReadCounters()));
                    return list == null ? reader.readRows(ids) : reader.readLists(ids, list);
                })
                .whenComplete((bases, error) -> {
                    context.close();
                    finishFills(fills, timestamp, error == null ? bases : List.of());
                });
    }

    private void finishFills(List<Fill> fills, long timestamp, List<Optional<Slice>> bases) {
        for (int index = 0; index < fills.size(); index++) {
            Fill fill = fills.get(index);
            if (index < bases.size()) {
                openFillCount--;
                fill.updater()
                        .finishFill(
                                fill.key(),
                                fill.id(),
                                timestamp,
                                bases.get(index).orElse(null));
            } else {
                cancelFill(fill);
            }
        }
    }

    private void cancelFill(Fill fill) {
        openFillCount--;
        fill.updater().cancelFill(fill.key(), fill.id());
    }
}
