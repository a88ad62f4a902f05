package io.stratagraph.protocol.audit;

import java.util.NavigableSet;
import java.util.TreeSet;

/** The smallest hashes of a set of records. Samples of two sets have the same records wherever their ranges overlap. */
final class HashSample {
    private static final int MAX_SIZE = 4_096;

    private final NavigableSet<Long> hashes = new TreeSet<>();

    void addHash(long hash) {
        if (covers(hash) && hashes.add(hash) && hashes.size() > MAX_SIZE) {
            hashes.pollLast();
        }
    }

    /** Returns whether the samples show a record of {@code other} that this set lacks. */
    boolean lacksAnyOf(HashSample other) {
        return countMissingHashes(other) > 0;
    }

    /** Estimates whether this set lacks more than half of the records of {@code other}. */
    boolean lacksMostOf(HashSample other) {
        return countMissingHashes(other)
                > other.hashes.stream().filter(hashes::contains).count();
    }

    private long countMissingHashes(HashSample other) {
        return other.hashes.stream()
                .filter(hash -> covers(hash) && !hashes.contains(hash))
                .count();
    }

    private boolean covers(long hash) {
        return hashes.size() < MAX_SIZE || hash <= hashes.last();
    }
}
