package io.stratagraph.raft.core;

/** The term and index of an entry, ordered as Raft orders the ends of two logs. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition ZERO = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public static LogPosition max(LogPosition first, LogPosition second) {
        return first.compareTo(second) >= 0 ? first : second;
    }
}
