package io.stratagraph.protocol.audit;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The smallest hashes of a set of records. Samples of two sets have the same records wherever their ranges overlap. */
final class HashSample {
    private static final int MAX_SIZE = 4_096;

    private final NavigableSet<Long> hashes = new TreeSet<>();

    /** The hashes of other samples that are above this one's range, and that a second pass over this set has not found so far. */
    private final Set<Long> absentHashes = new HashSet<>();

    private final Set<Long> foundHashes = new HashSet<>();

    void addHash(long hash) {
        if (covers(hash) && hashes.add(hash) && hashes.size() > MAX_SIZE) {
            hashes.pollLast();
        }
    }

    /**
     * Prepares a second pass over this set, which must give all its hashes to {@link #markPresent}. Without one, a much smaller set has
     * too few hashes in this sample's range. Returns whether {@code other} needs that pass.
     */
    boolean prepareLookup(HashSample other) {
        return absentHashes.addAll(
                other.hashes.stream().filter(hash -> !covers(hash)).toList());
    }

    void markPresent(long hash) {
        if (absentHashes.remove(hash)) {
            foundHashes.add(hash);
        }
    }

    /** Returns whether the samples show a record of {@code other} that this set lacks. */
    boolean lacksAnyOf(HashSample other) {
        return countMissingHashes(other) > 0;
    }

    /** Estimates whether this set lacks more than half of the records of {@code other}. */
    boolean lacksMostOf(HashSample other) {
        return countMissingHashes(other)
                > other.hashes.stream()
                        .filter(hash -> hashes.contains(hash) || foundHashes.contains(hash))
                        .count();
    }

    private long countMissingHashes(HashSample other) {
        return other.hashes.stream()
                .filter(hash -> covers(hash) ? !hashes.contains(hash) : absentHashes.contains(hash))
                .count();
    }

    private boolean covers(long hash) {
        return hashes.size() < MAX_SIZE || hash <= hashes.last();
    }
}
