package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Bounds the {@link RetiredPostings} of all indexes of a node together. The index that has most loses its oldest ones. */
final class RetiredBudget {
    private static final int CACHE_BYTES_PER_RETIRED_BYTE = 8;
    private static final int CHECKS_PER_BUDGET = 16;

    private final long maxByteCount;
    private final Supplier<List<IndexPostings>> indexesSupplier;
    private long uncheckedBytes;

    RetiredBudget(long cacheBytes, Supplier<List<IndexPostings>> indexesSupplier) {
        this.maxByteCount = cacheBytes / CACHE_BYTES_PER_RETIRED_BYTE;
        this.indexesSupplier = indexesSupplier;
    }

    /** Takes each record that the node applies. */
    void chargeRecord(IntentRecord record) {
        uncheckedBytes += record.live() ? 0 : record.estimateByteCount();
        if (uncheckedBytes <= maxByteCount / CHECKS_PER_BUDGET) {
            return;
        }
        uncheckedBytes = 0;
        List<IndexPostings> indexes = indexesSupplier.get();
        while (indexes.stream().mapToLong(IndexPostings::getRetiredByteCount).sum() > maxByteCount) {
            IndexPostings largest =
                    Collections.max(indexes, Comparator.comparingLong(IndexPostings::getRetiredByteCount));
            largest.collectRetiredPostings(largest.getRetiredByteCount() * 3 / 4);
        }
    }
}
