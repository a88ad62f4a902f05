package io.stratagraph.bench.check;

import io.stratagraph.bench.check.TraversalChecker.Bounds;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks answers against the generated graph and every write of every run, the current one included.
 *
 * <p>All writes are known before the run starts, so the indexes are immutable and any thread checks without locks. Only
 * the outcomes change. An answer must reflect each write that was acknowledged before its request was sent, and may
 * reflect each write whose send time has passed. The writes of other generator processes stay optional until their
 * outcomes are imported into a new checker.
 */
public final class AnswerChecker {
    /** Keeps a check under about 0.3 ms, so that the checks keep up with the traffic. */
    private static final long MAX_LOOKUPS_UNDER_LOAD = 4_000;

    private final WriteOutcomes outcomes;
    private final WriteLog writes;
    private final LinkModel links;
    private final TraversalChecker traversals;
    private final PaymentChecker payments;
    private final SearchChecker searches;

    /** A generated payment before {@code expiredBeforeMillis} may be absent. */
    public AnswerChecker(GeneratedIndexes generated, WriteOutcomes outcomes, long expiredBeforeMillis) {
        this.outcomes = outcomes;
        this.writes = outcomes.getWrites();
        var linkFuture = CompletableFuture.supplyAsync(() -> new LinkModel(generated, outcomes));
        var paymentFuture = CompletableFuture.supplyAsync(() -> new PaymentChecker(outcomes, expiredBeforeMillis));
        PropertyModel properties = new PropertyModel(outcomes);
        this.searches = new SearchChecker(outcomes, properties);
        this.links = linkFuture.join();
        this.payments = paymentFuture.join();
        this.traversals = new TraversalChecker(writes, links, properties);
    }

    public WriteOutcomes getOutcomes() {
        return outcomes;
    }

    /** Returns the number of edges that the writes have added, counting those with an unknown outcome. */
    public long getWrittenEdgeCount() {
        return (long) links.getWrittenEdgeCount() + payments.getWrittenEdgeCount();
    }

    /**
     * Checks an answer that arrives during the last run, and records the acknowledgement of a write.
     *
     * @return false if a part of the answer was too expensive to confirm
     * @throws WrongAnswerException if the answer is not valid
     */
    public boolean checkDuringRun(Request request, List<?> results, long sendMicros, long receiveMicros) {
        if (request.isWrite()) {
            Answers.requireWithin("count", Answers.getSingleLong(results), 1, 1);
            outcomes.markAcknowledged(request.key(), receiveMicros);
            if (request.operation() == Operation.LINK_DEVICE) {
                links.recordDeviceLink(request.key());
            }
            return true;
        }
        Schedule schedule = writes.getLastSchedule();
        int writeHorizon = schedule.getFirstWriteAfter(receiveMicros + schedule.getClockSkewMicros());
        Visibility visibility = new Visibility(schedule.firstWrite(), sendMicros, writeHorizon, request.lowerBound());
        return checkRead(request, results, visibility, MAX_LOOKUPS_UNDER_LOAD);
    }

    /**
     * Checks a read that was sent after all writes had ended.
     *
     * @throws WrongAnswerException if the answer is not valid
     */
    public void checkAfterRun(Request request, List<?> results) {
        checkRead(request, results, getFinalVisibility(request), Long.MAX_VALUE);
    }

    /** Returns {@code request}, or a link count in place of a two-hop count that has several valid final answers. */
    public Request toExactRequest(Request request) {
        if (request.operation() != Operation.TWO_HOP_COUNT) {
            return request;
        }
        Bounds bounds = traversals.getTwoHopCountBounds(request, getFinalVisibility(request));
        return bounds.min() == bounds.max() ? request : new Request(Operation.LINK_COUNT, request.key());
    }

    private Visibility getFinalVisibility(Request request) {
        return new Visibility(writes.getWriteCount(), Long.MAX_VALUE, writes.getWriteCount(), request.lowerBound());
    }

    private boolean checkRead(Request request, List<?> results, Visibility visibility, long maxLookupCount) {
        int key = request.key();
        switch (request.operation()) {
            case ONE_HOP -> traversals.checkOneHop(key, results, visibility);
            case TWO_HOP_COUNT -> {
                Bounds bounds = traversals.getTwoHopCountBounds(request, visibility);
                Answers.requireWithin("count", Answers.getSingleLong(results), bounds.min(), bounds.max());
            }
            case FOUR_HOP -> {
                return traversals.checkFourHop(key, results, visibility, maxLookupCount);
            }
            case LINK_COUNT -> traversals.checkLinkCount(key, results, visibility);
            case HOURLY_TOTAL -> payments.checkHourlyTotal(request, results, visibility);
            case NEWEST_PAYMENTS -> payments.checkNewestPayments(request, results, visibility);
            case BY_EMAIL -> searches.checkEmail(key, results, visibility);
            case BY_PHONE -> searches.checkPhone(key, results);
            case IP_RANGE -> searches.checkIpRange(request, results, visibility);
            case RECENT_FLAGS -> searches.checkFlaggedAt(request, Queries.SEARCH_LIMIT, results, visibility);
            case SEARCH_AFTER_FLAG -> searches.checkFlaggedAt(request, Integer.MAX_VALUE, results, visibility);
            case ADD_PAYMENT, LINK_DEVICE, MERGE_ACCOUNT, FLAG_CARD ->
                throw new IllegalArgumentException("operation=%s is not a read".formatted(request.operation()));
        }
        return true;
    }
}
