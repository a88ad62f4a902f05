package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.StreamMethods;
import java.util.Arrays;
import java.util.function.Predicate;

/** Adds each vertex for which a write locks a passing value to the {@link MatchSet}s of one partition. Performs no I/O. */
final class FilterUpdater {
    private final PartitionCache cache;
    private final ChangeDecoder decoder;

    /** For all sets together. */
    private final long maxSetBytes;

    FilterUpdater(PartitionCache cache, ChangeDecoder decoder) {
        this.cache = cache;
        this.decoder = decoder;
        this.maxSetBytes = cache.table.getCapacityBytes() / 3;
    }

    /** Returns a set that collects the changes that are locked from now on. */
    MatchSet addSet(ReplicatedFilter filter) {
        MatchSet set = new MatchSet(filter, cache.names.intern(filter.key));
        MatchSet[] sets = Arrays.copyOf(cache.getMatchSets(), cache.getMatchSets().length + 1);
        sets[sets.length - 1] = set;
        if (!cache.names.isFull()) {
            cache.setMatchSets(sets);
        }
        return set;
    }

    /** Removes the sets of other filters than {@code isRetained} accepts, and the overloaded ones. */
    void retainSets(Predicate<ReplicatedFilter> isRetained) {
        for (MatchSet set : cache.getMatchSets()) {
            if (!isRetained.test(set.filter) || isOverloaded(set)) {
                cache.setMatchSets(Arrays.stream(cache.getMatchSets())
                        .filter(other -> !other.equals(set))
                        .toArray(MatchSet[]::new));
            }
        }
        cache.table.setReservedBytes(countBytes());
    }

    /** Keeps only the sets that are complete with {@code missed}. */
    void resumeSets(StreamMethods.ResumePoint point, StreamMethods.MissedWrites missed) {
        cache.setMatchSets(Arrays.stream(cache.getMatchSets())
                .filter(set -> set.isScanned() && point.tests().contains(set.filter.test))
                .toArray(MatchSet[]::new));
        for (MatchSet set : cache.getMatchSets()) {
            Arrays.stream(missed.passingIdHashes()).forEach(set::addVertex);
            set.raiseTimestamp(missed.timestamp());
        }
    }

    boolean isOverloaded(MatchSet set) {
        return set.isSaturated() || (!set.isScanned() && countBytes() > maxSetBytes);
    }

    /** Takes a change of a row, which is omitted if {@code length} is 0. */
    void addChange(long idHash, byte[] events, int offset, int length) {
        for (MatchSet set : cache.getMatchSets()) {
            if (length == 0 || writesPassingValue(set, new ByteReader(events, offset, length))) {
                set.addVertex(idHash);
            }
        }
    }

    private long countBytes() {
        long byteCount = 0;
        for (MatchSet set : cache.getMatchSets()) {
            byteCount += set.getByteCount();
        }
        return byteCount;
    }

    private boolean writesPassingValue(MatchSet set, ByteReader change) {
        int operation = change.readByte();
        if (operation == ChangeEvents.DROP_VERTEX) {
            return false;
        }
        int keyOrLabel = decoder.readToken(change);
        if (operation == ChangeEvents.SET_PROPERTY) {
            return keyOrLabel == set.key && set.filter.test.testEncodedValues(change);
        }
        while (change.hasRemaining()) {
            int key = decoder.readToken(change);
            int length = change.readVarInt();
            if (key == set.key) {
                return set.filter.test.testEncodedValues(change);
            }
            change.skip(length);
        }
        return false;
    }
}
