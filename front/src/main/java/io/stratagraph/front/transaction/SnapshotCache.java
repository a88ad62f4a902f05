package io.stratagraph.front.transaction;

import io.stratagraph.front.read.Snapshot;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a write transaction has read from its snapshot, so that neither later steps nor the commit read it again. Each
 * table stops growing at {@link #MAX_ENTRY_COUNT}; a miss costs only a read.
 */
final class SnapshotCache {
    private static final int MAX_ENTRY_COUNT = 2 * TransactionLimits.MAX_WRITE_COUNT;

    /** A vertex that is absent if {@code record} is null, and otherwise has all its properties or none. */
    private record Entry(@Nullable VertexRecord record, boolean isWhole) {}

    private final Snapshot snapshot;
    private final Map<ElementId, Entry> vertices = new HashMap<>();
    private final Map<ClaimKey, byte[]> claims = new HashMap<>();

    SnapshotCache(Snapshot snapshot) {
        this.snapshot = snapshot;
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
        VertexQuery query = needsProperties ? VertexQuery.WHOLE : VertexQuery.LABEL;
        return SnapshotCache.<ElementId, @Nullable VertexRecord>fillMissing(
                ids,
                records,
                missingIndexes,
                missingIds -> snapshot.readVertices(missingIds, query),
                (id, record) -> putVertex(id, new Entry(record, needsProperties || record == null)));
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

    int getEntryCount() {
        return vertices.size() + claims.size();
    }

    /** Remembers whole {@code records} that a search returned. */
    void addVertices(List<VertexRecord> records) {
        records.forEach(record -> putVertex(record.id(), new Entry(record, true)));
    }

    private void putVertex(ElementId id, Entry entry) {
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
