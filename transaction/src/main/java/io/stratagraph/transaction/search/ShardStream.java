package io.stratagraph.transaction.search;

import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.SearchRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The candidate postings of one scan in one shard, read page by page. Any replica can serve any page. */
final class ShardStream {
    private final ShardRouter router;
    private final int shardId;
    private final IndexScan scan;
    private final long timestamp;
    private final boolean descending;
    private final ArrayDeque<byte[]> buffer = new ArrayDeque<>();
    private long bufferedBytes;

    /** The part of the scan's ranges that no page has covered. */
    private KeyRanges remainingRanges;

    ShardStream(ShardRouter router, int shardId, IndexScan scan, long timestamp, boolean descending) {
        this.router = router;
        this.shardId = shardId;
        this.scan = scan;
        this.timestamp = timestamp;
        this.descending = descending;
        this.remainingRanges = scan.ranges();
    }

    /** Appends the next page to the buffer. The page may be empty although more follow. */
    CompletableFuture<Void> fetchPage(int maxPostingCount) {
        SearchRequest request = new SearchRequest(
                shardId,
                scan.index().id(),
                router.getEpoch(timestamp),
                timestamp,
                remainingRanges,
                scan.fuzzyWord(),
                descending,
                maxPostingCount);
        return router.search(request).thenAccept(page -> {
            for (byte[] posting : page.postings()) {
                buffer.add(posting);
                bufferedBytes += posting.length;
            }
            byte[] cursor = page.cursor();
            remainingRanges = cursor == null ? KeyRanges.EMPTY : remainingRanges.getRemainder(cursor, descending);
        });
    }

    boolean hasMorePages() {
        return !remainingRanges.isEmpty();
    }

    /** Returns whether the next posting, or that there is none, is known only after {@link #fetchPage}. */
    boolean needsPage() {
        return buffer.isEmpty() && hasMorePages();
    }

    int getBufferedCount() {
        return buffer.size();
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    byte @Nullable [] peek() {
        return buffer.peek();
    }

    byte[] remove() {
        bufferedBytes -= buffer.element().length;
        return buffer.remove();
    }

    Collection<byte[]> getBuffer() {
        return buffer;
    }

    void retainPostings(Predicate<byte[]> test) {
        buffer.removeIf(test.negate());
        bufferedBytes = buffer.stream().mapToLong(posting -> posting.length).sum();
    }
}
