package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;

/** Evaluates one query on cached entries. It belongs to one lane, and serves one read. */
sealed interface KeyLookup permits RowLookup, ListLookup {
    /**
     * Appends what a storage node would return for {@code id} at {@code timestamp}, or anything after a miss. A hit is right if
     * {@code partition} had closed {@code timestamp} before this call.
     */
    Outcome writeResult(PartitionCache partition, ElementId id, long timestamp, ByteWriter output);

    /** Returns how many entries of one vertex the query may use. */
    int getEntryCount();

    /** Returns the key of one of those entries, in a buffer that the next call overwrites. */
    ByteWriter createKey(ElementId id, int entryIndex);

    /** Distinguishes the misses of queries that use different entries of a vertex. */
    int hashEntries();
}
