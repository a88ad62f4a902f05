package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import org.jspecify.annotations.Nullable;

/**
 * The read of the base of one entry, which collects its changes meanwhile.
 *
 * @param list null for a row
 * @param lockTimestamp the {@link Subscription#getNewestLockTimestamp} when the entry was created
 */
record Fill(
        long id,
        byte[] key,
        ElementId vertex,
        @Nullable ListShape list,
        Subscription subscription,
        CacheUpdater updater,
        long lockTimestamp,
        long deadlineNanos) {
    /** What the lists of one batch have in common. */
    record ListShape(Direction direction, String label, int maxLength) {}
}
