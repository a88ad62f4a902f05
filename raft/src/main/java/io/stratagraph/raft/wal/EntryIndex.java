package io.stratagraph.raft.wal;

import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.core.IncarnationTable;
import io.stratagraph.raft.core.LogBase;
import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.raft.core.LogPosition;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Everything about one group's entries but their commands: 12 bytes per entry, plus terms and members. */
final class EntryIndex {
    private static final int MIN_CAPACITY = 16;

    /** Maps the first index of each run of equal terms to that term. Holds a key {@code <= baseIndex}. */
    private final TreeMap<Long, Long> terms = new TreeMap<>();

    /** Holds a key {@code <= baseIndex}. */
    private final TreeMap<Long, GroupConfiguration> configurations = new TreeMap<>();

    /** The table after each entry that lists incarnations. Holds a key {@code <= baseIndex}. */
    private final TreeMap<Long, IncarnationTable> incarnations = new TreeMap<>();

    /** Element {@code i} describes the record of index {@code baseIndex + 1 + i}. Positions ascend. */
    private long[] positions = new long[MIN_CAPACITY];

    private int[] lengths = new int[MIN_CAPACITY];
    private int count;
    private long baseIndex;

    /** A copy of the last element of {@code terms}, which serves nearly all look-ups. */
    private long lastTermIndex;

    private long lastTerm;

    EntryIndex() {
        reset(LogBase.EMPTY);
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return baseIndex + count;
    }

    long getPosition(long index) {
        return positions[getSlot(index)];
    }

    int getLength(long index) {
        return lengths[getSlot(index)];
    }

    long getTerm(long index) {
        Objects.checkIndex(index - baseIndex, count + 1L);
        return index >= lastTermIndex ? lastTerm : getFloor(terms, index).getValue();
    }

    long findLastIndex(long maxIndex, long maxTerm) {
        long index = Math.min(maxIndex, getLastIndex());
        while (index >= baseIndex && getTerm(index) > maxTerm) {
            index = getFloor(terms, index).getKey() - 1;
        }
        return Math.max(index, 0);
    }

    /** Returns the last index whose record starts before {@code position}, or the base index. */
    long findLastIndexBefore(long position) {
        int slot = Arrays.binarySearch(positions, 0, count, position);
        return baseIndex + (slot >= 0 ? slot : -slot - 1);
    }

    LogBase describePrefix(long index) {
        Map.Entry<Long, GroupConfiguration> configuration = getFloor(configurations, index);
        return new LogBase(
                new LogPosition(getTerm(index), index),
                configuration.getValue(),
                configuration.getKey(),
                getFloor(incarnations, index).getValue());
    }

    void append(LogEntry entry, long position, int length) {
        if (count == positions.length) {
            positions = Arrays.copyOf(positions, count + count / 2);
            lengths = Arrays.copyOf(lengths, positions.length);
        }
        positions[count] = position;
        lengths[count++] = length;
        if (entry.term() != lastTerm) {
            terms.put(getLastIndex(), entry.term());
            reloadLastTerm();
        }
        if (entry.configuration() != null) {
            configurations.put(getLastIndex(), entry.configuration());
        }
        if (entry.activation() != null) {
            IncarnationTable previous = getFloor(incarnations, getLastIndex()).getValue();
            incarnations.put(getLastIndex(), previous.withActivation(getLastIndex(), entry.activation()));
        }
    }

    void truncateAfter(long index) {
        if (index < getLastIndex()) {
            count = getSlot(index + 1);
            terms.tailMap(index, false).clear();
            configurations.tailMap(index, false).clear();
            incarnations.tailMap(index, false).clear();
            reloadLastTerm();
        }
    }

    /** Discards the entries through {@code base}, and keeps the later ones. */
    void advanceBase(LogBase base) {
        int discardedCount = (int) Math.min(count, base.getIndex() - baseIndex);
        Map.Entry<Long, Long> nextTerm = terms.floorEntry(base.getIndex() + 1);
        count -= discardedCount;
        int end = discardedCount + Math.max(MIN_CAPACITY, count + count / 4);
        positions = Arrays.copyOfRange(positions, discardedCount, end);
        lengths = Arrays.copyOfRange(lengths, discardedCount, end);
        baseIndex = base.getIndex();
        terms.headMap(baseIndex, true).clear();
        terms.put(baseIndex, base.position().term());
        if (count > 0) {
            terms.put(baseIndex + 1, Objects.requireNonNull(nextTerm).getValue());
        }
        configurations.headMap(baseIndex, true).clear();
        configurations.put(base.configurationIndex(), base.configuration());
        incarnations.headMap(baseIndex, true).clear();
        incarnations.put(baseIndex, base.incarnations());
        reloadLastTerm();
    }

    void reset(LogBase base) {
        count = 0;
        baseIndex = base.getIndex();
        terms.clear();
        configurations.clear();
        incarnations.clear();
        advanceBase(base);
    }

    private int getSlot(long index) {
        return (int) Objects.checkIndex(index - baseIndex - 1, count);
    }

    private void reloadLastTerm() {
        lastTermIndex = terms.lastKey();
        lastTerm = getFloor(terms, lastTermIndex).getValue();
    }

    private static <V> Map.Entry<Long, V> getFloor(NavigableMap<Long, V> map, long index) {
        return Objects.requireNonNull(map.floorEntry(index));
    }
}
