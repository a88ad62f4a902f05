package io.stratagraph.front.transaction;

import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes concurrent upserts with the same match conflict, however they are spelled. Performs no I/O.
 *
 * <p>A search by index or scan locks no range. So a transaction that creates an element which one of its own searches
 * could have found validates and removes the claim of that {@link MatchIndex match}. The claim is never stored, but its
 * removal has a version in the change log of every replica. A transaction with an older snapshot therefore fails
 * validation even after the locks are released, and its next attempt finds the element.
 */
record UpsertGuard(MatchIndex vertexSearches, MatchIndex edgeSearches) {
    UpsertGuard() {
        this(new MatchIndex("vertex"), new MatchIndex("edge"));
    }

    /** Adds the conditions and mutations that the elements created in {@code writes} require. */
    void planClaims(WriteSet writes, Consumer<ReadCondition> conditions, List<Mutation> mutations) {
        Set<ClaimKey> plannedKeys = new LinkedHashSet<>();
        Consumer<ClaimKey> sink = key -> {
            if (plannedKeys.add(key)) {
                conditions.accept(new ReadCondition.Claim(key));
                mutations.add(new Mutation.RemoveClaim(key));
            }
        };
        for (VertexChange change : writes.getVertexChanges()) {
            if (change.createdLabel != null) {
                vertexSearches.collectClaims(
                        change.createdLabel,
                        change.properties.keySet(),
                        key -> change.properties.getOrDefault(key, List.of()).stream()
                                .map(PropertyValue::value)
                                .toList(),
                        sink);
            }
        }
        for (EdgeChange change : writes.getEdgeChanges()) {
            EdgeRecord edge = change.current;
            if (edge != null && change.stored == null) {
                edgeSearches.collectClaims(
                        edge.key().label(),
                        edge.properties().keySet(),
                        key -> Stream.ofNullable(edge.properties().get(key)).toList(),
                        sink);
            }
        }
    }
}
