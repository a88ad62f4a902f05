package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.AppendedValues;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The buffered writes of one transaction, as net changes per vertex and per edge. Performs no I/O.
 *
 * <p>Every operation takes amortized constant time. The look-up tables over edges are filled only when something reads
 * them, so a transaction that only adds edges pays for a list append.
 */
final class WriteSet {
    private record Endpoint(ElementId vertex, Direction direction) {}

    private final Schema schema;
    private final Map<ElementId, VertexChange> vertices = new LinkedHashMap<>();
    private final WrittenValueIndex writtenValues = new WrittenValueIndex(vertices.values());
    private final List<EdgeChange> edges = new ArrayList<>();
    private final List<Mutation> explicitMutations = new ArrayList<>();

    /** The supplied ids of vertices that the transaction created and dropped again; they must still have been free. */
    private final List<ElementId> cancelledVertexIds = new ArrayList<>(0);

    /** Every vertex to which the transaction gave the value of a claim, whatever its label; never pruned. Of a composite value, it gave all components. */
    private final Map<ClaimKey, List<ElementId>> claimCandidates = new HashMap<>();

    /** The three tables hold exactly the first {@code indexedEdgeCount} entries of {@code edges}. */
    private int indexedEdgeCount;

    private final Map<EdgeKey, EdgeChange> edgesByKey = new HashMap<>();
    private final Map<Endpoint, List<EdgeChange>> edgesByVertex = new HashMap<>();
    private final Map<ElementId, List<EdgeChange>> edgesBySuppliedId = new HashMap<>();

    private boolean hasDroppedVertex;
    private final WriteSize size;

    WriteSet(Schema schema, WriteOptions options) {
        this.schema = schema;
        this.size = new WriteSize(options);
    }

    WriteSize getSize() {
        return size;
    }

    /** Returns whether the transaction restores or drops one vertex, which must succeed however many claims it has. */
    boolean needsAllClaims() {
        return !size.isLimited() || (hasDroppedVertex && vertices.size() == 1);
    }

    void addVertex(VertexRecord vertex, boolean isIdGenerated) {
        size.chargeWrite(vertex.id().getByteCount());
        size.chargeBytes(TransactionLimits.measureName("label", vertex.label()));
        VertexChange change = vertices.get(vertex.id());
        if (change != null && !change.isDropped()) {
            throw StratagraphException.constraintViolation("A vertex with id=%s already exists".formatted(vertex.id()));
        }
        VertexChange created = vertices.computeIfAbsent(vertex.id(), VertexChange::new);
        created.createdLabel = vertex.label();
        created.isIdGenerated = isIdGenerated;
        vertex.properties().forEach((key, values) -> putProperty(created, key, values));
    }

    void setProperty(ElementId vertex, String key, List<PropertyValue> values) {
        VertexChange change = vertices.computeIfAbsent(vertex, VertexChange::new);
        requireNotDropped(vertex);
        if (change.createdLabel == null && !change.properties.containsKey(key)) {
            size.chargeWrite(vertex.getByteCount());
        }
        putProperty(change, key, values);
    }

    private void putProperty(VertexChange change, String key, List<PropertyValue> values) {
        List<PropertyValue> previous = change.properties.getOrDefault(key, List.of());
        size.chargeValues(key, previous, values);
        List<PropertyValue> newValues = AppendedValues.listNewValues(previous, values);
        writtenValues.recordWrite(change, key, newValues);
        if (values.isEmpty() && change.createdLabel != null) {
            change.properties.remove(key);
        } else {
            change.properties.put(key, values);
        }
        for (IndexDefinition index : schema.indexes()) {
            if (!index.dependsOnVertexKey(key)) {
                continue;
            }
            if (index.isVertexIndexOfType(IndexType.TEXT)) {
                size.chargeWords(change.id, newValues);
            }
            if (index.unique()) {
                for (ClaimKey claim :
                        index.deriveClaimKeys(index.isComposite() ? index.getValues(change.properties) : newValues)) {
                    claimCandidates
                            .computeIfAbsent(claim, absent -> new ArrayList<>(1))
                            .add(change.id);
                }
            }
        }
    }

    void dropVertex(ElementId vertex) {
        size.chargeWrite(vertex.getByteCount());
        VertexChange change = vertices.computeIfAbsent(vertex, VertexChange::new);
        if (change.createdLabel != null && !change.dropsStored) {
            vertices.remove(vertex);
            if (!change.isIdGenerated) {
                cancelledVertexIds.add(vertex);
            }
        } else {
            change.dropsStored = true;
            change.createdLabel = null;
            change.properties.clear();
            hasDroppedVertex = true;
        }
        for (Direction direction : Direction.values()) {
            getEdgeChanges(vertex, direction).forEach(edge -> edge.current = null);
        }
    }

    void addEdge(EdgeRecord edge) {
        EdgeKey key = edge.key();
        size.chargeEdgeWrite(key);
        size.chargeBytes(TransactionLimits.measureName("label", key.label()));
        size.chargeReplacement(Map.of(), edge.properties());
        if (hasDroppedVertex) {
            requireNotDropped(key.outVertex());
            requireNotDropped(key.inVertex());
        }
        EdgeChange change = null;
        if (key.supplied()) {
            if (EdgeKey.tryParseGeneratedId(key.localId().toValue()) != null) {
                throw StratagraphException.invalidRequest(
                        "The edge id=%s has the form that is reserved for generated ids".formatted(key.localId()));
            }
            if (findEdgeBySuppliedId(key.localId()) != null) {
                throw ClaimSet.createEdgeIdViolation(key);
            }
            change = findEdgeChange(key);
        }
        (change == null ? appendEdgeChange(key) : change).current = edge;
    }

    /** Replaces or, if {@code properties} is null, removes {@code edge}, which is whole and as last read. */
    void replaceEdge(EdgeRecord edge, @Nullable Map<String, Object> properties) {
        EdgeChange change = findEdgeChange(edge.key());
        boolean isRemoved = change == null ? hasDroppedEndpoint(edge.key()) : change.current == null;
        if (isRemoved && properties != null) {
            throw StratagraphException.invalidRequest(
                    "The edge with id=%s was removed".formatted(edge.key().toClientId()));
        }
        if (isRemoved) {
            return;
        }
        if (change == null) {
            size.chargeRemoval(edge);
            if (properties != null) {
                size.chargeCopy(edge.properties(), properties);
            }
            change = appendEdgeChange(edge.key());
            change.stored = edge;
        } else if (properties != null) {
            size.chargeReplacement(Objects.requireNonNull(change.current).properties(), properties);
        }
        change.current = properties == null ? null : new EdgeRecord(edge.key(), properties);
    }

    /** Records the removal of {@code edge}, which the snapshot has at a dropped vertex. */
    void removeStoredEdge(EdgeRecord edge) {
        EdgeChange change = findEdgeChange(edge.key());
        if (change == null) {
            size.chargeRemoval(edge);
            change = appendEdgeChange(edge.key());
        }
        change.stored = edge;
    }

    /** Adds a mark, or a claim that no write implies: of an idempotency key, or of a value that predates its unique index. */
    void addExplicitMutation(Mutation mutation) {
        explicitMutations.add(mutation);
    }

    List<Mutation> getExplicitMutations() {
        return explicitMutations;
    }

    boolean isEmpty() {
        return vertices.isEmpty() && edges.isEmpty() && cancelledVertexIds.isEmpty() && explicitMutations.isEmpty();
    }

    List<ElementId> getCancelledVertexIds() {
        return cancelledVertexIds;
    }

    Collection<VertexChange> getVertexChanges() {
        return vertices.values();
    }

    @Nullable
    VertexChange findVertexChange(ElementId vertex) {
        return vertices.get(vertex);
    }

    WrittenValueIndex getWrittenValues() {
        return writtenValues;
    }

    List<ElementId> getClaimCandidates(ClaimKey key) {
        return claimCandidates.getOrDefault(key, List.of());
    }

    List<EdgeChange> getEdgeChanges() {
        return edges;
    }

    List<EdgeChange> getEdgeChanges(ElementId vertex, Direction direction) {
        indexEdges();
        return edgesByVertex.getOrDefault(new Endpoint(vertex, direction), List.of());
    }

    @Nullable
    EdgeChange findEdgeChange(EdgeKey key) {
        indexEdges();
        return edgesByKey.get(key);
    }

    /** Returns the edge with {@code suppliedId} if the transaction added or changed it and did not remove it. */
    @Nullable
    EdgeRecord findEdgeBySuppliedId(ElementId suppliedId) {
        indexEdges();
        for (EdgeChange change : edgesBySuppliedId.getOrDefault(suppliedId, List.of())) {
            if (change.current != null) {
                return change.current;
            }
        }
        return null;
    }

    /** Returns whether the edges of {@code vertex} in {@code direction} may differ from the snapshot. */
    boolean affectsAdjacency(ElementId vertex, Direction direction) {
        return hasDroppedVertex
                || (!edges.isEmpty() && !getEdgeChanges(vertex, direction).isEmpty());
    }

    boolean hasDroppedVertex() {
        return hasDroppedVertex;
    }

    /** Returns whether the stored edge {@code key} is removed together with one of its vertices. */
    boolean hasDroppedEndpoint(EdgeKey key) {
        return hasDroppedVertex && (dropsStored(key.outVertex()) || dropsStored(key.inVertex()));
    }

    private boolean dropsStored(ElementId vertex) {
        VertexChange change = vertices.get(vertex);
        return change != null && change.dropsStored;
    }

    private void requireNotDropped(ElementId vertex) {
        VertexChange change = vertices.get(vertex);
        if (change != null && change.isDropped()) {
            throw StratagraphException.invalidRequest("The vertex with id=%s was removed".formatted(vertex));
        }
    }

    private EdgeChange appendEdgeChange(EdgeKey key) {
        EdgeChange change = new EdgeChange(key, edges.size());
        edges.add(change);
        return change;
    }

    private void indexEdges() {
        for (; indexedEdgeCount < edges.size(); indexedEdgeCount++) {
            EdgeChange change = edges.get(indexedEdgeCount);
            edgesByKey.put(change.key, change);
            for (Direction direction : Direction.values()) {
                Endpoint endpoint = new Endpoint(change.key.getVertex(direction), direction);
                edgesByVertex
                        .computeIfAbsent(endpoint, absent -> new ArrayList<>(2))
                        .add(change);
            }
            if (change.key.supplied()) {
                edgesBySuppliedId
                        .computeIfAbsent(change.key.localId(), absent -> new ArrayList<>(1))
                        .add(change);
            }
        }
    }

    /** Returns the labels of the stored vertices that the planned commit changes or drops. */
    Map<ElementId, String> collectStoredLabels() {
        Map<ElementId, String> labels = new HashMap<>();
        for (VertexChange change : getVertexChanges()) {
            if (change.storedLabel != null) {
                labels.put(change.id, change.storedLabel);
            }
        }
        return labels;
    }
}
