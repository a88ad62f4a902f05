package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.KeyFormat;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the unique indexes of one commit that still have {@link KeyFormat#LITERAL} claims, which tell equal values apart.
 *
 * <p>A search of the postings finds the owners of a value at the snapshot, in any spelling. A later owner causes a
 * conflict, because every transaction that acquires the value reads and writes its <b>guard</b>, a claim without a value.
 */
final class LiteralUniqueCheck {
    /** The claims that the indexes would have in the current format. They are never stored. */
    private final ClaimSet canonicalClaims = new ClaimSet();

    private final Map<IndexDefinition, List<Object>> writtenValues = new LinkedHashMap<>();

    /** Returns the guard of {@code value}, or null if {@code index} gives all values that equal it one claim. */
    static @Nullable ClaimKey findGuard(IndexDefinition index, Object value) {
        ClaimKey claim = index.unique() && index.needsRebuild()
                ? index.withCurrentKeyFormat().findClaimKey(value)
                : null;
        return claim != null && KeyFormat.hasSeveralLiteralClaims(index.getOnlyType(), value)
                ? createGuard(claim)
                : null;
    }

    void replaceValues(
            IndexDefinition index, ElementId vertex, List<PropertyValue> oldValues, List<PropertyValue> newValues) {
        List<PropertyValue> guarded = newValues.stream()
                .filter(property -> findGuard(index, property.value()) != null)
                .toList();
        canonicalClaims.replaceValues(index.withCurrentKeyFormat(), vertex, oldValues, guarded);
        guarded.forEach(property ->
                writtenValues.computeIfAbsent(index, _ -> new ArrayList<>()).add(property.value()));
    }

    /** Returns the guards to read and write, or fails with {@code CONSTRAINT_VIOLATION}. */
    CompletableFuture<List<ClaimKey>> checkOwners(VertexFinder finder) {
        Map<ClaimKey, List<ElementId>> storedOwners = new HashMap<>();
        List<CompletableFuture<Void>> searches = new ArrayList<>();
        writtenValues.forEach((index, values) ->
                searches.add(finder.findStoredOwners(index, values).thenAccept(vertices -> {
                    for (VertexRecord vertex : vertices) {
                        for (ClaimKey claim : index.withCurrentKeyFormat().computeClaimKeys(vertex)) {
                            storedOwners
                                    .computeIfAbsent(claim, _ -> new ArrayList<>())
                                    .add(vertex.id());
                        }
                    }
                })));
        return Futures.collectAll(searches).thenApply(_ -> {
            List<Mutation> mutations = new ArrayList<>();
            canonicalClaims.appendMutations(
                    canonicalClaims.getKeys().stream()
                            .map(claim -> ClaimOwners.VERTICES.encode(storedOwners.getOrDefault(claim, List.of())))
                            .toList(),
                    false,
                    mutations);
            return mutations.stream()
                    .filter(Mutation.PutClaim.class::isInstance)
                    .map(put -> createGuard(((Mutation.PutClaim) put).key()))
                    .distinct()
                    .toList();
        });
    }

    private static ClaimKey createGuard(ClaimKey canonicalClaim) {
        return ClaimKey.forMatch(canonicalClaim.hashCode());
    }
}
