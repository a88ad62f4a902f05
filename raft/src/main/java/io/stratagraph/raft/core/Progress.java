package io.stratagraph.raft.core;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A leader's knowledge of one incarnation of a follower, and the flow control towards it. */
final class Progress {
    private static final int MAX_APPEND_BYTES = 1 << 20;
    private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;
    private static final int MAX_IN_FLIGHT_MESSAGES = 1024;

    /** See {@link #isCollectingEntries}. */
    private static final int IN_FLIGHT_ENTRIES_PER_SENT_ENTRY = 4;

    private record InFlight(long firstIndex, long lastIndex, long byteCount) {}

    final String name;

    /** {@link Message#ANY_INCARNATION} until the follower has responded. */
    long incarnation;

    /** The follower has durably stored the leader's log through this index. Invariant: {@code matchIndex < nextIndex}. */
    long matchIndex;

    long nextIndex;
    long appliedIndex;

    /** While set, {@code nextIndex} is a guess, and only empty appends are sent. */
    boolean isProbing;

    boolean isActive;
    boolean isStateMissing;

    /** The entry that activates this incarnation, or 0. */
    long activationIndex;

    /** Whether this incarnation voted in the leader's unanimous election, which makes the first entry its activation. */
    boolean isElector;

    int ticksSinceResponse;

    /** The index of the snapshot that is being sent, or 0. */
    long snapshotIndex;

    int snapshotDelayTicks;

    /** Set from the start of a snapshot until the follower has caught up on the entries after it. */
    boolean isRebuilding;

    /** Set from a probe or a silence until an append reaches the end of the log. */
    private @Nullable RepairPacer backlogPacer;

    /** The size of the backlog's append that the follower has not yet received, or 0. */
    private long backlogBytesInTransit;

    private long lastSentTick;

    private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
    private long inFlightBytes;

    Progress(String name, long nextIndex) {
        this.name = name;
        this.nextIndex = nextIndex;
    }

    /** Forgets everything that the previous incarnation reported. */
    void replaceIncarnation(long newIncarnation) {
        incarnation = newIncarnation;
        matchIndex = 0;
        appliedIndex = 0;
        isStateMissing = false;
        deactivate();
    }

    /** Makes the follower count for nothing until a new entry lists it. */
    void deactivate() {
        isActive = false;
        activationIndex = 0;
        isElector = false;
    }

    /** Returns the activation index once the follower may be told of it, and 0 before. */
    long getEffectiveActivationIndex(long confirmedIndex) {
        return activationIndex <= confirmedIndex ? activationIndex : 0;
    }

    boolean isWindowOpen() {
        return !isProbing
                && backlogBytesInTransit == 0
                && inFlightBytes < MAX_IN_FLIGHT_BYTES
                && inFlight.size() < MAX_IN_FLIGHT_MESSAGES;
    }

    /**
     * Returns whether the next append waits for more entries, an acknowledgement or the next tick. An append must have a quarter as
     * many entries as are unacknowledged, so a follower that falls behind gets fewer and larger appends, not a growing queue of them.
     */
    boolean isCollectingEntries(long lastLogIndex, long tick) {
        return tick == lastSentTick
                && !inFlight.isEmpty()
                && lastLogIndex + 1 - nextIndex
                        < (nextIndex - inFlight.getFirst().firstIndex()) / IN_FLIGHT_ENTRIES_PER_SENT_ENTRY;
    }

    int getMaxAppendBytes() {
        return backlogPacer == null ? MAX_APPEND_BYTES : backlogPacer.getMessageBytes();
    }

    /** Returns whether the next append waits for the receipt of the last one. */
    boolean isAwaitingReceipt() {
        return backlogBytesInTransit > 0;
    }

    void onSent(int entryCount, long byteCount, long lastLogIndex, long tick) {
        nextIndex += entryCount;
        inFlight.add(new InFlight(nextIndex - entryCount, nextIndex - 1, byteCount));
        inFlightBytes += byteCount;
        lastSentTick = tick;
        if (nextIndex > lastLogIndex) {
            backlogPacer = null;
        } else if (backlogPacer != null) {
            backlogBytesInTransit = byteCount;
        }
    }

    void onAccepted(long verifiedIndex, long durableIndex, long tick) {
        matchIndex = Math.max(matchIndex, durableIndex);
        if (verifiedIndex >= nextIndex - 1) {
            nextIndex = verifiedIndex + 1;
            isProbing = false;
            if (backlogPacer != null && isAwaitingReceipt()) {
                backlogPacer.recordRoundTrip(backlogBytesInTransit, (tick - lastSentTick) * Timing.TICK_NANOS);
                backlogBytesInTransit = 0;
            }
        }
        while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= matchIndex) {
            inFlightBytes -= inFlight.removeFirst().byteCount();
        }
    }

    void paceBacklog() {
        if (backlogPacer == null) {
            backlogPacer = new RepairPacer();
        }
    }

    void probeAfter(long index) {
        nextIndex = Math.max(matchIndex, index) + 1;
        isProbing = true;
        inFlight.clear();
        inFlightBytes = 0;
        backlogPacer = new RepairPacer();
        backlogBytesInTransit = 0;
    }
}
