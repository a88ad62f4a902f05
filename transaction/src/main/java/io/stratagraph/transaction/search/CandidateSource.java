package io.stratagraph.transaction.search;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines the shards of one scan into one sequence of unverified postings. The sequence does not depend on page sizes.
 *
 * <p>An ordered scan merges the shards, and emits a posting only while every shard that has more pages has a buffered
 * one. An unordered scan drains one shard after another, so a limit that the first shard fills costs one message.
 */
final class CandidateSource implements PostingSource {
    /** Covers the variation of a shard's share of a merged page. */
    private static final int MERGE_PAGE_SLACK = 8;

    private final IndexScan scan;
    private final List<ShardStream> streams = new ArrayList<>();
    private final @Nullable Comparator<byte[]> mergeOrder;
    private final FanOutPredictor predictor;
    private final ShardRouter router;
    private final long timestamp;
    private final Order order;
    private boolean started;

    CandidateSource(IndexScan scan, ShardRouter router, FanOutPredictor predictor, long timestamp, Order order) {
        this.scan = scan;
        this.predictor = predictor;
        this.router = router;
        this.timestamp = timestamp;
        this.order = order;
        this.mergeOrder = order == Order.NONE ? null : scan.createPostingOrder(order == Order.DESCENDING);
        List<ShardPlacement> shards = router.getShards();
        int shardCount = shards.size();
        // Equal searches start at the same shard, so that range() pages through one sequence.
        int firstShardIndex = Math.floorMod(scan.ranges().getContentHash(), shardCount);
        List<IndexScan> parts =
                order == Order.NONE ? List.of(scan) : scan.splitIntoSortedParts(order == Order.DESCENDING);
        for (int i = 0; i < shardCount; i++) {
            int shardId = shards.get((firstShardIndex + i) % shardCount).id();
            for (IndexScan part : parts) {
                streams.add(new ShardStream(router, shardId, part, timestamp, order == Order.DESCENDING));
            }
        }
    }

    /** The order of the sequence by key. */
    enum Order {
        NONE,
        ASCENDING,
        DESCENDING
    }

    IndexScan getScan() {
        return scan;
    }

    /** Starts a new sequence of the postings of the same index in {@code ranges}. */
    CandidateSource openRanges(KeyRanges ranges, Order rangeOrder) {
        return new CandidateSource(scan.withRanges(ranges), router, predictor, timestamp, rangeOrder);
    }

    /** Starts a new sequence of the postings that follow those of {@code key} in this ordered one. */
    CandidateSource openAfterKey(byte[] key) {
        boolean isDescending = order == Order.DESCENDING;
        KeyRanges values = scan.ranges().intersect(KeyRanges.ALL_VALUES);
        if (key[0] == IndexKeys.MULTI_VALUED) {
            return openRanges(values, order);
        }
        KeyRange all = KeyRanges.ALL_VALUES.ranges().getFirst();
        return openRanges(
                values.intersect(KeyRanges.of(
                        isDescending
                                ? new KeyRange(all.from(), key)
                                : new KeyRange(KeyRange.ofPrefix(key).to(), all.to()))),
                order);
    }

    /** Reads until the scan has ended, or more than {@code count} postings or {@code maxByteCount} bytes are buffered. */
    CompletableFuture<Void> bufferPostings(int count, long maxByteCount) {
        int missingCount = count
                + 1
                - streams.stream().mapToInt(ShardStream::getBufferedCount).sum();
        return missingCount <= 0 || getRemainingCount() < Integer.MAX_VALUE || getBufferedBytes() > maxByteCount
                ? CompletableFuture.completedFuture(null)
                : probe(Math.max(missingCount, count / 2)).thenCompose(_ -> bufferPostings(count, maxByteCount));
    }

    /** Returns the vertices of the buffered postings. */
    Set<ElementId> collectBufferedIds() {
        Set<ElementId> ids = new HashSet<>();
        streams.forEach(stream -> stream.getBuffer().forEach(posting -> ids.add(Postings.getVertexId(posting))));
        return ids;
    }

    /** Discards the buffered postings whose vertex fails {@code test}. */
    void retainBufferedIds(Predicate<ElementId> test) {
        streams.forEach(stream -> stream.retainPostings(posting -> test.test(Postings.getVertexId(posting))));
    }

    @Override
    public boolean isExhausted() {
        return getRemainingCount() == 0;
    }

    /** Reads one more page of every shard, to learn the size of the scan. */
    CompletableFuture<Void> probe(int maxPostingCount) {
        started = true;
        return fetchPagesIf(ShardStream::hasMorePages, streams, maxPostingCount / streams.size() + MERGE_PAGE_SLACK);
    }

    /** Returns the number of postings that remain, or {@link Integer#MAX_VALUE} while a shard has more pages. */
    int getRemainingCount() {
        int count = 0;
        for (ShardStream stream : streams) {
            if (stream.hasMorePages()) {
                return Integer.MAX_VALUE;
            }
            count += stream.getBufferedCount();
        }
        return count;
    }

    long getBufferedBytes() {
        return streams.stream().mapToLong(ShardStream::getBufferedBytes).sum();
    }

    /** Returns fewer than {@code count} postings only at the end, or once they have {@code maxByteCount}. */
    @Override
    public CompletableFuture<List<byte[]>> take(int count, long maxByteCount) {
        return fillPostings(new ArrayList<>(), count, maxByteCount);
    }

    private CompletableFuture<List<byte[]>> fillPostings(List<byte[]> postings, int count, long maxByteCount) {
        long remainingBytes = maxByteCount;
        while (postings.size() < count && remainingBytes > 0) {
            ShardStream stream = mergeOrder == null ? findFirstUnfinished() : findNextInOrder(mergeOrder);
            if (stream == null) {
                break;
            }
            if (stream.needsPage()) {
                long laterBytes = remainingBytes;
                return fetchPages(count - postings.size())
                        .thenCompose(ignored -> fillPostings(postings, count, laterBytes));
            }
            postings.add(stream.remove());
            remainingBytes -= postings.getLast().length;
        }
        return CompletableFuture.completedFuture(postings);
    }

    private @Nullable ShardStream findFirstUnfinished() {
        for (ShardStream stream : streams) {
            if (stream.getBufferedCount() > 0 || stream.hasMorePages()) {
                return stream;
            }
        }
        return null;
    }

    /** Returns a stream that needs a page, or else the one with the first posting. */
    private @Nullable ShardStream findNextInOrder(Comparator<byte[]> order) {
        ShardStream first = null;
        byte[] firstPosting = null;
        for (ShardStream stream : streams) {
            if (stream.needsPage()) {
                return stream;
            }
            byte[] posting = stream.peek();
            if (posting != null && (firstPosting == null || order.compare(posting, firstPosting) < 0)) {
                first = stream;
                firstPosting = posting;
            }
        }
        return first;
    }

    private CompletableFuture<Void> fetchPages(int missingCount) {
        if (mergeOrder != null) {
            return fetchNeededPages(
                    streams, Math.min(missingCount, 2 * missingCount / streams.size() + MERGE_PAGE_SLACK));
        }
        if (started) {
            return fetchNeededPages(streams, missingCount);
        }
        started = true;
        ShardStream first = streams.getFirst();
        return fetchNeededPages(predictor.expectsFullPage(scan) ? List.of(first) : streams, missingCount)
                .thenRun(() -> predictor.recordFirstPage(scan, first.getBufferedCount() >= missingCount));
    }

    private static CompletableFuture<Void> fetchNeededPages(List<ShardStream> streams, int pageSize) {
        return fetchPagesIf(ShardStream::needsPage, streams, pageSize);
    }

    private static CompletableFuture<Void> fetchPagesIf(
            Predicate<ShardStream> condition, List<ShardStream> streams, int pageSize) {
        List<CompletableFuture<Void>> pages = new ArrayList<>(streams.size());
        for (ShardStream stream : streams) {
            if (condition.test(stream)) {
                pages.add(stream.fetchPage(Math.min(pageSize, SearchRequest.MAX_POSTING_COUNT)));
            }
        }
        return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new));
    }
}
