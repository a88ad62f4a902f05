package io.stratagraph.protocol.index;

import org.jspecify.annotations.Nullable;

/**
 * Asks one replica of a shard for a superset of the postings that were live at {@code readTimestamp}. A replica that
 * lags or is building the index fails it at once as retryable.
 *
 * @param epoch the recovery epoch of {@code readTimestamp}
 * @param ranges for a later page, only what remains after the previous one
 * @param fuzzyWord if set, only word keys that match it qualify, and the direction is ascending
 */
public record SearchRequest(
        int shardId,
        int indexId,
        long epoch,
        long readTimestamp,
        KeyRanges ranges,
        @Nullable FuzzyWord fuzzyWord,
        boolean descending,
        int maxPostingCount) {
    public static final int MAX_POSTING_COUNT = 4096;
}
