package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Refuses a value of a unique {@code double} index that equals another vertex's only after rounding, as 19.99f does 19.99m. The two
 * have different claims, so the writer of each reads the claim of the other and its owners, which makes concurrent writers conflict.
 */
record RoundedUniqueCheck(IndexDefinition index, ElementId vertex, Object value, List<ClaimKey> claims) {
    /** Fails with {@code CONSTRAINT_VIOLATION} if another vertex has an equal value after the transaction. */
    CompletableFuture<Void> checkOwners(WriteState state) {
        return findOwner(state, state.writes()::getClaimCandidates).thenAccept(owner -> {
            if (owner.isPresent()) {
                throw ClaimSet.createValueViolation(index, vertex);
            }
        });
    }

    /** Returns another vertex with an equal value, among the stored owners of the claims and the transaction's {@code newOwners}. */
    CompletableFuture<Optional<ElementId>> findOwner(
            WriteState state, Function<ClaimKey, Collection<ElementId>> newOwners) {
        VertexQuery query = new VertexQuery(
                index.label().equals(IndexDefinition.ANY_LABEL) ? List.of() : List.of(index.label()),
                createEqualityFilters(),
                true,
                List.of());
        return state.readClaims(claims)
                .thenCompose(storedValues -> {
                    Set<ElementId> owners = new LinkedHashSet<>();
                    storedValues.forEach(stored -> owners.addAll(ClaimOwners.VERTICES.decode(stored)));
                    for (ElementId owner : owners) {
                        index.properties()
                                .forEach(key -> state.reads().addCondition(new ReadCondition.Property(owner, key)));
                    }
                    claims.forEach(claim -> owners.addAll(newOwners.apply(claim)));
                    if (index.isComposite()) {
                        // The transaction may have given a vertex only some of the components.
                        owners.addAll(state.writes().getWrittenValues().findCandidates(query.filters(), null));
                    }
                    owners.remove(vertex);
                    return state.readVertices(List.copyOf(owners), query);
                })
                .thenApply(matches -> matches.stream()
                        .filter(Objects::nonNull)
                        .map(VertexRecord::id)
                        .findFirst());
    }

    private List<PropertyFilter> createEqualityFilters() {
        List<Object> components = UniqueLookups.listComponents(value);
        return IntStream.range(0, components.size())
                .mapToObj(position ->
                        PropertyFilter.of(index.properties().get(position), Operator.EQ, components.get(position)))
                .toList();
    }
}
