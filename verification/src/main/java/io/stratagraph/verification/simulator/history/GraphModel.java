package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reference graph: plain maps that one transaction at a time changes.
 *
 * <p>A write that the database must refuse sets {@link #getRejection} instead of taking effect.
 */
public final class GraphModel {
    private final Map<ElementId, VertexRecord> vertices;
    private final Map<EdgeKey, EdgeRecord> edges;
    private final Set<String> idempotencyKeys;
    private final boolean hasLostSchema;
    private @Nullable ErrorCode rejection;

    GraphModel(boolean hasLostSchema) {
        this(Map.of(), Map.of(), Set.of(), hasLostSchema);
    }

    private GraphModel(
            Map<ElementId, VertexRecord> vertices,
            Map<EdgeKey, EdgeRecord> edges,
            Set<String> idempotencyKeys,
            boolean hasLostSchema) {
        this.hasLostSchema = hasLostSchema;
        this.vertices = new TreeMap<>(vertices);
        this.edges = new HashMap<>(edges);
        this.idempotencyKeys = new HashSet<>(idempotencyKeys);
    }

    GraphModel copy() {
        GraphModel copy = new GraphModel(vertices, edges, idempotencyKeys, hasLostSchema);
        copy.rejection = rejection;
        return copy;
    }

    public Collection<VertexRecord> getVertices() {
        return vertices.values();
    }

    public Collection<EdgeRecord> getEdges() {
        return edges.values();
    }

    @Nullable
    VertexRecord findVertex(ElementId id) {
        return vertices.get(id);
    }

    @Nullable
    EdgeRecord findEdge(EdgeKey key) {
        return edges.get(key);
    }

    @Nullable
    ErrorCode getRejection() {
        return rejection;
    }

    void addVertex(VertexRecord vertex) {
        if (vertices.putIfAbsent(vertex.id(), vertex) != null) {
            rejection = ErrorCode.CONSTRAINT_VIOLATION;
        }
    }

    public void setProperty(ElementId id, String key, List<PropertyValue> values) {
        VertexRecord vertex = vertices.get(id);
        if (vertex == null) {
            rejection = ErrorCode.INVALID_REQUEST;
            return;
        }
        Map<String, List<PropertyValue>> properties = new TreeMap<>(vertex.properties());
        properties.compute(key, (ignored, oldValues) -> values.isEmpty() ? null : values);
        vertices.put(id, new VertexRecord(id, vertex.label(), properties));
    }

    void dropVertex(ElementId id) {
        vertices.remove(id);
        edges.keySet()
                .removeIf(key -> key.outVertex().equals(id) || key.inVertex().equals(id));
    }

    public void addEdge(EdgeRecord edge) {
        EdgeKey key = edge.key();
        if (!vertices.containsKey(key.outVertex()) || !vertices.containsKey(key.inVertex())) {
            rejection = ErrorCode.INVALID_REQUEST;
        } else if (key.supplied()
                && edges.keySet().stream().anyMatch(other -> other.localId().equals(key.localId()))) {
            rejection = ErrorCode.CONSTRAINT_VIOLATION;
        } else {
            edges.put(key, edge);
        }
    }

    /** Replaces the properties of an edge, or removes it if {@code properties} is null. */
    public void replaceEdge(EdgeKey key, @Nullable Map<String, Object> properties) {
        edges.computeIfPresent(key, (ignored, edge) -> properties == null ? null : new EdgeRecord(key, properties));
    }

    /** No schema change drops the index of a term search, so only the loss of the whole schema excuses its refusal. */
    void searchWithoutIndex() {
        if (!hasLostSchema) {
            throw new Violation("P1: an index of the schema is lost");
        }
        rejection = ErrorCode.INVALID_REQUEST;
    }

    void claimIdempotencyKey(String key) {
        if (!idempotencyKeys.add(key)) {
            throw new Violation("idempotencyKey=%s was applied twice".formatted(key));
        }
    }

    /** Returns whether two vertices share a value of a unique index that {@code isEnforced}. */
    boolean hasDuplicate(Schema schema, Predicate<IndexDefinition> isEnforced) {
        return schema.indexes().stream()
                .anyMatch(index -> index.unique() && isEnforced.test(index) && hasDuplicate(index));
    }

    private boolean hasDuplicate(IndexDefinition index) {
        Map<Object, ElementId> owners = new HashMap<>();
        for (VertexRecord vertex : vertices.values()) {
            for (Object value : listUniqueValues(index, vertex)) {
                if (vertex.label().equals(index.label())
                        && !owners.computeIfAbsent(value, _ -> vertex.id()).equals(vertex.id())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A composite value is unique only if it has every component. */
    private static List<?> listUniqueValues(IndexDefinition index, VertexRecord vertex) {
        List<List<Object>> components = index.properties().stream()
                .map(key -> PropertyValue.unwrapValues(vertex.getValues(key)))
                .toList();
        if (components.size() == 1) {
            return components.getFirst();
        }
        return components.stream().anyMatch(List::isEmpty) ? List.of() : List.of(components);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof GraphModel model
                && vertices.equals(model.vertices)
                && edges.equals(model.edges)
                && idempotencyKeys.equals(model.idempotencyKeys);
    }

    @Override
    public int hashCode() {
        return Objects.hash(vertices, edges);
    }
}
