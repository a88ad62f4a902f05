package io.stratagraph.transaction.cache;

import java.time.Duration;

/**
 * The limits of a {@link FrontCache}.
 *
 * @param scope which keys may get an entry
 * @param capacityBytes the memory for entries, which the partitions share in proportion to their slots
 * @param shortListLength how many edges of a list are cached at first
 * @param longListLength how many are cached at most; see {@link ListLength}
 * @param maxChangeCount an entry with more changes that it cannot merge is removed
 * @param retention how long, at most, an entry still serves the snapshots from before a change
 * @param testsPerSample how many tested vertices a lane counts before it reports their filters; also the page size of a filter's scan
 */
public record CacheOptions(
        Scope scope,
        long capacityBytes,
        int shortListLength,
        int longListLength,
        int maxChangeCount,
        Duration retention,
        int testsPerSample) {
    public enum Scope {
        /** Only rows that pass a replicated filter. No stream is followed without a filter, and other reads bypass the cache. */
        FILTERS,
        ALL
    }

    public CacheOptions {
        if (capacityBytes < 1
                || shortListLength < 1
                || longListLength <= 2 * shortListLength
                || maxChangeCount < 1
                || testsPerSample < 1) {
            throw new IllegalArgumentException(
                    "Expected positive capacityBytes=%d, shortListLength=%d, maxChangeCount=%d and testsPerSample=%d, and longListLength=%d above twice the short one"
                            .formatted(capacityBytes, shortListLength, maxChangeCount, testsPerSample, longListLength));
        }
    }

    /** The list lengths are those that a storage node keeps in memory. */
    public static CacheOptions ofCapacity(long capacityBytes) {
        return new CacheOptions(Scope.ALL, capacityBytes, 32, 256, 64, Duration.ofMillis(100), 4_096);
    }

    public CacheOptions withTestsPerSample(int count) {
        return new CacheOptions(
                scope, capacityBytes, shortListLength, longListLength, maxChangeCount, retention, count);
    }

    public CacheOptions withScope(Scope newScope) {
        return new CacheOptions(
                newScope, capacityBytes, shortListLength, longListLength, maxChangeCount, retention, testsPerSample);
    }
}
