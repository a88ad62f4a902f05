package io.stratagraph.transaction;

import io.micrometer.core.instrument.Counter;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitCheck;
import io.stratagraph.protocol.transaction.CommitCoordinator;
import io.stratagraph.protocol.transaction.CommitRequest;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.search.IndexClient;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the transactions that have searches: with a {@link SearchRefresh} and few participants, or with every partition as a
 * participant. A refresh that proves nothing is followed by another attempt from the same snapshot, and finally by the other protocol.
 * So {@code g.tx()}, which is never run again, does not fail for it.
 */
final class SearchingCommits {
    /**
     * By attempt, and below the delay after which participants start recovery. Two refreshes can wait for each other's writes, so each
     * timeout is drawn from the upper half, and the first to end lets the other commit.
     */
    private static final List<Long> TIMEOUTS_NANOS =
            List.of(TimeUnit.MILLISECONDS.toNanos(100), TimeUnit.MILLISECONDS.toNanos(400));

    private static final int REMAINING_TIME_DIVISOR = 4;

    private static final Aborted PHANTOM_REJECTION = new Aborted(
            AbortReason.CONFLICT,
            "Another transaction has added a result to a search of this one. If that recurs, narrow the search, "
                    + "look up by id or by a unique index, or use isolation=snapshot",
            null);

    private static final Aborted UNFINISHED_REJECTION =
            new Aborted(AbortReason.UNAVAILABLE, "The searches could not be repeated at the commit timestamp", null);

    private enum Outcome {
        UNCHANGED,
        PHANTOM,
        /** An error or the timeout. */
        UNFINISHED,
        TOO_LARGE
    }

    private final EventLoop loop;
    private final ClusterView view;
    private final CommitCoordinator coordinator;
    private final IndexClient indexClient;
    private final SearchRefreshPolicy policy;
    private final RefreshCircuitBreaker breaker = new RefreshCircuitBreaker();
    private final Map<Outcome, Counter> counters = new EnumMap<>(Outcome.class);

    SearchingCommits(
            NodeRuntime runtime,
            ClusterView view,
            CommitCoordinator coordinator,
            IndexClient indexClient,
            SearchRefreshPolicy policy) {
        this.loop = runtime.getLoop();
        this.view = view;
        this.coordinator = coordinator;
        this.indexClient = indexClient;
        this.policy = policy;
        for (Outcome outcome : Outcome.values()) {
            counters.put(
                    outcome,
                    Counter.builder("stratagraph.front.search.refreshes")
                            .description("Commits that repeated their searches at the commit timestamp")
                            .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
                            .register(runtime.getMeterRegistry()));
        }
    }

    /** Like {@link CommitCoordinator#commit}, for the {@code request} of {@code transaction}. */
    CompletableFuture<CommitResult> commit(GraphTransaction transaction, CommitRequest request) {
        SearchRefresh refresh = policy != SearchRefreshPolicy.OFF
                        && view.getMap().featureVersion().hasSearchRefresh()
                        && policy.allowsRefresh(coordinator.countPartitionsWithoutKeys(request))
                ? SearchRefresh.tryPlan(indexClient, transaction, request.searches())
                : null;
        return refresh == null || !breaker.tryAdmitRefresh(loop.getNanos())
                ? coordinator.commit(request)
                : new Commit(transaction.snapshot, request, refresh).start();
    }

    private final class Commit implements CommitCheck {
        private final Snapshot snapshot;
        private final CommitRequest request;
        private final SearchRefresh refresh;
        private final Set<ReadCondition.Property> addedConditions;
        private int refreshCount;

        /** Of the current attempt; null until its refresh has ended. */
        private @Nullable Outcome outcome;

        Commit(Snapshot snapshot, CommitRequest request, SearchRefresh refresh) {
            this.snapshot = snapshot;
            this.request = request;
            this.refresh = refresh;
            this.addedConditions = refresh.listAddedConditions(request.conditions());
        }

        CompletableFuture<CommitResult> start() {
            outcome = null;
            List<ReadCondition> conditions = Stream.concat(request.conditions().stream(), addedConditions.stream())
                    .toList();
            return coordinator
                    .commitAfterCheck(request.withOnlyConditions(conditions), this)
                    .thenCompose(result -> result instanceof CommitResult.Aborted abort
                            ? continueAfterAbort(abort)
                            : CompletableFuture.completedFuture(result));
        }

        private CompletableFuture<CommitResult> continueAfterAbort(CommitResult.Aborted abort) {
            // After an unchanged result, the witness has refused.
            boolean isInconclusive = outcome == Outcome.UNFINISHED || outcome == Outcome.UNCHANGED;
            if (!isInconclusive && outcome != Outcome.TOO_LARGE && !mayBeAddedConflict(abort)) {
                return CompletableFuture.completedFuture(abort);
            }
            // A new timestamp raises the votes, so that the refresh which this one has waited for does not wait for the
            // next.
            return view.getTimestamp().handle((_, error) -> error == null).thenCompose(hasTimestamp -> {
                if (!hasTimestamp) {
                    return CompletableFuture.completedFuture(abort);
                }
                return isInconclusive
                                && refreshCount < TIMEOUTS_NANOS.size()
                                && breaker.tryAdmitRefresh(loop.getNanos())
                        ? start()
                        : coordinator.commit(request);
            });
        }

        /** A conflict with a pending transaction names only the vertex. */
        private boolean mayBeAddedConflict(CommitResult.Aborted abort) {
            ReadCondition failed = abort.failedCondition();
            return abort.reason() == AbortReason.CONFLICT
                    && addedConditions.stream()
                            .anyMatch(added -> added.equals(failed)
                                    || new ReadCondition.VertexExistence(added.vertex()).equals(failed));
        }

        /** With a change feed, the timestamp is even, so that only other refreshing writes can have it too. */
        @Override
        public long chooseCommitTimestamp(long highestVote) {
            return snapshot.getSchema().feed() == null ? highestVote : highestVote + 1;
        }

        @Override
        public CompletableFuture<@Nullable Aborted> findRejection(long commitTimestamp) {
            long maxTimeoutNanos = breaker.isOpen() ? TIMEOUTS_NANOS.getLast() : TIMEOUTS_NANOS.get(refreshCount);
            refreshCount++;
            long timeoutNanos = Math.clamp(
                    (request.deadlineNanos() - loop.getNanos()) / REMAINING_TIME_DIVISOR,
                    0,
                    loop.getRandom().nextLong(maxTimeoutNanos / 2, maxTimeoutNanos));
            CompletableFuture<Outcome> result = new CompletableFuture<>();
            RequestContext context = snapshot.getContext().createSibling();
            Cancellable timer = loop.schedule(timeoutNanos, () -> {
                result.complete(Outcome.UNFINISHED);
                context.cancel(StratagraphException.retryable("The search refresh reached its timeout"));
            });
            Futures.callSafely(() -> findPhantom(commitTimestamp, context)).whenComplete((hasPhantom, error) -> {
                timer.cancel();
                context.close();
                if (error == null) {
                    result.complete(hasPhantom ? Outcome.PHANTOM : Outcome.UNCHANGED);
                } else {
                    boolean isTooLarge = Futures.unwrap(error) instanceof SearchRefresh.CandidateLimitException;
                    result.complete(isTooLarge ? Outcome.TOO_LARGE : Outcome.UNFINISHED);
                }
            });
            return result.thenApply(this::recordOutcome);
        }

        /**
         * The change feed orders the commits of one timestamp by id, so it may put this one anywhere among them. No two of them write the
         * same key, so at that position each key has its value from before all of them or from after all of them.
         */
        private CompletableFuture<Boolean> findPhantom(long commitTimestamp, RequestContext context) {
            Snapshot start = snapshot.openAt(snapshot.getTimestamp(), context);
            Snapshot afterTies = snapshot.openAt(commitTimestamp, context);
            if (snapshot.getSchema().feed() == null) {
                return refresh.findPhantom(start, afterTies, null);
            }
            Snapshot beforeTies = snapshot.openAt(commitTimestamp - 1, context);
            CompletableFuture<Boolean> hasEarlierPhantom = refresh.findPhantom(start, beforeTies, afterTies);
            return refresh.findPhantom(start, afterTies, beforeTies).thenCombine(hasEarlierPhantom, Boolean::logicalOr);
        }

        private @Nullable Aborted recordOutcome(Outcome newOutcome) {
            outcome = newOutcome;
            breaker.recordRefresh(newOutcome != Outcome.UNFINISHED, loop.getNanos());
            Objects.requireNonNull(counters.get(newOutcome)).increment();
            return switch (newOutcome) {
                case UNCHANGED -> null;
                case PHANTOM -> PHANTOM_REJECTION;
                case UNFINISHED, TOO_LARGE -> UNFINISHED_REJECTION;
            };
        }
    }
}
