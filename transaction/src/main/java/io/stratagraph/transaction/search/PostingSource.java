package io.stratagraph.transaction.search;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A sequence of unverified postings. One call may be in progress at a time. */
interface PostingSource {
    /** Returns at most {@code count} postings, and stops once they have {@code maxByteCount}. The result may be empty before the end. */
    CompletableFuture<List<byte[]>> take(int count, long maxByteCount);

    /** Returns true only if no posting remains. */
    boolean isExhausted();
}
