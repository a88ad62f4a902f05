package io.stratagraph.transaction.read;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads all matching vertices or edges of a snapshot, partition by partition in slot order, and then in key order. A
 * partition is named here by its index among the snapshot's serving partitions, not by its id.
 *
 * <p>The first round trip reads a small chunk of every partition, which finishes a small graph and most limits. Later
 * round trips continue one partition at a time, which bounds the load that one scan puts on the cluster. A scan with a
 * property filter fails once it has examined {@link #MAX_SCANNED_COUNT} elements.
 */
public final class Scan<T> {
    /** Bounds the elements that a search by property examines when no index covers it. */
    private static final int MAX_SCANNED_COUNT = 1_000_000;

    private static final int CHUNK_SIZE = 4096;
    private static final int MIN_FIRST_CHUNK_SIZE = 64;

    /** Chunks beyond this total are not kept until their partition's turn, which nothing would charge, but read again then. */
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    /** An empty {@code cursor} continues from the start of the partition. */
    private record Chunk<T>(List<T> items, int examinedCount, byte @Nullable [] cursor) {
        Chunk<T> dropItems() {
            return new Chunk<>(List.of(), examinedCount, cursor);
        }
    }

    @FunctionalInterface
    private interface ChunkReader<T> {
        CompletableFuture<Chunk<T>> readChunk(int partition, int maxExamined, byte @Nullable [] cursor);
    }

    private final Snapshot snapshot;
    private final ChunkReader<T> reader;

    /** Tells the user how to avoid the scan; null if the scan has no work limit. */
    private final @Nullable Supplier<String> advice;

    private final List<Chunk<T>> chunks = new ArrayList<>();
    private long examinedCount;
    private long bufferedBytes;

    private Scan(Snapshot snapshot, @Nullable Supplier<String> advice, ChunkReader<T> reader) {
        this.snapshot = snapshot;
        this.advice = advice;
        this.reader = reader;
    }

    public static CompletableFuture<Page<VertexRecord>> scanVertices(Snapshot snapshot, VertexQuery query) {
        Supplier<String> advice =
                query.filters().isEmpty() ? null : () -> describeMissingIndex("", query.labels(), query.filters());
        FrontFilters filters = FrontFilters.trySplit(query);
        VertexQuery storageQuery = filters == null ? query : filters.storageQuery();
        CompletableFuture<Page<VertexRecord>> firstPage = new Scan<VertexRecord>(
                        snapshot,
                        advice,
                        (partition, maxExamined, cursor) -> snapshot.readPartition(
                                        partition, new ReadOperation.VertexScan(storageQuery, maxExamined, cursor))
                                .thenApply(ReadResult.VertexScan.class::cast)
                                .thenApply(page -> new Chunk<>(page.vertices(), page.examinedCount(), page.cursor())))
                .readFirstPage();
        return filters == null
                ? firstPage
                : firstPage.thenApply(page -> page.mapPages(records -> records.stream()
                        .map(filters::filterRecord)
                        .filter(Objects::nonNull)
                        .toList()));
    }

    public static CompletableFuture<Page<EdgeRecord>> scanEdges(
            Snapshot snapshot, List<String> labels, List<PropertyFilter> filters) {
        Supplier<String> advice = filters.isEmpty()
                ? null
                : () -> describeMissingIndex("element: edge, ", labels, filters) + ", or start from a vertex";
        return new Scan<EdgeRecord>(
                        snapshot,
                        advice,
                        (partition, maxExamined, cursor) -> snapshot.readPartition(
                                        partition, new ReadOperation.EdgeScan(labels, filters, maxExamined, cursor))
                                .thenApply(ReadResult.EdgeScan.class::cast)
                                .thenApply(page -> new Chunk<>(page.edges(), page.examinedCount(), page.cursor())))
                .readFirstPage();
    }

    private static String describeMissingIndex(String elementEntry, List<String> labels, List<PropertyFilter> filters) {
        String property = filters.getFirst().key();
        return !labels.isEmpty()
                ? "add the index %s with `schema apply`, and use a predicate that it serves"
                        .formatted(labels.stream()
                                .map(label -> "{%slabel: %s, property: %s}".formatted(elementEntry, label, property))
                                .collect(Collectors.joining(" and ")))
                : "name the label with hasLabel(), or add the index {%sproperty: %s} with `schema apply`"
                        .formatted(elementEntry, property);
    }

    private CompletableFuture<Page<T>> readFirstPage() {
        int chunkSize = Math.max(MIN_FIRST_CHUNK_SIZE, CHUNK_SIZE / snapshot.getPartitionCount());
        List<CompletableFuture<Chunk<T>>> reads = new ArrayList<>();
        for (int partition = 0; partition < snapshot.getPartitionCount(); partition++) {
            CompletableFuture<Chunk<T>> read = reader.readChunk(partition, chunkSize, null);
            reads.add(partition == 0 ? read : read.thenApply(this::bufferChunk));
        }
        snapshot.getCounters().countRoundTrip();
        return Futures.collectAll(reads).thenApply(firstChunks -> {
            firstChunks.forEach(chunk -> countChunk(chunk, chunkSize));
            chunks.addAll(firstChunks);
            return createPage(0);
        });
    }

    private Chunk<T> bufferChunk(Chunk<T> chunk) {
        long byteCount = RecordSizes.estimateRecordBytes(chunk.items());
        if (bufferedBytes + byteCount > MAX_BUFFERED_BYTES) {
            return new Chunk<>(List.of(), 0, new byte[0]);
        }
        bufferedBytes += byteCount;
        return chunk;
    }

    /** Returns the buffered items from {@code firstPartition} through the first partition that is unfinished. */
    private Page<T> createPage(int firstPartition) {
        List<T> items = new ArrayList<>();
        for (int partition = firstPartition; partition < chunks.size(); partition++) {
            items.addAll(chunks.get(partition).items());
            chunks.set(partition, chunks.get(partition).dropItems());
            if (chunks.get(partition).cursor() != null) {
                int unfinishedPartition = partition;
                return new Page<>(items, () -> continuePartition(unfinishedPartition));
            }
        }
        return Page.ofLast(items);
    }

    private CompletableFuture<Page<T>> continuePartition(int partition) {
        if (advice != null && examinedCount >= MAX_SCANNED_COUNT) {
            return CompletableFuture.failedFuture(StratagraphException.invalidRequest(
                    "No index covers the search, and its scan reached maxScannedCount=%d: %s"
                            .formatted(MAX_SCANNED_COUNT, advice.get())));
        }
        snapshot.getCounters().countRoundTrip();
        byte[] cursor = Objects.requireNonNull(chunks.get(partition).cursor());
        return reader.readChunk(partition, CHUNK_SIZE, cursor.length == 0 ? null : cursor)
                .thenApply(chunk -> {
                    countChunk(chunk, CHUNK_SIZE);
                    chunks.set(partition, chunk);
                    return createPage(partition);
                });
    }

    /** A chunk that has a cursor was full, even if its elements were few and large, or had other labels and are not reported. */
    private void countChunk(Chunk<T> chunk, int maxExamined) {
        examinedCount += chunk.examinedCount();
        snapshot.getCounters().keyReadCount += chunk.examinedCount();
        snapshot.getContext().recordWork(chunk.cursor() == null ? chunk.examinedCount() : maxExamined);
    }
}
