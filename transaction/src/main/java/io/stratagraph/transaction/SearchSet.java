package io.stratagraph.transaction;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition.AdjacencyRange.Bound;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The searches by index or scan whose results a write transaction relies on. Performs no I/O. */
final class SearchSet {
    private final Set<SearchCondition> serializableSearches = new LinkedHashSet<>();

    /** Validated only after {@link #validateLookups}. */
    private final Set<SearchCondition> snapshotSearches = new LinkedHashSet<>();

    /** The ordered searches that were not read to their end, each with the latest value that it has returned. */
    private final Map<Prefix, Bound> prefixBounds = new LinkedHashMap<>();

    private boolean validatesLookups;

    private record Prefix(SearchCondition search, PropertyOrder order, Isolation isolation) {}

    int getCount() {
        return serializableSearches.size() + snapshotSearches.size() + prefixBounds.size();
    }

    /** Adds {@code search} once its last page is read. Until then the result is some of the matches, which a new one does not refute. */
    <T> Page<T> trackPages(Page<T> page, SearchCondition search, Isolation isolation) {
        if (page.hasNext()) {
            return new Page<>(
                    page.items(), () -> page.readNext().thenApply(next -> trackPages(next, search, isolation)));
        }
        (isolation == Isolation.SERIALIZABLE ? serializableSearches : snapshotSearches).add(search);
        return page;
    }

    /** Like {@link #trackPages}, and each page also adds the range of {@code order} up to its last vertex. */
    Page<VertexRecord> trackOrderedPages(
            Page<VertexRecord> page, VertexQuery query, PropertyOrder order, Isolation isolation) {
        List<PropertyFilter> filters = new ArrayList<>(query.filters());
        filters.add(PropertyFilter.of(order.key(), Operator.EXISTS, true));
        Prefix prefix = new Prefix(new SearchCondition(false, query.labels(), filters, null), order, isolation);
        return trackPages(page, prefix.search, isolation).mapPages(vertices -> {
            for (PropertyValue last : vertices.isEmpty()
                    ? List.<PropertyValue>of()
                    : vertices.getLast().getValues(order.key())) {
                prefixBounds.merge(
                        prefix,
                        new Bound(order.key(), !order.descending(), last.value()),
                        (old, added) -> EdgeRanges.isWithinBound(added.value(), old) ? old : added);
            }
            return vertices;
        });
    }

    /** Returns whether a search ran under {@link Isolation#SNAPSHOT}. */
    boolean hasLookups() {
        return getCount() > 0 && !listSearches(Isolation.SNAPSHOT).isEmpty();
    }

    /** Returns whether {@code writes} may create a match of a search under {@link Isolation#SNAPSHOT}. */
    boolean createsMatch(WriteSet writes, int partitionCount) {
        return SearchWidener.widenToFit(listSearches(Isolation.SNAPSHOT), partitionCount).stream()
                .anyMatch(lookup -> createsMatch(writes, lookup));
    }

    /** Makes the commit validate the searches under {@link Isolation#SNAPSHOT} too. */
    void validateLookups() {
        validatesLookups = true;
    }

    /** Returns what the commit must validate on each of {@code partitionCount} partitions. */
    List<SearchCondition> collectConditions(int partitionCount) {
        if (getCount() == 0) {
            return List.of();
        }
        List<SearchCondition> validated = listSearches(Isolation.SERIALIZABLE);
        if (validatesLookups) {
            validated.addAll(listSearches(Isolation.SNAPSHOT));
        }
        return SearchWidener.mergeExactly(SearchWidener.widenToFit(validated, partitionCount));
    }

    private List<SearchCondition> listSearches(Isolation isolation) {
        List<SearchCondition> searches =
                new ArrayList<>(isolation == Isolation.SERIALIZABLE ? serializableSearches : snapshotSearches);
        prefixBounds.forEach((prefix, bound) -> {
            if (prefix.isolation == isolation) {
                searches.add(new SearchCondition(false, prefix.search.labels(), prefix.search.filters(), bound));
            }
        });
        return searches;
    }

    private static boolean createsMatch(WriteSet writes, SearchCondition search) {
        return search.findsEdges()
                ? writes.getEdgeChanges().stream()
                        .anyMatch(change ->
                                change.stored == null && change.current != null && search.matches(change.current))
                : writes.getVertexChanges().stream()
                        .anyMatch(change -> change.createdLabel != null
                                && search.matches(new VertexRecord(change.id, change.createdLabel, change.properties)));
    }
}
