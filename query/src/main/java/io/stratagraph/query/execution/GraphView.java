package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.IdSet;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The graph as the values of one query see it. Those values may be older than the query's own writes. */
final class GraphView {
    /** Hashing a smaller frontier costs more than its few repeated keys. */
    private static final int MIN_DEDUPLICATED_COUNT = 256;

    private static final int MAX_CACHED_HIT_COUNT = 256;

    private final GraphTransaction transaction;
    private final AdjacencyReader adjacency;
    private final RecordCache recordCache;
    /** The current version of each edge that the statement has changed. A removed edge has no properties. */
    private final Map<EdgeKey, EdgeRecord> changedEdges;

    /** The small and complete results of searches, which a step in the middle of a plan repeats for every row. */
    private final IdentityHashMap<Search, Page<Object>> searchResults = new IdentityHashMap<>(2);

    private final Set<EdgeKey> removedEdges;
    /** A removed vertex keeps its label, for a result that still refers to it. */
    private final Map<ElementId, VertexRecord> removedVertices;

    /** {@code memory} takes each change in the bytes that the view holds. */
    GraphView(GraphTransaction transaction, LongConsumer memory) {
        this.transaction = transaction;
        boolean isReadOnly = transaction.isReadOnly();
        this.changedEdges = isReadOnly ? Map.of() : new HashMap<>();
        this.removedEdges = isReadOnly ? Set.of() : new HashSet<>();
        this.removedVertices = isReadOnly ? Map.of() : new HashMap<>();
        this.recordCache = new RecordCache(isReadOnly, memory);
        this.adjacency = new AdjacencyReader(transaction.getReader(), memory);
    }

    /** Forgets the changed and removed elements. No value outlives its statement, and a new read includes all writes. */
    void startStatement() {
        if (hasChangedEdges()) {
            changedEdges.clear();
            removedEdges.clear();
            removedVertices.clear();
        }
    }

    boolean registerReturnedProperties() {
        return transaction.registerReturnedProperties();
    }

    boolean validatesResults() {
        return transaction.validatesResults();
    }

    RecordCache getRecordCache() {
        return recordCache;
    }

    AdjacencyReader getAdjacency() {
        return adjacency;
    }

    /** Returns the result of {@code search} for {@code node}, or an earlier one that no write since can have changed. */
    CompletableFuture<Page<Object>> searchOnce(Search node, Supplier<CompletableFuture<Page<Object>>> search) {
        Page<Object> cached = searchResults.get(node);
        return cached != null
                ? CompletableFuture.completedFuture(cached)
                : search.get().thenApply(page -> {
                    if (!page.hasNext() && page.items().size() <= MAX_CACHED_HIT_COUNT) {
                        searchResults.put(node, page);
                    }
                    return page;
                });
    }

    @Nullable
    Object findProperty(EdgeValue edge, String key) {
        return hasChangedEdges() ? getEdge(edge).properties().get(key) : edge.findProperty(key);
    }

    private boolean hasChangedEdges() {
        return !changedEdges.isEmpty() || !removedVertices.isEmpty();
    }

    EdgeRecord getEdge(EdgeValue edge) {
        EdgeRecord record = edge.getRecord();
        if (!hasChangedEdges()) {
            return record;
        }
        return isRemoved(record.key())
                ? new EdgeRecord(record.key(), Map.of())
                : changedEdges.getOrDefault(record.key(), record);
    }

    /**
     * Returns the label and at least {@code keys}, or all keys if that is null, of each of {@code vertices}.
     *
     * @param isValidated whether the commit must check that the keys are unchanged
     */
    CompletableFuture<List<VertexRecord>> loadVertices(
            List<VertexValue> vertices, @Nullable List<String> keys, boolean isValidated) {
        VertexRecord[] records = new VertexRecord[vertices.size()];
        Arrays.setAll(records, index -> vertices.get(index).findRecord(keys));
        GraphReader reader = isValidated ? transaction.getReader() : transaction.getPrefetchReader();
        return loadMissing(reader, vertices, keys, records, 0);
    }

    /** Like {@link #loadVertices}, with validation, for one window of vertices whose records no later step needs. */
    CompletableFuture<List<@Nullable VertexRecord>> readRecords(IdList ids, @Nullable List<String> keys) {
        VertexQuery query = new VertexQuery(List.of(), List.of(), true, keys);
        return readDistinct(ids, distinctIds -> transaction.getReader().readVertices(distinctIds, query));
    }

    /** Charges and returns the record at {@code index} of the result of {@link #readRecords}. The caller takes them in order. */
    VertexRecord takeRecord(IdList ids, List<@Nullable VertexRecord> records, int index) {
        if (index == 0) {
            recordCache.startRead();
        }
        VertexRecord loaded = records.get(index);
        VertexRecord record = loaded == null ? getRemovedVertex(ids.get(index)) : loaded;
        recordCache.chargeRecord(record);
        return record;
    }

    /** Fills the gaps in {@code records} from {@code start} on. Each read is charged before the next one starts. */
    private CompletableFuture<List<VertexRecord>> loadMissing(
            GraphReader reader,
            List<VertexValue> vertices,
            @Nullable List<String> keys,
            VertexRecord[] records,
            int start) {
        // Reads grow with the work done, so that one large value takes few round trips.
        int maxCount = Math.max(recordCache.getMaxReadSize(), start / 4);
        List<ElementId> missingIds = new ArrayList<>();
        int position = start;
        for (; position < records.length && missingIds.size() < maxCount; position++) {
            if (records[position] == null) {
                missingIds.add(vertices.get(position).getId());
            }
        }
        if (missingIds.isEmpty()) {
            return CompletableFuture.completedFuture(Arrays.asList(records));
        }
        int end = position;
        VertexQuery query = new VertexQuery(List.of(), List.of(), true, keys);
        return readDistinct(missingIds, ids -> reader.readVertices(ids, query)).thenCompose(loaded -> {
            if (start == 0) {
                recordCache.startRead();
            }
            for (int index = start, loadedIndex = 0; index < end; index++) {
                if (records[index] == null) {
                    VertexRecord record = loaded.get(loadedIndex++);
                    records[index] = record == null
                            ? getRemovedVertex(vertices.get(index).getId())
                            : record;
                    recordCache.addRecord(vertices.get(index), records[index], keys);
                }
            }
            return loadMissing(reader, vertices, keys, records, end);
        });
    }

    /** Returns the result of {@code read} for each of {@code ids}. It reads a repeated id of a large frontier once. */
    static <V extends @Nullable Object> CompletableFuture<List<V>> readDistinct(
            List<ElementId> ids, Function<List<ElementId>, CompletableFuture<List<V>>> read) {
        // Parallel edges lead to one vertex.
        if (ids.size() < MIN_DEDUPLICATED_COUNT
                && (ids.size() < 2 || !ids.getFirst().equals(ids.getLast()))) {
            return read.apply(ids);
        }
        IdList allIds = IdList.convertIds(ids);
        IdSet distinctIds = new IdSet(ids.size());
        int[] resultIndexes = new int[ids.size()];
        Arrays.setAll(resultIndexes, index -> distinctIds.addId(allIds, index));
        if (distinctIds.getMembers().size() == ids.size()) {
            return read.apply(allIds);
        }
        return read.apply(distinctIds.getMembers())
                .thenApply(results ->
                        Arrays.stream(resultIndexes).mapToObj(results::get).toList());
    }

    /** Returns the record of the vertex {@code id} if the statement has removed it, and its label alone satisfies {@code query}. */
    @Nullable
    VertexRecord findRemovedVertex(ElementId id, VertexQuery query) {
        VertexRecord record = removedVertices.get(id);
        return record != null && query.matches(record) ? record : null;
    }

    boolean hasRemovedVertices() {
        return !removedVertices.isEmpty();
    }

    private VertexRecord getRemovedVertex(ElementId id) {
        VertexRecord record = removedVertices.get(id);
        if (record == null) {
            throw new EvaluationException("Vertex with id %s was removed.".formatted(id));
        }
        return record;
    }

    /** Sets the only value of {@code key}; null removes the property. */
    void setProperty(ElementValue element, String key, @Nullable Object value) {
        switch (element) {
            case VertexValue vertex ->
                setValues(vertex, key, value == null ? List.of() : List.of(PropertyValue.of(value)));
            case EdgeValue edge -> updateEdge(edge, properties -> properties.compute(key, (_, _) -> value));
        }
    }

    void setValues(VertexValue vertex, String key, List<PropertyValue> values) {
        checkNotRemoved(vertex);
        searchResults
                .keySet()
                .removeIf(search -> !search.disjunctions().isEmpty()
                        || search.filter().getTestedKeys().includesKey(key));
        transaction.setProperty(vertex.getId(), key, values);
    }

    /** Sets the only value of each key of {@code changes}. An edge is copied once for all of them. */
    void setProperties(ElementValue element, Map<String, Object> changes) {
        if (element instanceof EdgeValue edge && !changes.isEmpty()) {
            updateEdge(edge, properties -> properties.putAll(changes));
        } else {
            changes.forEach((key, value) -> setProperty(element, key, value));
        }
    }

    private void updateEdge(EdgeValue edge, Consumer<Map<String, Object>> update) {
        checkNotRemoved(edge);
        EdgeRecord previous = getEdge(edge);
        Map<String, Object> properties = new LinkedHashMap<>(previous.properties());
        update.accept(properties);
        transaction.updateEdge(previous, properties);
        recordChange(new EdgeRecord(previous.key(), properties));
    }

    void addEdge(EdgeRecord edge) {
        transaction.addEdge(edge);
        adjacency.invalidateEndpoints(edge.key());
    }

    void addVertex(VertexRecord vertex, boolean isIdGenerated) {
        transaction.addVertex(vertex, isIdGenerated);

        searchResults.clear();
    }

    void removeEdge(EdgeValue edge) {
        EdgeRecord record = getEdge(edge);
        if (!isRemoved(record.key())) {
            transaction.removeEdge(record);
            removedEdges.add(record.key());
            recordChange(new EdgeRecord(record.key(), Map.of()));
        }
    }

    void removeVertex(VertexRecord vertex) {
        if (removedVertices.putIfAbsent(vertex.id(), new VertexRecord(vertex.id(), vertex.label(), Map.of())) == null) {
            transaction.dropVertex(vertex.id());
            adjacency.clearCache();
            searchResults.clear();
        }
    }

    boolean isRemoved(ElementValue element) {
        return switch (element) {
            case VertexValue vertex -> removedVertices.containsKey(vertex.getId());
            case EdgeValue edge -> isRemoved(edge.getRecord().key());
        };
    }

    void checkNotRemoved(ElementValue element) {
        if (isRemoved(element)) {
            throw new EvaluationException("%s with id %s was removed."
                    .formatted(element instanceof VertexValue ? "Vertex" : "Edge", element.id()));
        }
    }

    private boolean isRemoved(EdgeKey key) {
        return removedEdges.contains(key)
                || removedVertices.containsKey(key.outVertex())
                || removedVertices.containsKey(key.inVertex());
    }

    private void recordChange(EdgeRecord edge) {
        changedEdges.put(edge.key(), edge);
        adjacency.invalidateEndpoints(edge.key());
    }
}
