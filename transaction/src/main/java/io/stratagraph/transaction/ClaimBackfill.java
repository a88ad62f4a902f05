package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.UnclaimedValues.StoredValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Adds the claims of values that were written before their unique index. The transaction reads each value and its
 * claim, so it conflicts with a write that changes either.
 */
public final class ClaimBackfill {

    /** {@code vertex} has {@code value}, whose claim {@code owner} holds. */
    public record Duplicate(Object value, ElementId owner, ElementId vertex) {}

    /** The values of the first {@code finishedCount} postings have their claims, except for {@code duplicates}. */
    public record Progress(int finishedCount, List<Duplicate> duplicates) {}

    private ClaimBackfill() {}

    /** Claims the unclaimed values of the first of the ascending value {@code postings}, and of at least one. */
    public static CompletableFuture<Progress> claimValues(
            GraphTransaction transaction, IndexDefinition index, List<byte[]> postings) {
        return UnclaimedValues.selectValues(transaction.snapshot, index, postings)
                .thenCompose(selection -> transaction
                        .snapshot
                        .readClaims(selection.getValues().stream()
                                .map(value -> value.claim())
                                .toList())
                        .thenCompose(owners -> addClaims(transaction, index, selection.getValues(), owners))
                        .thenApply(duplicates -> new Progress(selection.getFinishedCount(), duplicates)));
    }

    /** Like {@link #claimValues}, but a vertex becomes an owner beside any others. Returns the number of finished postings. */
    public static CompletableFuture<Integer> shareValues(
            GraphTransaction transaction, IndexDefinition index, List<byte[]> postings) {
        WriteState state = transaction.getWriteState();
        return UnclaimedValues.selectValues(transaction.snapshot, index, postings)
                .thenCompose(selection -> {
                    Map<ElementId, List<PropertyValue>> valuesByVertex = new LinkedHashMap<>();
                    selection
                            .getValues()
                            .forEach(stored -> valuesByVertex
                                    .computeIfAbsent(stored.vertex(), _ -> new ArrayList<>())
                                    .add(PropertyValue.of(stored.value())));
                    ClaimSet claims = new ClaimSet();
                    valuesByVertex.forEach((vertex, values) -> {
                        registerValueRead(transaction, index, vertex);
                        claims.replaceValues(index, vertex, List.of(), values);
                    });
                    return state.planClaims(claims, true).thenApply(mutations -> {
                        mutations.forEach(state.writes()::addExplicitMutation);
                        return selection.getFinishedCount();
                    });
                });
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

    /** Removes the cursor of the ready {@code index}, if it has one. */
    public static CompletableFuture<Void> removeCursor(GraphTransaction transaction, IndexDefinition index) {
        return readCursor(transaction, index).thenAccept(cursor -> {
            if (cursor.length > 0) {
                transaction
                        .getWriteState()
                        .writes()
                        .addExplicitMutation(new Mutation.RemoveClaim(ClaimKey.forRebuildCursor(index.id())));
            }
        });
    }

    private static void registerValueRead(GraphTransaction transaction, IndexDefinition index, ElementId vertex) {
        transaction.registerRead(new ReadCondition.VertexExistence(vertex));
        index.properties().forEach(key -> transaction.registerRead(new ReadCondition.Property(vertex, key)));
    }

    private static CompletableFuture<List<Duplicate>> addClaims(
            GraphTransaction transaction, IndexDefinition index, List<StoredValue> values, List<byte[]> storedOwners) {
        List<Duplicate> duplicates = new ArrayList<>();
        Map<ClaimKey, ElementId> newOwners = new HashMap<>();
        for (int i = 0; i < values.size(); i++) {
            StoredValue stored = values.get(i);
            ClaimKey claim = stored.claim();
            ElementId owner = storedOwners.get(i).length > 0
                    ? ElementId.CODEC.fromBytes(storedOwners.get(i))
                    : newOwners.putIfAbsent(claim, stored.vertex());
            if (owner == null) {
                registerValueRead(transaction, index, stored.vertex());
                transaction.registerRead(new ReadCondition.Claim(claim));
                transaction
                        .getWriteState()
                        .writes()
                        .addExplicitMutation(new Mutation.PutClaim(claim, ElementId.CODEC.toBytes(stored.vertex()), 0));
            } else if (!owner.equals(stored.vertex())) {
                duplicates.add(new Duplicate(stored.value(), owner, stored.vertex()));
            }
        }
        return findRoundedDuplicates(transaction.getWriteState(), index, values, newOwners)
                .thenApply(rounded ->
                        Stream.concat(duplicates.stream(), rounded.stream()).toList());
    }

    /** Numbers that are equal only after rounding have different claims. Whichever is claimed later finds the other. */
    private static CompletableFuture<List<Duplicate>> findRoundedDuplicates(
            WriteState state, IndexDefinition index, List<StoredValue> values, Map<ClaimKey, ElementId> newOwners) {
        List<CompletableFuture<Optional<Duplicate>>> checks = new ArrayList<>();
        for (StoredValue stored : values) {
            if (!stored.roundedClaims().isEmpty()) {
                checks.add(new RoundedUniqueCheck(index, stored.vertex(), stored.value(), stored.roundedClaims())
                        .findOwner(
                                state,
                                claim -> Stream.ofNullable(newOwners.get(claim)).toList())
                        .thenApply(found -> found.map(owner -> new Duplicate(stored.value(), owner, stored.vertex()))));
            }
        }
        // Two values of one transaction find each other.
        Set<Set<ElementId>> reportedPairs = new HashSet<>();
        return Futures.collectAll(checks)
                .thenApply(results -> results.stream()
                        .flatMap(Optional::stream)
                        .filter(duplicate -> reportedPairs.add(Set.of(duplicate.owner(), duplicate.vertex())))
                        .toList());
    }
}
