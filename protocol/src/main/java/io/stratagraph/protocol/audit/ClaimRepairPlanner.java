package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides who keeps each disputed claim. Performs no I/O, and plans once. */
final class ClaimRepairPlanner {
    private record VertexProperty(ElementId vertex, String key) {}

    private final AuditedClaims audited;
    private final Set<Ownership> claimed;
    private final Set<Ownership> held;
    private final Map<ElementId, VertexRecord> vertices = new HashMap<>();
    private final Map<EdgeKey, EdgeRecord> edges = new HashMap<>();
    private final Map<VertexProperty, List<PropertyValue>> remainingValues = new LinkedHashMap<>();
    private final RepairPlan plan = new RepairPlan();

    /**
     * @param claimed the owners of the disputed claims
     * @param holders those of the owners and of the violations' elements that exist
     */
    ClaimRepairPlanner(AuditedClaims audited, Set<Ownership> claimed, Records holders) {
        this.audited = audited;
        this.claimed = claimed;
        this.held = audited.listHeld(holders);
        holders.vertices().forEach(vertex -> vertices.put(vertex.id(), vertex));
        holders.edges().forEach(edge -> edges.put(edge.key(), edge));
    }

    RepairPlan planRepair(List<Ownership> violations) {
        Map<ClaimKey, List<Ownership>> newOwners = new LinkedHashMap<>();
        for (Ownership violation : violations) {
            if (claimed.contains(violation) == held.contains(violation)) {
                continue;
            }
            addConditions(violation);
            List<Ownership> owners = newOwners.computeIfAbsent(violation.key(), this::listValidOwners);
            if (claimed.contains(violation)) {
                addDifference(Difference.Kind.CLAIM_WITHOUT_HOLDER, violation);
            } else if (owners.isEmpty()) {
                addDifference(Difference.Kind.HOLDER_WITHOUT_CLAIM, violation);
                owners.add(violation);
            } else {
                addDifference(Difference.Kind.SECOND_HOLDER, violation);
                removeFromHolder(violation);
            }
        }
        claimed.forEach(this::addConditions);
        remainingValues.forEach((property, values) ->
                plan.mutations().add(new Mutation.SetProperty(property.vertex(), property.key(), values)));
        newOwners.forEach((key, owners) -> plan.mutations()
                .add(
                        owners.isEmpty()
                                ? new Mutation.RemoveClaim(key)
                                : new Mutation.PutClaim(key, encodeOwners(owners), 0)));
        return plan;
    }

    private List<Ownership> listValidOwners(ClaimKey key) {
        return claimed.stream()
                .filter(owner -> owner.key().equals(key) && held.contains(owner))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static byte[] encodeOwners(List<Ownership> owners) {
        return owners.getFirst() instanceof Ownership.OfEdge(EdgeKey edge)
                ? EdgeKey.CODEC.toBytes(edge)
                : ClaimOwners.VERTICES.encode(Ownership.getVertices(owners).toList());
    }

    private void removeFromHolder(Ownership ownership) {
        switch (ownership) {
            case Ownership.OfEdge(EdgeKey key) -> {
                EdgeRecord edge = Objects.requireNonNull(edges.get(key));
                plan.mutations().add(new Mutation.RemoveEdge(Direction.OUT, edge));
                plan.mutations().add(new Mutation.RemoveEdge(Direction.IN, edge));
            }
            case Ownership.OfVertex(ClaimKey key, ElementId id) -> {
                IndexDefinition index = audited.findIndex(key).orElseThrow();
                VertexRecord vertex = Objects.requireNonNull(vertices.get(id));
                plan.labels().put(id, vertex.label());
                // A composite value is no longer unique once it lacks its last component.
                String property = index.properties().getLast();
                remainingValues
                        .computeIfAbsent(
                                new VertexProperty(id, property), _ -> new ArrayList<>(vertex.getValues(property)))
                        .removeIf(value -> index.isComposite()
                                || index.deriveClaimKeys(List.of(value)).contains(key));
            }
        }
    }

    private void addConditions(Ownership ownership) {
        plan.conditions().add(new ReadCondition.Claim(ownership.key()));
        switch (ownership) {
            case Ownership.OfEdge(EdgeKey edge) -> plan.addEdgeConditions(edge);
            case Ownership.OfVertex(ClaimKey key, ElementId id) -> {
                plan.conditions().add(new ReadCondition.VertexExistence(id));
                audited.findIndex(key)
                        .orElseThrow()
                        .properties()
                        .forEach(property -> plan.conditions().add(new ReadCondition.Property(id, property)));
            }
        }
    }

    private void addDifference(Difference.Kind kind, Ownership ownership) {
        String description = switch (ownership) {
            case Ownership.OfEdge(EdgeKey edge) -> "the id of " + Difference.describeEdge(edge);
            case Ownership.OfVertex(ClaimKey key, ElementId id) ->
                "a value of vertex=%s in unique index=%s"
                        .formatted(id, audited.findIndex(key).orElseThrow().getName());
        };
        plan.differences().add(new Difference(kind, description));
    }
}
