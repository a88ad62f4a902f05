package io.stratagraph.storage.partition.state;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Delays a growing timestamp by a duration of the local clock. Subtracting the duration from the timestamp would not
 * do, since timestamps jump ahead when leaders change.
 */
public final class TimestampSamples {
    private record Sample(long nanos, long timestamp) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long delayedTimestamp;

    /** Records {@code timestamp}, and returns the highest one that was recorded at least {@code delayNanos} ago, or 0. */
    public long addAndGetDelayed(long timestamp, long nowNanos, long delayNanos) {
        if (timestamp > (samples.isEmpty() ? delayedTimestamp : samples.getLast().timestamp)) {
            samples.addLast(new Sample(nowNanos, timestamp));
        }
        while (!samples.isEmpty() && nowNanos - samples.getFirst().nanos >= delayNanos) {
            delayedTimestamp = samples.removeFirst().timestamp;
        }
        return delayedTimestamp;
    }
}
