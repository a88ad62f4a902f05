package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The vertices and edges that a request has seen, and the batch loading of vertex records.
 *
 * <p>Invariant: in a write transaction there is one object per element, so every reference to it sees every write. A
 * read-only transaction needs no identity, and forgets its vertices when they are many or large, so that a scan streams.
 */
final class ElementCache {
    private static final int MAX_READ_ONLY_VERTICES = 100_000;
    private static final int MAX_READ_ONLY_BYTES = 16 << 20;

    private final TransactionGraph graph;
    private final TransactionBridge bridge;
    private final Map<ElementId, StoredVertex> vertices = new HashMap<>();
    private final Map<EdgeKey, StoredEdge> edges = new HashMap<>();
    private final BatchSize batchSize = new BatchSize();
    private long loadedBytes;

    ElementCache(TransactionGraph graph, TransactionBridge bridge) {
        this.graph = graph;
        this.bridge = bridge;
    }

    /** Returns the object for {@code id} without reading it. */
    StoredVertex getVertex(ElementId id) {
        StoredVertex vertex = vertices.get(id);
        if (vertex == null) {
            if (vertices.size() >= MAX_READ_ONLY_VERTICES && bridge.isReadOnly()) {
                vertices.clear();
            }
            vertex = new StoredVertex(graph, id);
            vertices.put(id, vertex);
        }
        return vertex;
    }

    @Nullable
    StoredVertex findVertex(ElementId id) {
        return vertices.get(id);
    }

    /** Returns a new object for a vertex that the transaction creates, possibly with the id of one that it dropped. */
    StoredVertex addVertex(VertexRecord record) {
        StoredVertex vertex = new StoredVertex(graph, record.id());
        vertex.markCreated(record);
        vertices.put(record.id(), vertex);
        return vertex;
    }

    /** Returns the object for an edge that a read returned. A known edge keeps its state, which is at least as new. */
    StoredEdge getEdge(EdgeRecord record) {
        return bridge.isReadOnly()
                ? new StoredEdge(graph, record)
                : edges.computeIfAbsent(record.key(), _ -> new StoredEdge(graph, record));
    }

    StoredEdge addEdge(EdgeRecord record) {
        StoredEdge edge = new StoredEdge(graph, record);
        edge.markReadRegistered();
        edges.put(record.key(), edge);
        return edge;
    }

    /** Returns the object for a vertex that a search returned, in a page that was passed to {@link #recordLoad}. */
    StoredVertex addHit(VertexRecord hit) {
        StoredVertex vertex = getVertex(hit.id());
        vertex.setLoadedFromSearch(hit);
        return vertex;
    }

    void recordLoad(long byteCount) {
        if (loadedBytes > MAX_READ_ONLY_BYTES && bridge.isReadOnly()) {
            vertices.clear();
            loadedBytes = 0;
        }
        loadedBytes += byteCount;
    }

    /** Loads {@code missed}, and the members of its prefetch group that are not loaded. */
    void loadWithPrefetchGroup(StoredVertex missed) {
        // A batch loads the current objects, while a barrier may still hold ones from before the cache was cleared.
        StoredVertex current = vertices.get(missed.getId());
        if (current != null && current.isLoaded() && bridge.isReadOnly()) {
            missed.copyRecord(current);
            return;
        }
        List<ElementId> ids = missed.selectBatch(batchSize.get(), id -> {
            StoredVertex member = vertices.get(id);
            return member == null || !member.isLoaded();
        });
        batchSize.recordBatch(ids.size());
        graph.getBudget().charge(ids.size());
        List<@Nullable VertexRecord> records = bridge.read(reader -> reader.readVertices(ids, VertexQuery.WHOLE));
        recordLoad(graph.getBudget().chargeRecords(records));
        missed.setLoaded(records.getFirst());
        for (int index = 1; index < ids.size(); index++) {
            getVertex(ids.get(index)).setLoaded(records.get(index));
        }
    }
}
