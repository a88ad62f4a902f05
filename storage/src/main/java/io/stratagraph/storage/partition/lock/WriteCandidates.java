package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.WriteIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the writes of one transaction that have to be tested against a search. */
final class WriteCandidates {
    /** Testing fewer values one by one costs less than a lookup in a {@link WriteIndex}. */
    private static final int MIN_INDEXED_VALUE_COUNT = 32;

    private final List<Mutation> creations = new ArrayList<>();
    private final List<AccessSet> updates = new ArrayList<>();
    private final @Nullable WriteIndex<Mutation> creationIndex;
    private final @Nullable WriteIndex<AccessSet> updateIndex;

    WriteCandidates(List<Mutation> mutations, List<AccessSet> accessSets) {
        int valueCount = 0;
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.CreateVertex create) {
                creations.add(mutation);
                for (List<PropertyValue> values : create.vertex().properties().values()) {
                    valueCount += values.size();
                }
            } else if (mutation instanceof Mutation.AddEdge add && add.half() == Direction.OUT) {
                creations.add(mutation);
                valueCount += add.edge().properties().size();
            } else if (mutation instanceof Mutation.SetProperty set) {
                valueCount += set.values().size();
            }
        }
        for (AccessSet accessSet : accessSets) {
            if (accessSet.writesKind(LockScope.PROPERTIES)) {
                updates.add(accessSet);
            }
        }
        boolean isIndexed = Math.max(valueCount, mutations.size()) >= MIN_INDEXED_VALUE_COUNT;
        creationIndex = isIndexed ? new WriteIndex<>(creations, WriteCandidates::getCreatedValues) : null;
        updateIndex = isIndexed ? new WriteIndex<>(updates, WriteCandidates::getUpdatedValues) : null;
    }

    int getCount() {
        return creations.size() + updates.size();
    }

    /** Returns the access sets that write properties. */
    List<AccessSet> getUpdates() {
        return updates;
    }

    /** Returns the mutations that create a vertex or the outgoing half of an edge, and may match {@code search}. */
    List<Mutation> selectCreations(SearchCondition search) {
        return creationIndex == null ? creations : selectItems(creations, creationIndex.findElements(search));
    }

    /** Returns the access sets whose property writes may supply a part of a match to {@code search}. */
    List<AccessSet> selectUpdates(SearchCondition search) {
        return updateIndex == null ? updates : selectItems(updates, updateIndex.findUpdates(search));
    }

    private static <T> List<T> selectItems(List<T> items, BitSet indexes) {
        return indexes.stream().mapToObj(items::get).toList();
    }

    private static List<PropertyValue> getCreatedValues(Mutation creation, String key) {
        return creation instanceof Mutation.CreateVertex create
                ? create.vertex().getValues(key)
                : WriteIndex.getEdgeValues(((Mutation.AddEdge) creation).edge(), key);
    }

    private static List<PropertyValue> getUpdatedValues(AccessSet update, String key) {
        List<PropertyValue> values = new ArrayList<>(0);
        for (Mutation write : update.getWrites()) {
            if (write instanceof Mutation.SetProperty set && set.key().equals(key)) {
                values.addAll(set.values());
            }
        }
        return values;
    }
}
