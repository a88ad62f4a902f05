package io.stratagraph.transaction.search;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.protocol.index.SearchResponse;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a page from some replica of a shard.
 *
 * <p>The snapshot timestamp selects the preferred replica, so all front servers prefer the same one for a short time
 * slice. Concurrent searches then share that replica's pulls, and over several slices the replicas have equal loads.
 *
 * <p>A replica that refuses is replaced at once, and one that is silent for several typical latencies is hedged. Either
 * is then avoided until it responds to one of the copies of later searches that it is sent as probes, so no search waits
 * for a replica that is known to be slow while another one serves.
 */
final class ShardRouter {
    /** Above the time that a partition may be leaderless, during which no replica of its shard is fresh. */
    private static final long SEARCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** The least timeout from a timeout of a shard until its next response, so that searches do not accumulate meanwhile. */
    private static final long OUTAGE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A search that starts this long after the last timeout has the full one: so few do not accumulate. */
    private static final long OUTAGE_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Several pull rounds long. A replica that is overloaded in its slice delays searches by about this much. */
    private static final long TIME_SLICE = Timestamps.fromMillis(16);

    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** Searches that usually take longer are all sent twice, which keeps a shard overloaded. */
    private static final long MAX_HEDGE_DELAY_NANOS = SEARCH_TIMEOUT_NANOS / 2;

    private static final int HEDGE_LATENCY_MULTIPLE = 4;
    private static final int LATENCY_SMOOTHING_COUNT = 32;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView view;
    private final TimestampAnnouncer announcer;
    private final Map<Replica, Long> nextProbeNanosOfAvoided = new HashMap<>();
    private final Map<Integer, Long> lastTimeoutNanosByShard = new HashMap<>();
    private long meanLatencyNanos;

    private record Replica(int shardId, String nodeName) {}

    ShardRouter(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.loop = runtime.getLoop();
        this.view = view;
        this.announcer = new TimestampAnnouncer(runtime.getRpc(), view);
    }

    long getEpoch(long timestamp) {
        return view.getEpoch(timestamp);
    }

    List<ShardPlacement> getShards() {
        return view.getMap().shards();
    }

    /** Fails as retryable if no replica serves the page within {@link #SEARCH_TIMEOUT_NANOS}. */
    CompletableFuture<SearchPage> search(SearchRequest request) {
        HedgedSearch search = new HedgedSearch(request);
        search.startRound();
        return search.result;
    }

    /** Returns the index of the replica that searches at {@code timestamp} ask first, unless they avoid it. */
    static int getPreferredIndex(ShardPlacement shard, long timestamp) {
        return Math.floorMod(
                timestamp / TIME_SLICE + shard.id(), shard.replicas().size());
    }

    private long getTimeoutNanos(int shardId, long startNanos) {
        Long lastTimeoutNanos = lastTimeoutNanosByShard.get(shardId);
        return lastTimeoutNanos != null && startNanos - lastTimeoutNanos < OUTAGE_MEMORY_NANOS
                ? Math.max(OUTAGE_TIMEOUT_NANOS, 2 * getHedgeDelayNanos())
                : SEARCH_TIMEOUT_NANOS;
    }

    private long getHedgeDelayNanos() {
        return Math.clamp(HEDGE_LATENCY_MULTIPLE * meanLatencyNanos, MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
    }

    private final class HedgedSearch {
        private final SearchRequest request;
        private final CompletableFuture<SearchPage> result = new CompletableFuture<>();
        private final long startNanos = loop.getNanos();
        private final ArrayDeque<Replica> untried = new ArrayDeque<>(2);
        /** In the order in which they were asked. */
        private final List<Replica> awaited = new ArrayList<>(2);

        private final Map<String, String> failureReasons = new LinkedHashMap<>();
        private @Nullable String expiryReason;
        private @Nullable Cancellable timer;

        HedgedSearch(SearchRequest request) {
            this.request = request;
        }

        /** Queues the replicas that are not being awaited, avoided ones last, and asks the first. */
        void startRound() {
            ShardPlacement shard = view.getMap().findShard(request.shardId());
            if (shard == null) {
                result.completeExceptionally(new SnapshotExpiredException(
                        "Index shard=%d was replaced during the search".formatted(request.shardId())));
                return;
            }
            List<String> nodeNames = shard.replicas();
            int preferredIndex = getPreferredIndex(shard, request.readTimestamp());
            List<Replica> probes = new ArrayList<>(0);
            for (int i = 1; i <= nodeNames.size(); i++) {
                Replica replica =
                        new Replica(request.shardId(), nodeNames.get((preferredIndex + i) % nodeNames.size()));
                if (awaited.contains(replica)) {
                    continue;
                }
                Long nextProbeNanos = nextProbeNanosOfAvoided.get(replica);
                if (nextProbeNanos == null) {
                    untried.addFirst(replica);
                } else if (loop.getNanos() - nextProbeNanos >= 0) {
                    probes.add(replica);
                } else {
                    untried.addLast(replica);
                }
            }
            announcer.recordSearch(shard, request.readTimestamp());
            askNext();
            for (Replica replica : probes) {
                avoidReplica(replica);
                sendRequest(replica);
            }
        }

        private void askNext() {
            cancelTimer();
            long elapsedNanos = loop.getNanos() - startNanos;
            if (elapsedNanos >= getTimeoutNanos(request.shardId(), startNanos)) {
                lastTimeoutNanosByShard.put(request.shardId(), loop.getNanos());
                awaited.forEach(replica -> failureReasons.put(replica.nodeName(), "no response"));
                result.completeExceptionally(StratagraphException.retryable(
                        "No replica of index shard=%d served the search within elapsedMillis=%d: %s"
                                .formatted(
                                        request.shardId(),
                                        TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                                        failureReasons)));
            } else if (untried.isEmpty() && expiryReason != null) {
                result.completeExceptionally(new SnapshotExpiredException(
                        "Index shard=%d cannot serve the snapshot: %s".formatted(request.shardId(), expiryReason)));
            } else if (untried.isEmpty()) {
                timer = loop.schedule(RETRY_DELAY_NANOS, this::startRound);
            } else {
                sendRequest(untried.remove());
                timer = loop.schedule(getHedgeDelayNanos(), this::askNext);
            }
        }

        private void sendRequest(Replica replica) {
            long sendNanos = loop.getNanos();
            awaited.add(replica);
            runtime.getRpc()
                    .call(
                            view.getRouter().getAddress(replica.nodeName()),
                            IndexMethods.SEARCH,
                            request,
                            SEARCH_TIMEOUT_NANOS)
                    .whenComplete((response, error) -> {
                        switch (error == null ? response : null) {
                            case SearchPage page -> onPage(replica, page, loop.getNanos() - sendNanos);
                            case SearchResponse.SnapshotExpired expiry -> onExpiry(replica, expiry.reason());
                            case null -> onFailure(replica, Futures.unwrap(error));
                        }
                    });
        }

        private void onPage(Replica replica, SearchPage page, long latencyNanos) {
            nextProbeNanosOfAvoided.remove(replica);
            lastTimeoutNanosByShard.remove(replica.shardId());
            if (result.isDone()) {
                return;
            }
            cancelTimer();
            meanLatencyNanos += (latencyNanos - meanLatencyNanos) / LATENCY_SMOOTHING_COUNT;
            awaited.subList(0, awaited.indexOf(replica)).forEach(this::avoidReplica);
            result.complete(page);
        }

        private void onExpiry(Replica replica, String reason) {
            awaited.remove(replica);
            expiryReason = reason;
            if (!result.isDone() && awaited.isEmpty()) {
                askNext();
            }
        }

        private void onFailure(Replica replica, Throwable error) {
            awaited.remove(replica);
            avoidReplica(replica);
            if (result.isDone()) {
                return;
            }
            failureReasons.put(
                    replica.nodeName(),
                    error instanceof StratagraphException refusal
                            ? refusal.getDetail()
                            : String.valueOf(error.getMessage()));
            if (awaited.isEmpty()) {
                askNext();
            }
        }

        private void avoidReplica(Replica replica) {
            nextProbeNanosOfAvoided.put(replica, loop.getNanos() + PROBE_INTERVAL_NANOS);
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel();
            }
        }
    }
}
