package io.stratagraph.index;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.HistoryMethods;
import io.stratagraph.protocol.index.HistoryMethods.Mark;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.PullRequest;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard replica pulls. A round sends one request for each partition that needs one:
 * because a search waits or is announced, because records are known to be missing, or because the polling interval has passed.
 *
 * <p>A partition has one pull in flight and a pull has a bounded size, so a backlog stays on storage's disk and drains
 * at the replica's pace, in steps between which both nodes serve other requests.
 */
final class IntentPuller {
    /** A few milliseconds of work on either node. With less, the round trips limit how fast a backlog drains. */
    private static final int MAX_PULL_BYTES = 256 << 10;

    private static final int CACHE_BYTES_PER_PULL_BYTE = 64;

    /** Polling backs off between these while no record arrives, which keeps an idle cluster quiet. */
    private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Two seconds after an idle replica's poll was due, which is longer than an election. */
    private static final long MAX_PULL_AGE_NANOS = MAX_POLL_INTERVAL_NANOS + TimeUnit.SECONDS.toNanos(2);

    /** A lone search pulls at once. Each further search in a round delays the next round, so that more share it. */
    private static final long ROUND_DELAY_PER_SEARCH_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

    private static final long MAX_ROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /**
     * The delay falls by at most this per round. A short delay gathers few searches, so without memory one sparse round
     * would start a series of them; see journal/decisions/search-and-request-costs.md.
     */
    private static final long ROUND_DELAY_DECREMENT_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final long FIRST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long TIMEOUT_INCREMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long LEASE_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_COUNTED_FAILURES = 100;

    /** A background pull waits behind all other requests, so its timeout is this many times longer. */
    private static final int BACKLOG_TIMEOUT_MULTIPLE = 4;

    /** Reports to the replica. */
    interface Listener {
        /** Called after each response. */
        void onProgress();

        boolean hasWaitingSearches();

        /** The log does not continue from the applied position of {@code follower}. */
        void onTrimmed(PartitionFollower follower, long logEnd);

        /** {@code follower} has applied the whole log of a retired partition. Returns the followers that replace it. */
        List<PartitionFollower> onReplaced(PartitionFollower follower, List<Integer> targets);
    }

    private static final class Source {
        final PartitionFollower follower;
        final ProgressMonitor progress;
        boolean inFlight;
        int failureCount;

        /** Only timeouts extend the next timeout: after many refusals, a lost pull would block searches for seconds. */
        int timeoutCount;

        long retryNanos;
        boolean pollDue = true;
        boolean contacted;

        /** The read timestamp of a pull whose pending writes did not fit. It is repeated, since a newer one admits more. */
        long postponedTimestamp;

        Source(PartitionFollower follower, EventLoop loop) {
            this.follower = follower;
            this.progress = new ProgressMonitor(loop, "pull from partition=" + follower.getPartitionId());
        }
    }

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView view;
    private final ShardStore store;
    private final Listener listener;
    private final IndexMetrics metrics;
    private final List<Source> sources = new ArrayList<>();
    private final long epoch;
    private final String replicaName;

    /** Above the id of every index that was built when the replica opened. Any other is built anew, and a partition may not have logged it yet. */
    private final int nextIndexId;

    private long requiredTimestamp;
    private int searchCountSinceRound;
    private long roundDelayNanos;
    private long nextRoundNanos;
    private boolean roundScheduled;
    private long pollIntervalNanos = MIN_POLL_INTERVAL_NANOS;
    private boolean recordsSincePoll;
    private @Nullable Cancellable pollTimer;
    private boolean closed;

    IntentPuller(
            NodeRuntime runtime,
            ClusterView view,
            ShardStore store,
            Collection<PartitionFollower> followers,
            Listener listener,
            IndexMetrics metrics) {
        this.runtime = runtime;
        this.loop = runtime.getLoop();
        this.view = view;
        this.store = store;
        this.listener = listener;
        this.metrics = metrics;
        this.replicaName = ShardPlacement.getReplicaName(
                store.getShardId(), view.getConfig().name());
        this.epoch = view.getMap().recovery().epoch();
        this.nextIndexId = store.getBuiltIndexIds().stream()
                .mapToInt(indexId -> indexId + 1)
                .max()
                .orElse(0);
        followers.forEach(follower -> sources.add(new Source(follower, loop)));
        this.nextRoundNanos = loop.getNanos();
    }

    /** Pulls every partition once. */
    void pullAll() {
        sources.forEach(source -> source.pollDue = true);
        scheduleRound();
    }

    /** Pulls every partition now, and periodically from then on. */
    void poll() {
        pullAll();
        pollIntervalNanos =
                recordsSincePoll ? MIN_POLL_INTERVAL_NANOS : Math.min(2 * pollIntervalNanos, MAX_POLL_INTERVAL_NANOS);
        recordsSincePoll = false;
        pollTimer = loop.schedule(pollIntervalNanos, this::poll);
    }

    /** Pulls until every partition is fresh at {@code timestamp}. */
    void requireFreshness(long timestamp) {
        requiredTimestamp = Math.max(requiredTimestamp, timestamp);
        searchCountSinceRound++;
        scheduleRound();
    }

    /** Like {@link #requireFreshness} while no search waits, so the rounds are as far apart as they get. */
    void pullAhead(long timestamp) {
        roundDelayNanos = MAX_ROUND_DELAY_NANOS;
        requireFreshness(timestamp);
    }

    /** Returns whether a pull from every partition has succeeded within {@link #MAX_PULL_AGE_NANOS}, so that the lag is meaningful. */
    boolean hasRecentPulls() {
        for (Source source : sources) {
            if (!source.contacted || !source.progress.hasProgressWithin(MAX_PULL_AGE_NANOS)) {
                return false;
            }
        }
        return true;
    }

    /** Describes a partition from which no pull has succeeded for a long time. */
    Optional<String> findStall() {
        return sources.stream()
                .flatMap(source -> source.progress.findStall().stream())
                .findFirst();
    }

    void close() {
        closed = true;
        if (pollTimer != null) {
            pollTimer.cancel();
        }
    }

    private void scheduleRound() {
        if (roundScheduled) {
            return;
        }
        roundScheduled = true;
        long delayNanos = nextRoundNanos - loop.getNanos();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, this::runRound);
        } else {
            loop.runBeforeFlush(this::runRound);
        }
    }

    private void runRound() {
        if (!closed && store.isBufferFull()) {
            store.writeBack().thenRun(() -> loop.execute(this::runRound));
            return;
        }
        roundScheduled = false;
        List<Source> dueSources = sources.stream().filter(this::needsPull).toList();
        if (!dueSources.isEmpty()) {
            for (Source source : dueSources) {
                pull(view.getRouter().getLeader(source.follower.getPartitionId()), source);
            }
            if (searchCountSinceRound > 0) {
                roundDelayNanos = Math.clamp(
                        (searchCountSinceRound - 1) * ROUND_DELAY_PER_SEARCH_NANOS,
                        Math.max(0, roundDelayNanos - ROUND_DELAY_DECREMENT_NANOS),
                        MAX_ROUND_DELAY_NANOS);
                nextRoundNanos = loop.getNanos() + roundDelayNanos;
            }
            searchCountSinceRound = 0;
        }
    }

    private boolean needsPull(Source source) {
        if (closed || source.inFlight || (source.failureCount > 0 && loop.getNanos() - source.retryNanos < 0)) {
            return false;
        }
        return source.pollDue || source.follower.getLag() > 0 || source.follower.needsBarrier(requiredTimestamp);
    }

    private void pull(String nodeName, Source source) {
        PullRequest request = createRequest(source);
        boolean isBacklog = source.follower.getLag() > 0 && !listener.hasWaitingSearches();
        long timeoutNanos = computeTimeoutNanos(source, nodeName);
        source.pollDue = false;
        metrics.pulls().increment();
        callSource(
                source,
                nodeName,
                isBacklog ? IndexMethods.PULL_BACKLOG : IndexMethods.PULL,
                request,
                isBacklog ? BACKLOG_TIMEOUT_MULTIPLE * timeoutNanos : timeoutNanos,
                response -> onResponse(source, nodeName, request, response));
    }

    private long computeTimeoutNanos(Source source, String nodeName) {
        return FIRST_TIMEOUT_NANOS
                + source.timeoutCount * TIMEOUT_INCREMENT_NANOS
                + view.getRouter().getLinkDelayNanos(source.follower.getPartitionId(), nodeName);
    }

    private <Q, R> void callSource(
            Source source,
            String nodeName,
            RpcMethod<Q, R> method,
            Q request,
            long timeoutNanos,
            Consumer<R> responseHandler) {
        source.inFlight = true;
        view.getRouter()
                .callReplica(source.follower.getPartitionId(), nodeName, method, request, timeoutNanos)
                .handle((response, error) -> {
                    if (!closed) {
                        source.inFlight = false;
                        if (error == null) {
                            responseHandler.accept(response);
                        } else {
                            onError(source, nodeName, Futures.unwrap(error));
                        }
                        listener.onProgress();
                        if (needsPull(source)) {
                            scheduleRound();
                        }
                    }
                    return null;
                })
                .exceptionally(error -> {
                    runtime.failNode("Cannot apply the intent records from node=" + nodeName, error);
                    return null;
                });
    }

    private PullRequest createRequest(Source source) {
        PartitionFollower follower = source.follower;

        long timestamp =
                follower.needsBarrier(source.postponedTimestamp) ? source.postponedTimestamp : requiredTimestamp;
        return new PullRequest(
                replicaName,
                epoch,
                follower.needsBarrier(timestamp) ? timestamp : PullRequest.NO_TIMESTAMP,
                Math.clamp(view.getConfig().cacheBytes() / CACHE_BYTES_PER_PULL_BYTE, 1, MAX_PULL_BYTES),
                nextIndexId,
                List.of(follower.createPull(store.getDurablePosition(follower.getPartitionId()))));
    }

    private void onError(Source source, String nodeName, Throwable error) {
        if (error instanceof RpcException failure && failure.getKind() == RpcException.Kind.TIMEOUT) {
            source.timeoutCount = Math.min(source.timeoutCount + 1, MAX_COUNTED_FAILURES);
        }
        recordFailure(source, nodeName, null, String.valueOf(error.getMessage()));
    }

    private void onResponse(Source source, String nodeName, PullRequest request, PullResponse response) {
        long requestedPosition = request.partitions().getFirst().appliedPosition();
        switch (response.partitions().getFirst()) {
            case PullResponse.Intents intents -> applyIntents(source, nodeName, request, intents);
            case PullResponse.InTerm(long term, PullResponse.Intents intents) -> {
                int partitionId = source.follower.getPartitionId();
                Mark mark = store.findMark(partitionId);
                if (mark == null || (mark.term() == term && mark.logEnd() <= intents.logEnd())) {
                    store.setMark(partitionId, new Mark(epoch, term, intents.logEnd()));
                    applyIntents(source, nodeName, request, intents);
                } else {
                    checkMark(source, nodeName, mark);
                }
            }
            case PullResponse.Trimmed trimmed -> {
                recordSuccess(source, nodeName);
                source.pollDue = true;
                if (source.follower.getAppliedPosition() == requestedPosition) {
                    listener.onTrimmed(source.follower, trimmed.logEnd());
                }
            }
            case PullResponse.Replaced(List<Integer> targets) -> {
                if (source.follower.getAppliedPosition() == requestedPosition) {
                    replaceSource(source, nodeName, targets);
                }
            }
            case PullResponse.Unavailable unavailable ->
                recordFailure(source, nodeName, unavailable.leaderName(), "no leader serves the partition");
        }
    }

    /** A new leader may have lost records, and put others at their positions. Its records count only once it has denied that. */
    private void checkMark(Source source, String nodeName, Mark mark) {
        int partitionId = source.follower.getPartitionId();
        HistoryMethods.MarkRequest request = new HistoryMethods.MarkRequest(partitionId, epoch, mark);
        source.pollDue = true;
        callSource(
                source,
                nodeName,
                HistoryMethods.CHECK_MARK,
                request,
                computeTimeoutNanos(source, nodeName),
                response -> {
                    Mark currentMark = response.currentMark();
                    if (currentMark == null) {
                        recordFailure(source, nodeName, null, "no leader confirms the records of term=" + mark.term());
                        return;
                    }
                    if (!response.isContained()) {
                        listener.onTrimmed(source.follower, currentMark.logEnd());
                    }
                    store.setMark(partitionId, currentMark);
                });
    }

    private void replaceSource(Source source, String nodeName, List<Integer> targets) {
        if (view.getMap().slots().isServing(source.follower.getPartitionId())) {
            // A timestamp brings the current map.
            view.getTimestamp();
            recordFailure(source, nodeName, nodeName, "this node's map lacks the split into partitions=" + targets);
            return;
        }
        sources.remove(source);
        for (PartitionFollower follower : listener.onReplaced(source.follower, targets)) {
            Source successor = new Source(follower, loop);
            successor.contacted = true;
            successor.progress.recordProgress();
            sources.add(successor);
        }
        scheduleRound();
    }

    private void applyIntents(Source source, String nodeName, PullRequest request, PullResponse.Intents intents) {
        long readTimestamp = request.readTimestamp();
        PullRequest.Partition requested = request.partitions().getFirst();
        source.follower.setEpoch(epoch);
        recordsSincePoll |= !intents.records().isEmpty();
        source.follower.deliver(requested.appliedPosition() + 1, intents.records());
        // A newer schema may have dropped an index that the replica still serves, and whose writes the pull omits.
        boolean knowsSchema = intents.schemaVersion() <= view.getMap().schema().version();
        boolean provesFreshness = knowsSchema && intents.pending() != null;
        source.follower.observeBarrier(new PartitionFollower.Barrier(
                requested.knownTimestamp(),
                provesFreshness ? readTimestamp : PullRequest.NO_TIMESTAMP,
                intents.schemaVersion(),
                intents.logEnd(),
                Objects.requireNonNullElse(intents.pending(), List.of()),
                intents.retainedTimestamp()));
        if (!knowsSchema && readTimestamp != PullRequest.NO_TIMESTAMP) {
            // A timestamp brings the current map.
            view.getTimestamp();
            recordFailure(source, nodeName, nodeName, "this node lacks schemaVersion=" + intents.schemaVersion());
        } else if (intents.records().isEmpty() && source.follower.getLag() > 0) {
            // A deposed leader lacks records that its successor has reported.
            recordFailure(source, nodeName, null, "the log ends at position=" + intents.logEnd());
        } else if (intents.pending() == null) {
            source.postponedTimestamp = readTimestamp;
            if (source.follower.getLag() > 0) {
                // A retired partition never reports pending writes, and its backlog must drain without a delay per
                // page.
                recordSuccess(source, nodeName);
            } else {
                recordFailure(source, nodeName, nodeName, "large writes are prepared but not resolved");
            }
        } else {
            recordSuccess(source, nodeName);
        }
    }

    private void recordSuccess(Source source, String nodeName) {
        view.getRouter().reportSuccess(source.follower.getPartitionId(), nodeName);
        source.failureCount = 0;
        source.timeoutCount = 0;
        source.contacted = true;
        source.progress.recordProgress();
    }

    private void recordFailure(Source source, String nodeName, @Nullable String leaderHint, String cause) {
        source.progress.recordFailure(cause);
        view.getRouter().reportFailure(source.follower.getPartitionId(), nodeName, leaderHint);
        source.failureCount = Math.min(source.failureCount + 1, MAX_COUNTED_FAILURES);
        source.pollDue = true;
        // A node that names itself leads, and can soon serve: it is renewing its timestamp lease.
        long delayNanos = nodeName.equals(leaderHint)
                ? source.failureCount * LEASE_RETRY_DELAY_NANOS
                : PartitionRouter.getRetryDelayNanos(source.failureCount + 1);
        source.retryNanos = loop.getNanos() + delayNanos;
        loop.schedule(delayNanos, this::scheduleRound);
    }
}
