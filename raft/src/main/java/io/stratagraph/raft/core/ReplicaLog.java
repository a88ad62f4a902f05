package io.stratagraph.raft.core;

import java.util.List;

/**
 * A replica's durable state. Changes are visible at once and become durable later, in order.
 *
 * <p>Invariant: {@code getBaseIndex() <= getLastIndex()} and {@code getDurableIndex() <= getLastIndex()}.
 */
public interface ReplicaLog {
    HardState getHardState();

    void saveHardState(HardState hardState);

    /** Returns the index of the last discarded entry. Its term is still known. */
    long getBaseIndex();

    long getLastIndex();

    long getDurableIndex();

    /** Returns the term of the entry at {@code index}, for {@code baseIndex <= index <= lastIndex}. */
    long getTerm(long index);

    /** Returns the highest index {@code <= maxIndex} whose term is {@code <= maxTerm}; below the base if none is known. */
    long findLastIndex(long maxIndex, long maxTerm);

    /** Describes the log through {@code index}, for {@code baseIndex <= index <= lastIndex}. */
    LogBase describePrefix(long index);

    /** Returns consecutive entries from {@code firstIndex}: at least one, and no more after {@code maxBytes}. */
    List<LogEntry> getEntries(long firstIndex, long lastIndex, int maxBytes);

    /** Stores {@code entry} at {@code index <= lastIndex + 1}, discarding the entries from that index on. */
    void append(long index, LogEntry entry);

    /** Discards every entry and continues after {@code base}. */
    void reset(LogBase base);

    /** Runs {@code task}, never before this method returns, once every change made so far is durable. */
    void runAfterSync(Runnable task);

    default LogPosition getLastPosition() {
        return new LogPosition(getTerm(getLastIndex()), getLastIndex());
    }

    /** Returns true if the log holds that entry or has discarded its index as committed. */
    default boolean contains(long index, long term) {
        return index < getBaseIndex() || (index <= getLastIndex() && getTerm(index) == term);
    }
}
