package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Makes the replay of a split converge or fail. It sizes the pages by the time that the targets take for them, since a small write to a large
 * vertex costs them as much as a large write. It throttles the source if the backlog does not shrink, and gives up if that does not help.
 * See journal/decisions/split-replay-limits.md.
 */
final class ReplayControl {
    private static final int MIN_PAGE_BYTES = 16 << 10;
    private static final int MAX_PAGE_BYTES = 512 << 10;

    /** A throttled source has requests waiting for the replay, so its pages may delay reads for longer. */
    private static final int MAX_THROTTLED_PAGE_BYTES = 2 << 20;

    /** Of small commits, about what one call replays in a few milliseconds. */
    static final int MAX_FROZEN_REPLAY_COUNT = 1024;

    /** What a page may take beyond its target's latency. */
    private static final long MAX_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Any longer time counts as the cost of the page, since the call with the activation has a timeout. */
    private static final long MAX_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A faster call lowers a latency by this share of the difference, so that one outlier does not shrink the pages. */
    private static final int LATENCY_DECAY_DIVISOR = 4;

    /** The last page has the writes of several rounds: the previous one, and those of the freeze. */
    private static final int FROZEN_ROUND_COUNT = 4;

    /** The replay must gain an eighth of what it sends in each such period. */
    private static final long GAIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MIN_GAIN_DIVISOR = 8;

    /** The time for which the backlog of a throttled source may stay above its minimum. */
    private static final long GAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final CommitReplay replay;
    private final SplitThrottle throttle;
    private int pageBytes = MIN_PAGE_BYTES;

    /** By target: the part of a call's duration that a smaller page would not save, which is the round trips and the log sync. */
    private final Map<Integer, Long> latencyNanosByTarget = new HashMap<>();

    private boolean isRoundSlow;

    private long periodStartNanos;
    private long periodStartBacklogBytes;
    private long periodStartReadBytes;

    /** The minimum since the replay last had caught up or was not throttled, and when it occurred. */
    private long lowestBacklogBytes = Long.MAX_VALUE;

    private long lowestBacklogNanos;

    ReplayControl(EventLoop loop, CommitReplay replay, SplitThrottle throttle) {
        this.loop = loop;
        this.replay = replay;
        this.throttle = throttle;
        beginPeriod();
    }

    int getPageBytes() {
        return pageBytes;
    }

    /** Returns what the targets apply so quickly that a frozen source may wait for it. */
    int getFrozenPageBytes() {
        return Math.min(pageBytes, MAX_PAGE_BYTES);
    }

    /** Returns the time in which the slowest target is expected to apply one page. */
    long getPageTimeoutNanos() {
        return latencyNanosByTarget.values().stream().reduce(0L, Math::max) + MAX_PAGE_NANOS;
    }

    boolean hasCaughtUp() {
        return replay.getRemainingCount() <= MAX_FROZEN_REPLAY_COUNT
                && replay.getRemainingBytes() <= getFrozenPageBytes();
    }

    /** Records that {@code target} has applied its part of a page in {@code durationNanos}. Omit calls without batches, which need no Raft round. */
    void recordCall(int target, long durationNanos) {
        long sampleNanos = Math.min(durationNanos, MAX_LATENCY_NANOS);
        long latencyNanos = latencyNanosByTarget.getOrDefault(target, sampleNanos);
        if (sampleNanos < latencyNanos) {
            latencyNanos -= (latencyNanos - sampleNanos) / LATENCY_DECAY_DIVISOR;
        } else if (pageBytes == MIN_PAGE_BYTES) {
            latencyNanos = sampleNanos;
        }
        latencyNanosByTarget.put(target, latencyNanos);
        isRoundSlow |= durationNanos - latencyNanos > MAX_PAGE_NANOS;
    }

    /** Records that the targets have applied {@code sentBytes} of mutations. Throws if the replay cannot catch up. */
    void recordRound(long sentBytes) {
        if (isRoundSlow) {
            pageBytes = Math.max(pageBytes / 2, MIN_PAGE_BYTES);
        } else if (replay.getRemainingBytes() * FROZEN_ROUND_COUNT > pageBytes) {
            pageBytes = Math.min(pageBytes * 2, throttle.isOn() ? MAX_THROTTLED_PAGE_BYTES : MAX_PAGE_BYTES);
        }
        isRoundSlow = false;
        throttle.recordReplay(sentBytes, pageBytes);
        if (hasCaughtUp()) {
            beginPeriod();
        } else if (loop.getNanos() - periodStartNanos >= GAIN_PERIOD_NANOS) {
            if (!throttle.isOn()
                    && periodStartBacklogBytes - replay.getRemainingBytes()
                            < (replay.getReadBytes() - periodStartReadBytes) / MIN_GAIN_DIVISOR) {
                throttle.turnOn();
            }
            beginPeriod();
        }
        requireGain();
    }

    private void beginPeriod() {
        periodStartNanos = loop.getNanos();
        periodStartBacklogBytes = replay.getRemainingBytes();
        periodStartReadBytes = replay.getReadBytes();
    }

    private void requireGain() {
        if (!throttle.isOn() || hasCaughtUp()) {
            lowestBacklogBytes = Long.MAX_VALUE;
        }
        if (replay.getRemainingBytes() < lowestBacklogBytes) {
            lowestBacklogBytes = replay.getRemainingBytes();
            lowestBacklogNanos = loop.getNanos();
        } else if (loop.getNanos() - lowestBacklogNanos > GAIN_TIMEOUT_NANOS) {
            throw StratagraphException.retryable(
                    "the targets apply the writes more slowly than they arrive: backlogBytes="
                            + replay.getRemainingBytes());
        }
    }
}
