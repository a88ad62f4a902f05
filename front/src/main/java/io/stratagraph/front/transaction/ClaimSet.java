package io.stratagraph.front.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The claims that one transaction releases and acquires. Performs no I/O.
 *
 * <p>A claim can be acquired if the snapshot has none, or if its owner releases it in the same transaction, so two
 * vertices can exchange their values. A release has no effect unless the releasing element is the owner: while a unique
 * index is being built, a value may have no claim yet, or a duplicate may hold it.
 */
final class ClaimSet {
    private static final class Change {
        final List<byte[]> releasingOwners = new ArrayList<>(0);
        byte @Nullable [] newOwner;

        @Nullable
        Supplier<StratagraphException> violation;
    }

    private final Map<ClaimKey, Change> changes = new LinkedHashMap<>();

    /** Returns the claims of {@code values}. A value of another type predates the index and has none. */
    static List<ClaimKey> getUniqueKeys(IndexDefinition index, List<PropertyValue> values) {
        List<ClaimKey> keys = new ArrayList<>(values.size());
        for (PropertyValue value : values) {
            if (index.type().fits(value.value())) {
                keys.add(ClaimKey.forUniqueValue(index.id(), index.type().encodeKey(value.value())));
            }
        }
        return keys;
    }

    static StratagraphException createEdgeIdViolation(EdgeKey key) {
        return StratagraphException.constraintViolation("An edge with id=%s already exists".formatted(key.localId()));
    }

    void releaseValues(IndexDefinition index, ElementId vertex, List<PropertyValue> values) {
        for (ClaimKey key : getUniqueKeys(index, values)) {
            getChange(key).releasingOwners.add(ElementId.CODEC.toBytes(vertex));
        }
    }

    void acquireValues(IndexDefinition index, ElementId vertex, List<PropertyValue> values) {
        for (ClaimKey key : getUniqueKeys(index, values)) {
            acquireClaim(
                    key,
                    ElementId.CODEC.toBytes(vertex),
                    () -> StratagraphException.constraintViolation(
                            "Another vertex has the value that vertex=%s would have in unique index=%s"
                                    .formatted(vertex, index.getName())));
        }
    }

    void releaseEdgeId(EdgeKey edge) {
        getChange(ClaimKey.forEdgeId(edge.localId())).releasingOwners.add(EdgeKey.CODEC.toBytes(edge));
    }

    void acquireEdgeId(EdgeKey edge) {
        acquireClaim(
                ClaimKey.forEdgeId(edge.localId()), EdgeKey.CODEC.toBytes(edge), () -> createEdgeIdViolation(edge));
    }

    /** Checks the id of an edge that the transaction added and removed again. */
    void requireFreeEdgeId(EdgeKey edge) {
        getChange(ClaimKey.forEdgeId(edge.localId())).violation = () -> createEdgeIdViolation(edge);
    }

    List<ClaimKey> getKeys() {
        return new ArrayList<>(changes.keySet());
    }

    /** Appends the claim mutations, given the snapshot's owner, or an empty array, for each of {@link #getKeys}. */
    void appendMutations(List<byte[]> storedOwners, List<Mutation> mutations) {
        int index = 0;
        for (Map.Entry<ClaimKey, Change> entry : changes.entrySet()) {
            byte[] storedOwner = storedOwners.get(index++);
            Change change = entry.getValue();
            boolean isReleased = !change.releasingOwners.isEmpty()
                    && change.releasingOwners.stream().anyMatch(owner -> Arrays.equals(owner, storedOwner));
            if (change.violation != null && storedOwner.length > 0 && !isReleased) {
                throw change.violation.get();
            }
            if (change.newOwner == null) {
                if (isReleased) {
                    mutations.add(new Mutation.RemoveClaim(entry.getKey()));
                }
            } else if (!Arrays.equals(change.newOwner, storedOwner)) {
                mutations.add(new Mutation.PutClaim(entry.getKey(), change.newOwner, 0, storedOwner.length == 0));
            }
        }
    }

    private void acquireClaim(ClaimKey key, byte[] owner, Supplier<StratagraphException> violation) {
        Change change = getChange(key);
        if (change.newOwner != null && !Arrays.equals(change.newOwner, owner)) {
            throw violation.get();
        }
        change.newOwner = owner;
        change.violation = violation;
    }

    private Change getChange(ClaimKey key) {
        return changes.computeIfAbsent(key, absent -> new Change());
    }
}
