package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.FeedLog;
import io.stratagraph.storage.partition.state.FeedLog.Mark;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Marks a leader's feed log with the time, and trims it by age and size. No reader delays a trim. */
final class FeedRetention {
    /** An entry outlives its retention by up to one interval between marks. */
    private static final int MARKS_PER_LIMIT = 64;

    /** Within the allowance of the erasure promise. */
    private static final long MAX_MARK_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(5);

    /** Kept however little disk space is free. */
    private static final long MIN_RETAINED_BYTES = 1 << 20;

    private final LeaderTerm term;
    private final MarkClock clock;

    FeedRetention(LeaderTerm term) {
        this.term = term;
        this.clock = new MarkClock(term, this::markAndTrim);
    }

    /** Proposes nothing once the log of an idle partition is empty. Called about once a second. */
    void markAndTrim() {
        FeedLog log = term.state.getFeedLog();
        FeedConfig config = term.state.getSchema().feed();
        if (config == null || !log.isOn()) {
            return;
        }
        if (!clock.refreshTimes(log)) {
            return;
        }
        long retentionMillis = Math.min(
                TimeUnit.SECONDS.toMillis(config.retentionSeconds()),
                term.context.options().erasurePeriod().toMillis());
        long maxByteCount = computeMaxByteCount();
        List<Mark> marks = log.getMarks();
        Mark last = marks.getLast();
        boolean isMarkDue =
                clock.getAgeMillis(last) >= Math.min(retentionMillis / MARKS_PER_LIMIT, MAX_MARK_INTERVAL_MILLIS)
                        || log.getByteCountAfter(last) >= maxByteCount / MARKS_PER_LIMIT;
        if (last.epochMillis() == Mark.NO_TIME || (isMarkDue && last.position() < log.getEnd())) {
            term.batcher.append(new Command.MarkFeed(clock.getMarkEpochMillis()));
        }
        int index = 0;
        while (index + 1 < marks.size()
                && (clock.getAgeMillis(marks.get(index + 1)) >= retentionMillis
                        || log.getByteCountAfter(marks.get(index)) > maxByteCount)) {
            index++;
        }
        // A split replays the log.
        if (index > 0
                && (!term.state.getSplit().isSource() || term.state.getSplit().isRetired())) {
            term.batcher.appendLazily(new Command.TrimFeed(marks.get(index).position()));
        }
    }

    /** Together, the feed logs of a node leave as much space free as they take. */
    private long computeMaxByteCount() {
        int replicaCount = term.context
                .view()
                .getMap()
                .findPlacements(term.context.view().getConfig().name())
                .size();
        return Math.max(
                MIN_RETAINED_BYTES, term.context.runtime().getDisk().getFreeBytes() / Math.max(1, replicaCount));
    }
}
