package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a write transaction has read from its snapshot, so that neither later steps nor the commit read it again. Each
 * table stops growing at {@link #MAX_ENTRY_COUNT}; a miss costs only a read.
 */
final class SnapshotCache {
    private static final int MAX_ENTRY_COUNT = 2 * TransactionLimits.MAX_WRITE_COUNT;

    /** The records above the first size are dropped whenever their total exceeds the second. */
    private static final int MIN_LARGE_RECORD_BYTES = 1 << 10;

    private static final int MAX_LARGE_RECORD_BYTES = 8 << 20;

    /** Bounds the vertices per request, the lists, and the edges per list that a batch of contended requests shares. */
    private static final int MAX_SHARED_COUNT = 128;

    /** A vertex that is absent if {@code record} is null, and otherwise has all its properties or none. */
    private record Entry(@Nullable VertexRecord record, boolean isWhole) {}

    /** The edges of {@code vertex} with the neighbor that {@code query} names. */
    private record Pair(ElementId vertex, AdjacencyQuery query) {}

    private final Snapshot snapshot;
    private final Map<ElementId, Entry> vertices = new HashMap<>();
    private final Map<ClaimKey, byte[]> claims = new HashMap<>();

    private final Map<AdjacencyQuery, List<Page<EdgeRecord>>> contendedLists = new HashMap<>();
    private final Map<Pair, Page<EdgeRecord>> pairs = new HashMap<>();
    private final List<ElementId> largeVertexIds = new ArrayList<>();
    private final VertexQuery propertyQuery;
    private long largeRecordBytes;
    private @Nullable ElementId contendedVertex;

    /** A record with the keys of {@code propertyQuery} counts as whole. */
    SnapshotCache(Snapshot snapshot, VertexQuery propertyQuery) {
        this.snapshot = snapshot;
        this.propertyQuery = propertyQuery;
    }

    /**
     * Returns the record, or null, for each of {@code ids}. Without {@code needsProperties} a record may have only its
     * label, and the read does not wait for pending property writes.
     */
    CompletableFuture<List<@Nullable VertexRecord>> readVertices(List<ElementId> ids, boolean needsProperties) {
        List<@Nullable VertexRecord> records = new ArrayList<>(ids.size());
        List<Integer> missingIndexes = new ArrayList<>();
        for (ElementId id : ids) {
            Entry entry = vertices.get(id);
            if (entry == null || (needsProperties && !entry.isWhole)) {
                missingIndexes.add(records.size());
            }
            records.add(entry == null ? null : entry.record);
        }
        VertexQuery query = needsProperties ? propertyQuery : VertexQuery.LABEL;
        return SnapshotCache.<ElementId, @Nullable VertexRecord>fillMissing(
                ids,
                records,
                missingIndexes,
                missingIds -> snapshot.readVertices(missingIds, query),
                (id, record) -> putVertex(id, new Entry(record, needsProperties || record == null)));
    }

    boolean isKnownPresent(ElementId id) {
        Entry entry = vertices.get(id);
        return entry != null && entry.record != null;
    }

    boolean isKnownAbsent(ElementId id) {
        Entry entry = vertices.get(id);
        return entry != null && entry.record == null;
    }

    /** Returns the value, or an empty array, for each of {@code keys}. */
    CompletableFuture<List<byte[]>> readClaims(List<ClaimKey> keys) {
        List<byte[]> values = new ArrayList<>(keys.size());
        List<Integer> missingIndexes = new ArrayList<>();
        for (ClaimKey key : keys) {
            byte[] value = claims.get(key);
            if (value == null) {
                missingIndexes.add(values.size());
            }
            values.add(value == null ? new byte[0] : value);
        }
        return fillMissing(keys, values, missingIndexes, snapshot::readClaims, (key, value) -> {
            if (claims.size() < MAX_ENTRY_COUNT) {
                claims.put(key, value);
            }
        });
    }

    /** Reads whole edges. The short lists at the vertex of {@link #prefetchForBatch} are read once per query, and so are those of a pair. */
    CompletableFuture<List<Page<EdgeRecord>>> readEdges(List<ElementId> ids, AdjacencyQuery query) {
        if (query.neighbor() != null) {
            return readPairs(ids, query);
        }
        if (ids.size() != 1 || !ids.getFirst().equals(contendedVertex) || query.limit() > MAX_SHARED_COUNT) {
            return snapshot.readEdges(ids, query);
        }
        List<Page<EdgeRecord>> cached = contendedLists.get(query);
        return cached != null
                ? CompletableFuture.completedFuture(cached)
                : snapshot.readEdges(ids, query).thenApply(pages -> {
                    if (contendedLists.size() < MAX_SHARED_COUNT) {
                        contendedLists.put(query, pages);
                    }
                    return pages;
                });
    }

    private CompletableFuture<List<Page<EdgeRecord>>> readPairs(List<ElementId> ids, AdjacencyQuery query) {
        List<Page<EdgeRecord>> pages = new ArrayList<>(ids.size());
        List<Integer> missingIndexes = new ArrayList<>();
        for (ElementId id : ids) {
            Page<EdgeRecord> page = pairs.get(new Pair(id, query));
            if (page == null) {
                missingIndexes.add(pages.size());
            }
            pages.add(page == null ? Page.ofLast(List.of()) : page);
        }
        return fillMissing(
                ids, pages, missingIndexes, missingIds -> snapshot.readEdges(missingIds, query), (id, page) -> {
                    if (pairs.size() < MAX_ENTRY_COUNT
                            && !page.hasNext()
                            && RecordSizes.estimateRecordBytes(page.items()) <= MIN_LARGE_RECORD_BYTES) {
                        pairs.put(new Pair(id, query), page);
                    }
                });
    }

    /** Returns some of the vertices that were read, each with whether its properties were. */
    Map<ElementId, Boolean> sampleVertices() {
        return vertices.entrySet().stream()
                .limit(MAX_SHARED_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().isWhole));
    }

    /** Reads the {@link #sampleVertices} of the earlier attempts of requests that contend for {@code vertex}, in one round trip. */
    CompletableFuture<Void> prefetchForBatch(ElementId vertex, Stream<Map<ElementId, Boolean>> samples) {
        contendedVertex = vertex;
        Map<Boolean, List<ElementId>> idsByWholeness = samples.flatMap(sample -> sample.entrySet().stream())
                .distinct()
                .collect(Collectors.partitioningBy(
                        Map.Entry::getValue, Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
        return CompletableFuture.allOf(idsByWholeness.entrySet().stream()
                .map(ids -> readVertices(ids.getValue(), ids.getKey()))
                .toArray(CompletableFuture<?>[]::new));
    }

    long getLargeRecordBytes() {
        return largeRecordBytes;
    }

    int getEntryCount() {
        return vertices.size() + claims.size() + pairs.size();
    }

    /** Remembers whole {@code records} that a search returned. */
    void addVertices(List<VertexRecord> records) {
        records.forEach(record -> putVertex(record.id(), new Entry(record, true)));
    }

    private void putVertex(ElementId id, Entry entry) {
        long byteCount = entry.record == null ? 0 : RecordSizes.estimateVertexBytes(entry.record);
        if (byteCount > MIN_LARGE_RECORD_BYTES) {
            if (largeRecordBytes > MAX_LARGE_RECORD_BYTES) {
                largeVertexIds.forEach(vertices::remove);
                largeVertexIds.clear();
                largeRecordBytes = 0;
            }
            largeVertexIds.add(id);
            largeRecordBytes += byteCount;
        }
        if (vertices.size() < MAX_ENTRY_COUNT) {
            vertices.merge(id, entry, (old, added) -> old.isWhole ? old : added);
        }
    }

    private static <K, V extends @Nullable Object> CompletableFuture<List<V>> fillMissing(
            List<K> keys,
            List<V> values,
            List<Integer> missingIndexes,
            Function<List<K>, CompletableFuture<List<V>>> reader,
            BiConsumer<K, V> store) {
        if (missingIndexes.isEmpty()) {
            return CompletableFuture.completedFuture(values);
        }
        List<K> missingKeys = new ArrayList<>(missingIndexes.size());
        missingIndexes.forEach(index -> missingKeys.add(keys.get(index)));
        return reader.apply(missingKeys).thenApply(readValues -> {
            for (int index = 0; index < missingKeys.size(); index++) {
                values.set(missingIndexes.get(index), readValues.get(index));
                store.accept(missingKeys.get(index), readValues.get(index));
            }
            return values;
        });
    }
}
