package io.stratagraph.raft.host;

import java.util.concurrent.TimeUnit;

/**
 * Notices that a running process may have been restored from an old snapshot of its machine's memory: its wall clock has skipped a
 * long time, and its connections have not survived that. A step of the clock or a pause alone leaves them open. Performs no I/O.
 */
final class AbsenceMonitor {
    /** Twice the silence after which the others deactivate a replica, so that it would have to rejoin anyway. */
    static final long MAX_ABSENCE_MILLIS = TimeUnit.SECONDS.toMillis(60);

    /** Until then, a message on an old connection may come from a buffer that was part of the snapshot. */
    private static final long BUFFERED_TICKS = 40;

    private long lastEpochMillis;
    private boolean hasSkippedTime;
    private long ticksSinceSkip;

    AbsenceMonitor(long epochMillis) {
        lastEpochMillis = epochMillis;
    }

    void onTick(long epochMillis) {
        ticksSinceSkip++;
        readClock(epochMillis);
    }

    /** Reports a message on a connection from before the skipped time, or that no replica has another voter which would send one. */
    void onConnectionsIntact() {
        hasSkippedTime = hasSkippedTime && ticksSinceSkip < BUFFERED_TICKS;
    }

    /** Returns true, once per absence, if the replicas must distrust their state before they handle the message. */
    boolean onMessageOfNewConnection(long epochMillis) {
        readClock(epochMillis);
        boolean isAbsenceFound = hasSkippedTime;
        hasSkippedTime = false;
        return isAbsenceFound;
    }

    /** Returns whether the process may be in an absence that no message has confirmed or refuted yet. */
    boolean hasSkippedTime() {
        return hasSkippedTime;
    }

    private void readClock(long epochMillis) {
        if (epochMillis - lastEpochMillis > MAX_ABSENCE_MILLIS) {
            hasSkippedTime = true;
            ticksSinceSkip = 0;
        }
        lastEpochMillis = epochMillis;
    }
}
