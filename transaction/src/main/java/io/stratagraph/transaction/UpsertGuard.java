package io.stratagraph.transaction;

import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes concurrent upserts with the same match conflict, however they are spelled. Performs no I/O.
 *
 * <p>Independently of the validation of searches, a transaction that creates an element which one of its own searches
 * could have found validates and removes the claim of that {@link MatchIndex match}. The claim is never stored, but its
 * removal has a version in the undo log of every replica. A transaction with an older snapshot therefore fails
 * validation even after the locks are released, and its next attempt finds the element.
 */
final class UpsertGuard {
    final MatchIndex vertexSearches = new MatchIndex("vertex");
    final MatchIndex edgeSearches = new MatchIndex("edge");

    private final Consumer<ReadCondition> conditions;
    private final Set<ClaimKey> claims = new LinkedHashSet<>();

    /** {@code conditions} receives the read condition of each claim. */
    UpsertGuard(Consumer<ReadCondition> conditions) {
        this.conditions = conditions;
    }

    /** Claims the matches of a new vertex, also if the transaction changes or drops it later. */
    void claimVertex(String label, Map<String, List<PropertyValue>> properties) {
        vertexSearches.collectClaims(
                label,
                properties.keySet(),
                key -> properties.getOrDefault(key, List.of()).stream()
                        .map(PropertyValue::value)
                        .toList(),
                this::addClaim);
    }

    /** Claims the matches of the created elements in their final state, and appends the mutation of every claim. */
    void planClaims(WriteSet writes, List<Mutation> mutations) {
        for (VertexChange change : writes.getVertexChanges()) {
            if (change.createdLabel != null) {
                claimVertex(change.createdLabel, change.properties);
            }
        }
        for (EdgeChange change : writes.getEdgeChanges()) {
            EdgeRecord edge = change.current;
            if (edge != null && change.stored == null) {
                edgeSearches.collectClaims(
                        edge.key().label(),
                        edge.properties().keySet(),
                        key -> Stream.ofNullable(edge.properties().get(key)).toList(),
                        this::addClaim);
            }
        }
        claims.forEach(claim -> mutations.add(new Mutation.RemoveClaim(claim)));
    }

    private void addClaim(ClaimKey claim) {
        claims.add(claim);
        conditions.accept(new ReadCondition.Claim(claim));
    }
}
