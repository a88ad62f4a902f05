package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.WordTestBudget;
import io.stratagraph.storage.partition.state.PartitionState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The search conditions of a leader's pending transactions. A condition conflicts with a write that may add a match.
 *
 * <p>Blind writes of one vertex commit in any order, and each may supply a part of a match. A property write is therefore tested
 * together with the stored row and all other pending writes: each tested key may take its values from any of them.
 *
 * <p>Each call has one {@link WordTestBudget}, so a write of more text than that conflicts with every word search of its label and key.
 */
public final class SearchLocks {
    private final Map<PendingTransaction, List<SearchCondition>> searchesByHolder = new LinkedHashMap<>();
    private final LockTable locks;
    private final PartitionState state;

    public SearchLocks(LockTable locks, PartitionState state) {
        this.locks = locks;
        this.state = state;
    }

    public void add(PendingTransaction holder, List<SearchCondition> searches) {
        if (!searches.isEmpty()) {
            searchesByHolder.put(holder, searches);
        }
    }

    public void remove(PendingTransaction holder) {
        if (!searchesByHolder.isEmpty()) {
            searchesByHolder.remove(holder);
        }
    }

    /** Returns a pending transaction that may add a match to one of {@code searches}, or null. */
    public @Nullable PendingTransaction findWriter(List<SearchCondition> searches) {
        if (searches.isEmpty()) {
            return null;
        }
        for (SearchCondition search : WordTestBudget.createSmall().limitSearches(searches)) {
            for (PendingTransaction pending : locks.getAll()) {
                if (mayAddMatch(pending.getWriteCandidates(), search)) {
                    return pending;
                }
            }
        }
        return null;
    }

    /** Returns a pending transaction with a search to which {@code mutations}, which have {@code accessSets}, may add a match, or null.
     * It ignores those that commit below {@code minCommitTimestamp} or not at all. */
    public @Nullable PendingTransaction findSearcher(
            List<Mutation> mutations, List<AccessSet> accessSets, long minCommitTimestamp) {
        if (searchesByHolder.isEmpty()) {
            return null;
        }
        WordTestBudget budget = WordTestBudget.createSmall();
        WriteCandidates candidates = new WriteCandidates(mutations, accessSets);
        for (Map.Entry<PendingTransaction, List<SearchCondition>> held : searchesByHolder.entrySet()) {
            if (held.getKey().prepared.getRecord().getMaxSearchCommitTimestamp() < minCommitTimestamp) {
                continue;
            }
            for (SearchCondition search : held.getValue()) {
                if (mayAddMatch(candidates, budget.limitSearch(search))) {
                    return held.getKey();
                }
            }
        }
        return null;
    }

    boolean mayAddMatch(WriteCandidates candidates, SearchCondition search) {
        for (Mutation mutation : candidates.selectCreations(search)) {
            if ((mutation instanceof Mutation.CreateVertex create && search.matches(create.vertex()))
                    || (mutation instanceof Mutation.AddEdge add && search.matches(add.edge()))) {
                return true;
            }
        }
        for (AccessSet accessSet : candidates.selectUpdates(search)) {
            if (mayCompleteMatch(accessSet, search)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayCompleteMatch(AccessSet accessSet, SearchCondition search) {
        if (accessSet.getWrites().stream()
                .noneMatch(write ->
                        write instanceof Mutation.SetProperty set && search.mayGainMatch(set.key(), set.values()))) {
            return false;
        }
        ElementId vertex = (ElementId) accessSet.key;
        return state.getGraph()
                .getSearchMatcher()
                .mayMatchVertex(
                        vertex,
                        search,
                        (key, test) -> writesValue(accessSet, key, test)
                                || locks.hasPropertyWriter(vertex, key, other -> writesValue(other, key, test)));
    }

    private static boolean writesValue(AccessSet accessSet, String key, Predicate<Object> test) {
        return accessSet.getWrites().stream()
                .anyMatch(write -> write instanceof Mutation.SetProperty set
                        && set.key().equals(key)
                        && SearchCondition.containsPassingValue(set.values(), test));
    }
}
