package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The claims that one transaction releases and acquires. Performs no I/O.
 *
 * <p>A claim can be acquired if the snapshot has none, or if its owners release it in the same transaction, so two
 * vertices can exchange their values. A vertex that keeps its value leaves the claim as it is, also a shared one. A release
 * has no effect unless the releasing element is an owner: while a unique index is being built, a value may have no claim
 * yet, or a duplicate may hold it.
 */
final class ClaimSet {
    /** The change of one claim, whose owners have keys of type {@code T}. */
    private static final class Change<T> {
        final ClaimOwners<T> format;
        final List<T> releasingOwners = new ArrayList<>(0);
        final List<T> newOwners = new ArrayList<>(1);

        /** They had the value before, and become owners beside any others. */
        final List<T> sharingOwners = new ArrayList<>(0);

        @Nullable
        Supplier<StratagraphException> violation;

        Change(ClaimOwners<T> format) {
            this.format = format;
        }

        /** Returns whether the claim gains its second owner. */
        boolean appendMutation(ClaimKey key, byte[] storedValue, boolean keepsDuplicates, List<Mutation> mutations) {
            List<T> owners = format.decode(storedValue);
            boolean wasShared = owners.size() > 1;
            owners.removeAll(releasingOwners);
            for (T owner : sharingOwners) {
                if (!owners.contains(owner)) {
                    owners.add(owner);
                }
            }
            if (keepsDuplicates) {
                owners.removeAll(newOwners);
            } else if (violation != null && (!owners.isEmpty() || newOwners.size() > 1)) {
                throw violation.get();
            }
            owners.addAll(newOwners);
            byte[] value = format.encode(owners);
            // The claims of one vertex, which may be many, share the array with its id.
            if (!mutations.isEmpty()
                    && mutations.getLast() instanceof Mutation.PutClaim last
                    && Arrays.equals(last.value(), value)) {
                value = last.value();
            }
            if (!Arrays.equals(value, storedValue)) {
                mutations.add(
                        owners.isEmpty()
                                ? new Mutation.RemoveClaim(key)
                                : new Mutation.PutClaim(key, value, 0, storedValue.length == 0));
            }
            return owners.size() > 1 && !wasShared;
        }
    }

    private final Map<ClaimKey, Change<?>> changes = new LinkedHashMap<>();

    static StratagraphException createEdgeIdViolation(EdgeKey key) {
        return StratagraphException.constraintViolation("An edge with id=%s already exists".formatted(key.localId()));
    }

    /** Moves the claims of {@code vertex} from {@code oldValues} to {@code newValues}. */
    void replaceValues(
            IndexDefinition index, ElementId vertex, List<PropertyValue> oldValues, List<PropertyValue> newValues) {
        List<ClaimKey> oldKeys = index.deriveClaimKeys(oldValues);
        List<ClaimKey> newKeys = index.deriveClaimKeys(newValues);
        for (ClaimKey key : subtractKeys(oldKeys, newKeys)) {
            getChange(key, ClaimOwners.VERTICES).releasingOwners.add(vertex);
        }
        for (ClaimKey key : subtractKeys(newKeys, oldKeys)) {
            acquireValue(index, vertex, key);
        }
    }

    /**
     * Claims those of {@code newValues} that are another spelling of one of {@code oldValues}. The building {@code index} claims
     * stored values in the order of their spellings, so it may have passed the new one without having reached the old one.
     *
     * @param sharesClaims whether such a value may have other owners
     */
    void claimRespelledValues(
            IndexDefinition index,
            ElementId vertex,
            List<PropertyValue> oldValues,
            List<PropertyValue> newValues,
            boolean sharesClaims) {
        Set<Object> oldSpellings = oldValues.stream().map(PropertyValue::value).collect(Collectors.toSet());
        Set<ClaimKey> oldKeys = new HashSet<>(index.deriveClaimKeys(oldValues));
        for (PropertyValue property : newValues) {
            ClaimKey key = oldSpellings.contains(property.value()) ? null : index.findClaimKey(property.value());
            if (key == null || !oldKeys.remove(key)) {
                continue;
            }
            if (sharesClaims) {
                getChange(key, ClaimOwners.VERTICES).sharingOwners.add(vertex);
            } else {
                getChange(key, ClaimOwners.VERTICES).releasingOwners.add(vertex);
                acquireValue(index, vertex, key);
            }
        }
    }

    private void acquireValue(IndexDefinition index, ElementId vertex, ClaimKey key) {
        Change<ElementId> change = getChange(key, ClaimOwners.VERTICES);
        change.newOwners.add(vertex);
        change.violation = () -> createValueViolation(index, vertex);
    }

    static StratagraphException createValueViolation(IndexDefinition index, ElementId vertex) {
        return StratagraphException.constraintViolation(
                "Another vertex has the value that vertex=%s would have in unique index=%s"
                        .formatted(vertex, index.getName()));
    }

    void releaseEdgeId(EdgeKey edge) {
        getEdgeIdChange(edge).releasingOwners.add(edge);
    }

    void acquireEdgeId(EdgeKey edge) {
        Change<EdgeKey> change = getEdgeIdChange(edge);
        change.newOwners.add(edge);
        change.violation = () -> createEdgeIdViolation(edge);
    }

    /** Checks the id of an edge that the transaction added and removed again. */
    void requireFreeEdgeId(EdgeKey edge) {
        getEdgeIdChange(edge).violation = () -> createEdgeIdViolation(edge);
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    List<ClaimKey> getKeys() {
        return new ArrayList<>(changes.keySet());
    }

    /**
     * Appends the claim mutations, given the snapshot's value, or an empty array, for each of {@link #getKeys}.
     *
     * @param keepsDuplicates whether a unique value may gain further owners
     * @return the claims that gain their second owner
     */
    List<ClaimKey> appendMutations(List<byte[]> storedValues, boolean keepsDuplicates, List<Mutation> mutations) {
        List<ClaimKey> sharedKeys = new ArrayList<>(0);
        int index = 0;
        for (Map.Entry<ClaimKey, Change<?>> entry : changes.entrySet()) {
            ClaimKey key = entry.getKey();
            if (entry.getValue()
                    .appendMutation(
                            key, storedValues.get(index++), keepsDuplicates && key.isUniqueValue(), mutations)) {
                sharedKeys.add(key);
            }
        }
        return sharedKeys;
    }

    private static List<ClaimKey> subtractKeys(List<ClaimKey> keys, List<ClaimKey> excluded) {
        return keys.isEmpty() || excluded.isEmpty()
                ? keys
                : keys.stream()
                        .filter(Predicate.not(new HashSet<>(excluded)::contains))
                        .toList();
    }

    private Change<EdgeKey> getEdgeIdChange(EdgeKey edge) {
        return getChange(ClaimKey.forEdgeId(edge.localId()), ClaimOwners.EDGES);
    }

    @SuppressWarnings("unchecked") // The kind of a key determines the format of its owners.
    private <T> Change<T> getChange(ClaimKey key, ClaimOwners<T> format) {
        return (Change<T>) changes.computeIfAbsent(key, _ -> new Change<>(format));
    }
}
