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

    /** Validated only as the look-up of an upsert: if the transaction creates a match. */
    private final Set<SearchCondition> snapshotSearches = new LinkedHashSet<>();

    /** The ordered searches that were not read to their end, each with the latest value that it has returned. */
    private final Map<Prefix, Bound> prefixBounds = new LinkedHashMap<>();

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

    /** Returns what the commit of {@code writes} must validate on each of {@code partitionCount} partitions. */
    List<SearchCondition> collectConditions(WriteSet writes, int partitionCount) {
        if (getCount() == 0) {
            return List.of();
        }
        List<SearchCondition> validated = new ArrayList<>(serializableSearches);
        List<SearchCondition> lookups = new ArrayList<>(snapshotSearches);
        prefixBounds.forEach((prefix, bound) -> (prefix.isolation == Isolation.SERIALIZABLE ? validated : lookups)
                .add(new SearchCondition(false, prefix.search.labels(), prefix.search.filters(), bound)));
        SearchWidener.widenToFit(lookups, partitionCount).stream()
                .filter(lookup -> createsMatch(writes, lookup))
                .forEach(validated::add);
        return SearchWidener.mergeExactly(SearchWidener.widenToFit(validated, partitionCount));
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
