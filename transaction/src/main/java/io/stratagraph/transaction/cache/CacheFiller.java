package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.read.ReadBatcher;
import io.stratagraph.transaction.read.ReadCounters;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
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
 *   <li>An empty entry is registered with the leader, and then collects the changes that the stream delivers.
 *   <li>The fill waits until the leader has released all earlier locks, of which the entry knows nothing.
 *   <li>It reads the base at a new timestamp, which is therefore above the commits of those writes.
 * </ol>
 */
final class CacheFiller {
    /** Bounds the reads that a cold or thrashing cache adds to those of the requests. */
    private static final int MAX_OPEN_FILL_COUNT = 8_192;

    /** The limit while reads queue on storage. It still admits the hottest keys soon, whose hits end that queue. */
    private static final int MAX_BUSY_FILL_COUNT = 256;

    private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** Partitions take turns, so that the reads of a tick reach few of them, each with several keys. */
    private static final int MAX_NEW_GROUP_COUNT = 16;

    private static final int MAX_BATCH_SIZE = 64;
    private static final int MAX_LIST_COUNT = 2 * LaneReader.MAX_LABEL_COUNT;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** What the fills of one read have in common. It spans partitions, since each of many has few fills at a time. */
    private record BatchKey(NameTable names, StreamMethods.ListLayout layout, List<Fill.ListShape> lists) {}

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final StreamClient streams;
    private final CacheOptions options;
    private final CacheMetrics metrics;
    private final ReadBatcher batcher;

    /** The fills that have no group yet, with the partition that has waited longest first. */
    private final Map<CacheUpdater, List<Fill>> newFills = new LinkedHashMap<>();

    private List<FillGroup> waitingGroups = new ArrayList<>();
    private int openFillCount;

    CacheFiller(
            NodeRuntime runtime,
            ClusterView view,
            ReadBatcher batcher,
            StreamClient streams,
            CacheOptions options,
            CacheMetrics metrics) {
        this.runtime = runtime;
        this.view = view;
        this.streams = streams;
        this.options = options;
        this.metrics = metrics;
        this.batcher = batcher;
    }

    /** Adds the entry that {@code miss} has lacked. */
    void requestFill(MissQueue.Miss miss) {
        ReadOperation operation = miss.operation();
        ElementId vertex = miss.vertex();
        Subscription subscription = streams.subscribe(vertex.getSlot());
        CacheUpdater updater = subscription == null ? null : subscription.findUpdater();
        if (subscription == null
                || updater == null
                || subscription.isFailing
                || openFillCount >= getMaxOpenFillCount()) {
            return;
        }
        internNames(operation, updater.cache.names);
        byte[] encodedId = ElementId.CODEC.toBytes(vertex);
        if (operation instanceof ReadOperation.Adjacency read) {
            int target = ChangeEvents.getTarget(read.query().direction());
            List<Fill.ListShape> lists =
                    planLists(updater, read.query(), updater.cache.table.findEntry(target, encodedId), miss.outcome());
            if (!lists.isEmpty() && !updater.cache.names.isFull()) {
                beginFill(subscription, updater, vertex, target, lists);
            }
        } else if (updater.cache.table.findEntry(ChangeEvents.ROW, encodedId) == null) {
            beginFill(subscription, updater, vertex, ChangeEvents.ROW, List.of());
        }
    }

    /** Starts the reads that may start. Returns whether a fill still waits for the release of locks. */
    boolean tick() {
        long nowNanos = runtime.getLoop().getNanos();
        Iterator<List<Fill>> oldest = newFills.values().iterator();
        for (int count = 0; count < MAX_NEW_GROUP_COUNT && oldest.hasNext(); count++) {
            waitingGroups.add(new FillGroup(oldest.next(), nowNanos + TIMEOUT_NANOS));
            oldest.remove();
        }
        List<Fill> startable = new ArrayList<>();
        List<FillGroup> remaining = new ArrayList<>();
        for (FillGroup group : waitingGroups) {
            if (group.hasFailed(nowNanos)) {
                group.fills.forEach(this::cancelFill);
            } else if (group.pollCompletion()) {
                startable.addAll(group.fills);
            } else {
                remaining.add(group);
            }
        }
        waitingGroups = remaining;
        if (!startable.isEmpty()) {
            view.getUnpublishedSnapshotTimestamp().whenComplete((timestamp, error) -> {
                if (error == null) {
                    startReads(startable, timestamp);
                } else {
                    startable.forEach(this::cancelFill);
                }
            });
        }
        return !remaining.isEmpty() || !newFills.isEmpty();
    }

    private int getMaxOpenFillCount() {
        return batcher.getQueueDelayNanos() > MAX_QUEUE_DELAY_NANOS ? MAX_BUSY_FILL_COUNT : MAX_OPEN_FILL_COUNT;
    }

    /** A lookup needs the token of each name of its query, whether or not a cached value has that name. */
    private static void internNames(ReadOperation operation, NameTable names) {
        if (operation instanceof ReadOperation.Vertices read) {
            read.query().labels().forEach(names::intern);
            internKeys(read.query().filters(), read.query().propertyKeys(), names);
        } else if (operation instanceof ReadOperation.Adjacency read) {
            internKeys(read.query().filters(), read.query().propertyKeys(), names);
            if (read.query().order() != null) {
                names.intern(read.query().order().key());
            }
        }
    }

    private static void internKeys(List<PropertyFilter> filters, @Nullable List<String> keys, NameTable names) {
        filters.forEach(filter -> names.intern(filter.key()));
        if (keys != null) {
            keys.forEach(names::intern);
        }
    }

    /** Returns the lists of an entry that serves {@code query} and what {@code entry} serves, or none if it would equal that. */
    private List<Fill.ListShape> planLists(
            CacheUpdater updater, AdjacencyQuery query, @Nullable OpenEntry entry, Outcome outcome) {
        if (entry != null && !entry.state.isReady()) {
            return List.of();
        }
        byte[] cached = entry == null ? Fields.EMPTY : entry.state.getValue(Long.MAX_VALUE);
        List<Fill.ListShape> lists = new ArrayList<>();
        int[] labels = query.labels().stream().mapToInt(updater::internLabel).toArray();
        boolean isExtended = false;
        for (int label : labels) {
            int list = Fields.findField(cached, 0, cached.length, label);
            boolean isNew = list == Fields.NOT_FOUND;
            boolean isTooShort = !isNew && outcome == Outcome.TOO_SHORT && CachedLists.isShort(cached, list, options);
            ListLength length =
                    isNew ? ListLength.forLimit(query.limit(), options) : CachedLists.getLength(cached, list);
            lists.add(new Fill.ListShape(query.direction(), label, isTooShort ? length.getLonger() : length));
            isExtended |= isNew || isTooShort;
        }
        for (int list = 0; list < cached.length && lists.size() < MAX_LIST_COUNT; list = Fields.getEnd(cached, list)) {
            int label = Fields.getToken(cached, list);
            if (!NameTable.containsToken(labels, label)) {
                lists.add(new Fill.ListShape(query.direction(), label, CachedLists.getLength(cached, list)));
            }
        }
        // The short lists then lie in the cache lines that a lookup prefetches.
        lists.sort(Comparator.comparing(Fill.ListShape::length));
        return isExtended ? lists : List.of();
    }

    private void beginFill(
            Subscription subscription, CacheUpdater updater, ElementId vertex, int target, List<Fill.ListShape> lists) {
        ByteWriter emptyLists = new ByteWriter(Fields.HEADER_BYTES * lists.size());
        lists.forEach(list -> CachedLists.writeEmptyList(emptyLists, list.label()));
        OpenEntry entry = updater.beginFill(target, ElementId.CODEC.toBytes(vertex), emptyLists.toByteArray());
        if (entry.isOpen()) {
            openFillCount++;
            entry.isCollecting = false;
            newFills.computeIfAbsent(updater, _ -> new ArrayList<>())
                    .add(new Fill(entry, vertex, lists, subscription, updater));
        }
    }

    private void startReads(List<Fill> fills, long timestamp) {
        Map<BatchKey, List<Fill>> batches = new LinkedHashMap<>();
        for (Fill fill : fills) {
            if (fill.updater().cache.epoch != view.getEpoch(timestamp)) {
                cancelFill(fill);
                continue;
            }
            BatchKey key = new BatchKey(fill.updater().cache.names, fill.updater().layout, fill.lists());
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
        List<Fill.ListShape> lists = fills.getFirst().lists();
        Futures.callSafely(() -> {
                    Snapshot snapshot = new Snapshot(view, batcher, timestamp, context, new ReadCounters());
                    FillReader reader =
                            new FillReader(snapshot, fills.getFirst().updater(), options);
                    return lists.isEmpty() ? reader.readRows(ids) : reader.readLists(ids, lists);
                })
                .whenComplete((bases, error) -> {
                    context.close();
                    finishFills(fills, timestamp, error == null ? bases : List.of());
                });
    }

    private void finishFills(List<Fill> fills, long timestamp, List<Optional<byte[]>> bases) {
        for (int index = 0; index < fills.size(); index++) {
            Fill fill = fills.get(index);
            if (index < bases.size() && !fill.updater().cache.names.isFull()) {
                openFillCount--;
                fill.updater()
                        .finishFill(fill.entry(), timestamp, bases.get(index).orElse(null));
            } else {
                cancelFill(fill);
            }
        }
    }

    private void cancelFill(Fill fill) {
        openFillCount--;
        fill.updater().cancelFill(fill.entry());
    }
}
