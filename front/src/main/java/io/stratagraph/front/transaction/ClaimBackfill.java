package io.stratagraph.front.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Adds the claims of values that were written before their unique index. The transaction reads each value and its
 * claim, so it conflicts with a write that changes either.
 */
public final class ClaimBackfill {

    /** {@code vertex} has {@code value}, whose claim {@code owner} holds. */
    public record Duplicate(Object value, ElementId owner, ElementId vertex) {}

    private record StoredValue(ElementId vertex, Object value, ClaimKey claim) {}

    private ClaimBackfill() {}

    /** Claims the unclaimed values of {@code vertexIds} in {@code index}, and returns those that others hold. */
    public static CompletableFuture<List<Duplicate>> claimValues(
            GraphTransaction transaction, IndexDefinition index, List<ElementId> vertexIds) {
        return readValues(transaction, index, vertexIds).thenCompose(vertices -> {
            List<StoredValue> values = new ArrayList<>();
            for (VertexRecord vertex : vertices) {

                for (PropertyValue property : vertex.getValues(index.property())) {
                    for (ClaimKey claim : index.deriveClaimKeys(List.of(property))) {
                        values.add(new StoredValue(vertex.id(), property.value(), claim));
                    }
                }
            }
            return transaction
                    .snapshot
                    .readClaims(values.stream().map(StoredValue::claim).toList())
                    .thenApply(owners -> addClaims(transaction, index, values, owners));
        });
    }

    /** Makes {@code vertexIds} owners of all their values in {@code index}, beside any other owners. */
    public static CompletableFuture<Void> shareValues(
            GraphTransaction transaction, IndexDefinition index, List<ElementId> vertexIds) {
        WriteState state = transaction.getWriteState();
        return readValues(transaction, index, vertexIds)
                .thenCompose(vertices -> {
                    ClaimSet claims = new ClaimSet();
                    for (VertexRecord vertex : vertices) {
                        registerValueRead(transaction, index, vertex.id());
                        claims.replaceValues(index, vertex.id(), List.of(), vertex.getValues(index.property()));
                    }
                    return state.planClaims(claims, true);
                })
                .thenAccept(mutations -> mutations.forEach(state.writes()::addExplicitMutation));
    }

    /** Returns the posting through which the rebuild {@code index} has its claims, or an empty array. */
    public static CompletableFuture<byte[]> readCursor(GraphTransaction transaction, IndexDefinition index) {
        return transaction
                .getWriteState()
                .readClaims(List.of(ClaimKey.forRebuildCursor(index.id())))
                .thenApply(List::getFirst);
    }

    public static void writeCursor(GraphTransaction transaction, IndexDefinition index, byte[] posting) {
        transaction
                .getWriteState()
                .writes()
                .addExplicitMutation(new Mutation.PutClaim(ClaimKey.forRebuildCursor(index.id()), posting, 0));
    }

    private static CompletableFuture<List<VertexRecord>> readValues(
            GraphTransaction transaction, IndexDefinition index, List<ElementId> vertexIds) {
        VertexQuery query = new VertexQuery(
                IndexDefinition.listAcceptedLabels(List.of(index)), List.of(), true, List.of(index.property()));
        return transaction
                .snapshot
                .readVertices(vertexIds, query)
                .thenApply(
                        vertices -> vertices.stream().filter(Objects::nonNull).toList());
    }

    private static void registerValueRead(GraphTransaction transaction, IndexDefinition index, ElementId vertex) {
        transaction.registerRead(new ReadCondition.VertexExistence(vertex));
        transaction.registerRead(new ReadCondition.Property(vertex, index.property()));
    }

    private static List<Duplicate> addClaims(
            GraphTransaction transaction, IndexDefinition index, List<StoredValue> values, List<byte[]> storedOwners) {
        List<Duplicate> duplicates = new ArrayList<>();
        Map<ClaimKey, ElementId> newOwners = new HashMap<>();
        for (int i = 0; i < values.size(); i++) {
            StoredValue stored = values.get(i);
            ElementId owner = storedOwners.get(i).length > 0
                    ? ElementId.CODEC.fromBytes(storedOwners.get(i))
                    : newOwners.putIfAbsent(stored.claim(), stored.vertex());
            if (owner == null) {
                registerValueRead(transaction, index, stored.vertex());
                transaction.registerRead(new ReadCondition.Claim(stored.claim()));
                transaction
                        .getWriteState()
                        .writes()
                        .addExplicitMutation(
                                new Mutation.PutClaim(stored.claim(), ElementId.CODEC.toBytes(stored.vertex()), 0));
            } else if (!owner.equals(stored.vertex())) {
                duplicates.add(new Duplicate(stored.value(), owner, stored.vertex()));
            }
        }
        return duplicates;
    }
}
