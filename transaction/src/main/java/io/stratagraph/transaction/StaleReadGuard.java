package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ReadCondition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Fails a request of {@code g.tx()} as retryable if it reads a key of one of its search hits that has changed since the snapshot. */
final class StaleReadGuard {
    private final Set<ReadCondition.Property> propertyReads = new HashSet<>();
    private final Set<ElementId> whollyReadIds = new HashSet<>();
    private final Map<ElementId, Set<String>> staleKeys = new HashMap<>();

    void addRead(ReadCondition condition) {
        if (condition instanceof ReadCondition.Property read) {
            requireFresh(!getStaleKeys(read.vertex()).contains(read.key()));
            propertyReads.add(read);
        } else if (condition instanceof ReadCondition.AllProperties read) {
            requireFresh(read.excludedKeys().containsAll(getStaleKeys(read.vertex())));
            whollyReadIds.add(read.vertex());
        }
    }

    /** A request registers a read only once, so an earlier read of {@code key} may be repeated unnoticed. */
    void addStaleKey(ElementId vertex, String key) {
        requireFresh(
                !propertyReads.contains(new ReadCondition.Property(vertex, key)) && !whollyReadIds.contains(vertex));
        staleKeys.computeIfAbsent(vertex, _ -> new HashSet<>()).add(key);
    }

    private Set<String> getStaleKeys(ElementId vertex) {
        return staleKeys.getOrDefault(vertex, Set.of());
    }

    private static void requireFresh(boolean isFresh) {
        if (!isFresh) {
            throw SearchComparison.createChangedResultError();
        }
    }
}
