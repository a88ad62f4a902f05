package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.expiry.MajorityClock;
import io.stratagraph.storage.partition.state.FeedLog;
import io.stratagraph.storage.partition.state.FeedLog.Mark;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Dates the marks of a leader's feed log, and never overestimates their ages while at most a minority of the wall clocks is wrong.
 * The monotonic clock measures the age within a term. A mark stores the upper bound of the {@link MajorityClock}, which a later
 * leader subtracts from the lower bound.
 */
final class MarkClock {
    private static final long ROUND_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long UNKNOWN_EPOCH_MILLIS = Long.MAX_VALUE / 2;

    private final LeaderTerm term;
    private final Runnable firstRoundListener;

    /** By position, when this leader first had each mark. */
    private Map<Long, Long> firstSeenNanos = Map.of();

    /** The marks through this position are those of earlier leaders. */
    private long inheritedPosition = -1;

    private MajorityClock.@Nullable Bounds bounds;
    private long roundStartNanos;
    private boolean hasStartedRound;
    private boolean hasFinishedRound;

    MarkClock(LeaderTerm term, Runnable firstRoundListener) {
        this.term = term;
        this.firstRoundListener = firstRoundListener;
    }

    /** Precedes the other methods. Returns false until the first round has ended, with or without a majority. */
    boolean refreshTimes(FeedLog log) {
        long nowNanos = term.context.loop().getNanos();
        Map<Long, Long> seenNanos = new HashMap<>();
        for (Mark mark : log.getMarks()) {
            seenNanos.put(mark.position(), firstSeenNanos.getOrDefault(mark.position(), nowNanos));
        }
        firstSeenNanos = seenNanos;
        if (!hasStartedRound) {
            inheritedPosition = log.getMarks().getLast().position();
        }
        boolean needsTime = log.getTrimmedPosition() < log.getEnd()
                || log.getMarks().getLast().epochMillis() == Mark.NO_TIME;
        if (!hasStartedRound || (needsTime && nowNanos - roundStartNanos >= ROUND_PERIOD_NANOS)) {
            startRound(nowNanos);
        }
        return hasFinishedRound;
    }

    private void startRound(long nowNanos) {
        hasStartedRound = true;
        roundStartNanos = nowNanos;
        MajorityClock.fetchBounds(term.context.runtime(), term.context.view().getMap())
                .whenComplete((result, error) -> {
                    boolean isFirst = !hasFinishedRound;
                    hasFinishedRound = true;
                    bounds = error == null ? result : bounds;
                    if (isFirst && !term.isEnded()) {
                        firstRoundListener.run();
                    }
                });
    }

    long getAgeMillis(Mark mark) {
        long nowNanos = term.context.loop().getNanos();
        long ageMillis =
                TimeUnit.NANOSECONDS.toMillis(nowNanos - firstSeenNanos.getOrDefault(mark.position(), nowNanos));
        return bounds == null || mark.position() > inheritedPosition
                ? ageMillis
                : Math.max(ageMillis, bounds.getLowerEpochMillis(nowNanos) - mark.epochMillis());
    }

    /** Without a majority, the time is so late that the mark ages only by the monotonic clocks of its leaders. */
    long getMarkEpochMillis() {
        return bounds == null
                ? UNKNOWN_EPOCH_MILLIS
                : bounds.getUpperEpochMillis(term.context.loop().getNanos());
    }
}
