package io.stratagraph.transaction.cache;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Slots;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change streams of the partitions that have missed, with one call per storage node and frame. Each call carries the
 * highest timestamp that any lane has requested.
 */
final class StreamClient {
    /** After this time, the reads that wait for a node go to its partitions' replicas instead. */
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Without requests, a stream is still followed, so that erased values leave the cache. */
    private static final long IDLE_SYNC_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The leader has trimmed its log by then. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_OPEN_CALL_COUNT = 8;

    final ReadSections sections = new ReadSections();
    final ChangeCost changeCost = new ChangeCost();
    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView view;
    private final CacheOptions options;
    private final CacheMetrics metrics;
    private final Runnable progressListener;
    private final long readerId;
    private final Int2ObjectMap<Subscription> subscriptions = new Int2ObjectLinkedOpenHashMap<>();

    /** The subscriptions for the next frame to each node. */
    private final Map<String, List<Subscription>> queues = new HashMap<>();

    private final EventBatch eventBatch = new EventBatch();

    /** Indexed by partition. Never changed after it is assigned, so the lanes read it without a lock. */
    private volatile @Nullable PartitionCache[] caches = new PartitionCache[0];

    private volatile NameTable names = new NameTable();
    private long epoch = Long.MIN_VALUE;
    private long requestCount;

    /** The highest requested timestamp of {@code epoch}, or 0 before the first. */
    private volatile long timestamp;

    /** The highest stable timestamp that a lane has reported. New reads are above it. */
    private long stableTimestamp;

    /** {@code progressListener} runs when {@link PartitionCache#isClosing} may have become false. */
    StreamClient(
            NodeRuntime runtime,
            ClusterView view,
            CacheOptions options,
            CacheMetrics metrics,
            Runnable progressListener) {
        this.runtime = runtime;
        this.loop = runtime.getLoop();
        this.view = view;
        this.options = options;
        this.metrics = metrics;
        this.progressListener = progressListener;
        this.readerId = loop.getRandom().nextLong();
        view.addListener(this::followMap);
    }

    /** Thread-safe. */
    @Nullable
    PartitionCache[] getCaches() {
        return caches;
    }

    /** Thread-safe. */
    NameTable getNames() {
        return names;
    }

    /** Thread-safe. */
    long getUsedBytes() {
        return Arrays.stream(caches)
                .mapToLong(cache -> cache == null ? 0 : cache.table.getEntryBytes())
                .sum();
    }

    Collection<Subscription> getSubscriptions() {
        return subscriptions.values();
    }

    /** Thread-safe. */
    long getTimestamp() {
        return timestamp;
    }

    /** Asks every subscribed partition to close {@code newTimestamp}. No entry outlives its recovery epoch. */
    void requestSync(long newEpoch, long newTimestamp, long newStableTimestamp) {
        stableTimestamp = Math.max(stableTimestamp, newStableTimestamp);
        if (newEpoch > epoch) {
            epoch = newEpoch;
            timestamp = 0;
            unsubscribeAll();
        }
        if (newEpoch == epoch && newTimestamp > timestamp) {
            timestamp = newTimestamp;
            subscriptions.values().forEach(this::continueSync);
        }
    }

    /** Returns the subscription of the partition that serves {@code slot}, and starts it if it is new. Null if none is possible yet. */
    @Nullable
    Subscription subscribe(int slot) {
        ClusterMap map = view.getMap();
        if (!view.isReady() || !map.featureVersion().hasChangeStream() || timestamp == 0) {
            return null;
        }
        int partition = map.slots().getPartition(slot);
        Subscription subscription = subscriptions.get(partition);
        if (subscription == null) {
            SlotRange slots = map.slots().getRange(partition);
            long capacityBytes = options.capacityBytes() * (slots.end() - slots.start()) / Slots.SLOT_COUNT;
            subscription = new Subscription(
                    partition,
                    slots,
                    layout -> new CacheUpdater(
                            new PartitionCache(epoch, names, capacityBytes, sections),
                            layout,
                            options,
                            eventBatch,
                            changeCost));
            subscription.lastSuccessNanos = loop.getNanos();
            subscriptions.put(partition, subscription);
            enqueueSync(subscription);
        }
        return subscription;
    }

    /** Follows every partition, as far as that is possible yet. */
    void subscribeAll() {
        SlotTable slots = view.getMap().slots();
        if (subscriptions.size() < slots.getServingCount()) {
            slots.listServingPartitions()
                    .forEach(partition -> subscribe(slots.getRange(partition).start()));
        }
    }

    void unsubscribeAll() {
        List.copyOf(subscriptions.values()).forEach(this::unsubscribe);
    }

    /** Merges old changes, and repeats the syncs that failed or closed nothing. Returns whether merging needs a later timestamp. */
    boolean tick() {
        if (names.isFull()) {
            unsubscribeAll();
            names = new NameTable();
        }
        boolean hasUnmergedChanges = false;
        long nowNanos = loop.getNanos();
        for (Subscription subscription : List.copyOf(subscriptions.values())) {
            if (nowNanos - subscription.lastSuccessNanos > MAX_SILENCE_NANOS) {
                unsubscribe(subscription);
                continue;
            }
            if (subscription.getOpenCallCount() == 0
                    && (subscription.isFailing
                            || subscription.lacksLease()
                            || nowNanos - subscription.lastSendNanos >= IDLE_SYNC_PERIOD_NANOS)) {
                enqueueSync(subscription);
            }
            CacheUpdater updater = subscription.findUpdater();
            if (updater != null) {
                updater.mergeOldChanges();
                hasUnmergedChanges |= updater.hasUnmergedChanges();
            }
        }
        return hasUnmergedChanges;
    }

    private void followMap(ClusterMap map) {
        for (Subscription subscription : List.copyOf(subscriptions.values())) {
            if (!map.slots().isServing(subscription.partition)) {
                unsubscribe(subscription);
            }
        }
    }

    private void unsubscribe(Subscription subscription) {
        subscriptions.remove(subscription.partition);
        subscription.discardCache();
        publishCache(subscription.partition, null);
        progressListener.run();
    }

    private boolean isCurrent(Subscription subscription) {
        return subscription.equals(subscriptions.get(subscription.partition));
    }

    private void continueSync(Subscription subscription) {
        if (subscription.requestedTimestamp < timestamp
                && !subscription.isFailing
                && subscription.getOpenCallCount() < MAX_OPEN_CALL_COUNT) {
            enqueueSync(subscription);
        }
    }

    private void enqueueSync(Subscription subscription) {
        if (subscription.isQueued) {
            return;
        }
        subscription.isQueued = true;
        String nodeName = view.getRouter().getLeader(subscription.partition);
        List<Subscription> queue = queues.computeIfAbsent(nodeName, _ -> new ArrayList<>());
        queue.add(subscription);
        if (queue.size() == 1) {
            NodeAddress address = view.getRouter().getAddress(nodeName);
            runtime.getRpc().runBeforeSend(address, () -> sendSync(nodeName, address));
        }
    }

    private void sendSync(String nodeName, NodeAddress address) {
        List<Subscription> members = Objects.requireNonNull(queues.remove(nodeName));
        members.removeIf(member -> !isCurrent(member));
        if (members.isEmpty()) {
            return;
        }
        List<Subscription.Call> calls = new ArrayList<>(members.size());
        List<StreamMethods.Cursor> cursors = new ArrayList<>(members.size());
        for (Subscription member : members) {
            member.isQueued = false;
            member.requestedTimestamp = timestamp;
            member.lastSendNanos = loop.getNanos();
            calls.add(member.beginCall(timestamp, nodeName));
            cursors.add(calls.getLast().cursor());
        }
        metrics.syncs.increment();
        StreamMethods.SyncRequest request =
                new StreamMethods.SyncRequest(readerId, ++requestCount, epoch, timestamp, cursors);
        runtime.getRpc()
                .call(address, StreamMethods.SYNC, request, CALL_TIMEOUT_NANOS)
                .whenComplete((response, error) -> {
                    try {
                        for (int index = 0; index < members.size(); index++) {
                            StreamMethods.Result result =
                                    error == null ? response.results().get(index) : new StreamMethods.NotLeader(null);
                            acceptResult(members.get(index), calls.get(index), nodeName, result);
                        }
                    } catch (RuntimeException e) {
                        // The future would swallow it, and the entries may lack a part of the events.
                        unsubscribeAll();
                        runtime.failNode("Cannot apply the change stream of node=" + nodeName, e);
                    }
                    progressListener.run();
                });
    }

    private void acceptResult(
            Subscription subscription, Subscription.Call call, String nodeName, StreamMethods.Result result) {
        if (!isCurrent(subscription)) {
            return;
        }
        PartitionRouter router = view.getRouter();
        subscription.isFailing = result instanceof StreamMethods.NotLeader;
        switch (result) {
            case StreamMethods.NotLeader notLeader -> {
                subscription.failCall(call);
                router.reportFailure(subscription.partition, nodeName, notLeader.leaderHint());
            }
            case StreamMethods.Events events -> {
                subscription.acceptEvents(call, events);
                subscription.lastSuccessNanos = loop.getNanos();
                subscription.leaderName = nodeName;
                router.reportSuccess(subscription.partition, nodeName);
                metrics.streamBytes.increment(events.events().length);
                CacheUpdater updater = subscription.findUpdater();
                if (updater != null) {
                    updater.setStableTimestamp(stableTimestamp);
                }
                if (updater != null && !isPublished(subscription.partition, updater.cache)) {
                    metrics.restarts.increment();
                    publishCache(subscription.partition, updater.cache);
                }
                continueSync(subscription);
            }
        }
    }

    private boolean isPublished(int partition, PartitionCache cache) {
        return partition < caches.length && cache.equals(caches[partition]);
    }

    private void publishCache(int partition, @Nullable PartitionCache cache) {
        @Nullable PartitionCache[] copy = Arrays.copyOf(caches, Math.max(caches.length, partition + 1));
        copy[partition] = cache;
        caches = copy;
    }
}
