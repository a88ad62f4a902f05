package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.WordTestBudget;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.RowStub;
import io.stratagraph.storage.format.VertexRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Tests the newest vertex rows of a partition against search conditions. */
public final class SearchMatcher {
    private final VersionedStore store;
    private final KeyLayout layout;
    private final NameDictionary names;

    /** Only one read at a time gets the large budget, since the words of a long text take tens of megabytes. */
    private boolean isLargeBudgetInUse;

    SearchMatcher(VersionedStore store, KeyLayout layout, NameDictionary names) {
        this.store = store;
        this.layout = layout;
        this.names = names;
    }

    /** Starts to test whether a commit above {@code startTimestamp} has added a match to one of {@code searches}. */
    public SearchValidation startValidation(List<SearchCondition> searches, long startTimestamp) {
        return new SearchValidation(this, store, layout, names, searches, startTimestamp);
    }

    /**
     * Returns false if memory shows that {@code vertex} does not match {@code search}.
     *
     * @param hasOtherValue tells whether a key passes a value test by a value that is not stored yet
     */
    public boolean mayMatchVertex(
            ElementId vertex, SearchCondition search, BiPredicate<String, Predicate<Object>> hasOtherValue) {
        Slice row = store.findNewestRow(layout.getUnitKey(KeySpace.VERTEX, vertex));
        return row == null || mayMatchRow(row, names, search, hasOtherValue);
    }

    /**
     * Returns whether the newest row of one of {@code rowKeys} may match. Rows that are not in memory, or whose texts exceed
     * {@code budget}, are read off the loop, one at a time.
     */
    CompletableFuture<Boolean> testNewestRows(
            Collection<byte[]> rowKeys, List<SearchCondition> searches, WordTestBudget budget) {
        List<SearchCondition> loopSearches = budget.limitSearches(searches);
        List<byte[]> missingKeys = new ArrayList<>();
        for (byte[] key : rowKeys) {
            Slice row = store.findNewestRow(key);
            if (row == null || mayMatchRow(row, names, loopSearches)) {
                if (row != null && !RowStub.isMarked(row) && !budget.hasAssumedMatch()) {
                    return CompletableFuture.completedFuture(true);
                }
                missingKeys.add(key);
            }
        }
        if (missingKeys.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        NameDictionary sharedNames = names.getReadOnlyCopy();
        boolean usesLargeBudget =
                !isLargeBudgetInUse && searches.stream().anyMatch(search -> search.termFilter() != null);
        List<SearchCondition> backgroundSearches =
                (usesLargeBudget ? WordTestBudget.createLarge() : WordTestBudget.createSmall()).limitSearches(searches);
        CompletableFuture<Boolean> result = store.scanAsync(
                KeyRange.ofSpace(layout, KeySpace.VERTEX),
                Long.MAX_VALUE,
                WorkClass.COMMIT,
                null,
                view -> missingKeys.stream()
                        .anyMatch(key -> mayMatchRow(Slice.of(view.getValue(key)), sharedNames, backgroundSearches)));
        if (!usesLargeBudget) {
            return result;
        }
        isLargeBudgetInUse = true;
        return result.whenComplete((_, _) -> isLargeBudgetInUse = false);
    }

    /** The result is exact unless {@code row} is a {@link RowStub}, or a {@link WordTestBudget} is exceeded. */
    static boolean mayMatchRow(Slice row, NameDictionary names, List<SearchCondition> searches) {
        return searches.stream().anyMatch(search -> mayMatchRow(row, names, search, (_, _) -> false));
    }

    private static boolean mayMatchRow(
            Slice row,
            NameDictionary names,
            SearchCondition search,
            BiPredicate<String, Predicate<Object>> hasOtherValue) {
        if (search.findsEdges()
                || row.isEmpty()
                || !search.acceptsLabel(names.read(RowStub.getLabelRow(row).newReader()))) {
            return false;
        }
        return RowStub.isMarked(row)
                || search.testProperties((key, test) -> {
                    VertexRow fields = VertexRow.open(row);
                    return (fields.findField(names.encode(key))
                                    && SearchCondition.containsPassingValue(fields.decodeValues(), test))
                            || hasOtherValue.test(key, test);
                });
    }
}
