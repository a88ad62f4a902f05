package io.stratagraph.front.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The distinct read conditions of a write transaction, in the order of their first registration. */
final class ReadSet {
    private final WriteSet writes;
    private final Set<ReadCondition> distinctConditions = new HashSet<>();
    private final List<ReadCondition> conditions = new ArrayList<>();

    /** Null until the first search by index or scan, so that other transactions pay nothing. */
    private @Nullable UpsertGuard upsertGuard;

    ReadSet(WriteSet writes) {
        this.writes = writes;
    }

    void addCondition(ReadCondition condition) {
        if (distinctConditions.add(condition)) {
            conditions.add(condition);
            if (conditions.size() > TransactionLimits.MAX_READ_CONDITION_COUNT) {
                throw StratagraphException.invalidRequest(
                        "The write transaction reads more than maxReadConditionCount=%d keys; split it"
                                .formatted(TransactionLimits.MAX_READ_CONDITION_COUNT));
            }
        }
    }

    /** Adds what {@code query} tests and returns at {@code vertex}, except what the transaction wrote itself. */
    void addVertexRead(ElementId vertex, VertexQuery query) {
        VertexChange change = writes.findVertexChange(vertex);
        if (change != null && change.hidesStored()) {
            return;
        }
        addCondition(new ReadCondition.VertexExistence(vertex));
        Set<String> writtenKeys = change == null ? Set.of() : change.properties.keySet();
        List<String> keys = query.returnsRecord() ? query.propertyKeys() : List.of();
        if (keys == null) {
            addCondition(new ReadCondition.AllProperties(vertex, List.copyOf(writtenKeys)));
            return;
        }
        for (PropertyFilter filter : query.filters()) {
            addPropertyRead(vertex, filter.key(), writtenKeys);
        }
        for (String key : keys) {
            addPropertyRead(vertex, key, writtenKeys);
        }
    }

    void addAdjacencyRead(ElementId vertex, AdjacencyQuery query) {
        query.forEachReadCondition(vertex, this::addCondition);
    }

    /** Adds the narrowest range that holds the half of {@code edge} in {@code direction}. */
    void addEdgeRead(EdgeKey edge, Direction direction) {
        addCondition(new ReadCondition.Adjacency(
                edge.getVertex(direction), direction, edge.label(), edge.getVertex(direction.getOpposite())));
    }

    UpsertGuard getUpsertGuard() {
        if (upsertGuard == null) {
            upsertGuard = new UpsertGuard(this::addCondition);
        }
        return upsertGuard;
    }

    /** Adds the conditions that the {@link UpsertGuard} requires for {@code vertex}, which the transaction creates. */
    void guardCreation(VertexRecord vertex) {
        if (upsertGuard != null) {
            upsertGuard.claimVertex(vertex.label(), vertex.properties());
        }
    }

    /** Adds the conditions of the {@link UpsertGuard}, and appends its mutations. */
    void planUpsertClaims(List<Mutation> mutations) {
        if (upsertGuard != null) {
            upsertGuard.planClaims(writes, mutations);
        }
    }

    List<ReadCondition> getConditions() {
        return conditions;
    }

    private void addPropertyRead(ElementId vertex, String key, Set<String> writtenKeys) {
        if (!writtenKeys.contains(key)) {
            addCondition(new ReadCondition.Property(vertex, key));
        }
    }
}
