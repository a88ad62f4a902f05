package io.stratagraph.transaction;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Scan;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.search.IndexClient;
import io.stratagraph.transaction.search.SearchOrder;
import io.stratagraph.transaction.search.SearchPlan;
import io.stratagraph.transaction.search.SearchPlanner;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A planned search for the edges with some labels and properties, through indexes or by a scan. It is valid only at the snapshot that planned it. */
public final class EdgeSearch {
    final List<String> labels;
    final List<PropertyFilter> filters;

    /** One plan per label, or one for all labels. Empty for a scan. */
    final List<SearchPlan> plans;

    /** Maps the size of a page from an index to that of the next. */
    private IntUnaryOperator pageSizes = size -> 2 * size;

    private EdgeSearch(List<String> labels, List<PropertyFilter> filters, List<SearchPlan> plans) {
        this.labels = labels;
        this.filters = filters;
        this.plans = plans;
    }

    /** Uses indexes if each of {@code labels} has one for a filter or for {@code order}, of which the caller needs only a prefix. */
    static EdgeSearch planSearch(
            Snapshot snapshot, List<String> labels, List<PropertyFilter> filters, @Nullable SearchOrder order) {
        List<SearchPlan> plans = new ArrayList<>(1);
        for (String label : labels.isEmpty() ? Set.of(IndexDefinition.ANY_LABEL) : new LinkedHashSet<>(labels)) {
            SearchPlan plan = SearchPlanner.plan(
                    snapshot.getSchema(), snapshot.getTimestamp(), ElementType.EDGE, label, filters, order, true);
            if (plan == null || labels.contains(IndexDefinition.ANY_LABEL)) {
                return new EdgeSearch(labels, filters, List.of());
            }
            plans.add(plan);
        }
        return new EdgeSearch(labels, filters, plans);
    }

    public boolean isScan() {
        return plans.isEmpty();
    }

    /** Returns whether the results have the order that it was planned with. */
    boolean isOrdered() {
        return plans.size() == 1 && plans.getFirst().isOrdered();
    }

    /** Makes each further page from an index have about as many results as {@code sizes} returns at that time. */
    public void setPageSizes(IntSupplier sizes) {
        pageSizes = _ -> sizes.getAsInt();
    }

    /** Names the access path for {@code explain()} and {@code profile()}; holds no property value. */
    public String getDescription() {
        return plans.isEmpty()
                ? "scan"
                : plans.stream().map(SearchPlan::getDescription).distinct().collect(Collectors.joining(" and "));
    }

    /** Returns the matches in {@code source}. {@code expectedCount} sizes the first page from an index. */
    CompletableFuture<Page<EdgeRecord>> findStored(IndexClient indexClient, Snapshot source, int expectedCount) {
        if (plans.isEmpty()) {
            return Scan.scanEdges(source, labels, filters);
        }
        return Futures.collectAll(plans.stream()
                        .map(plan ->
                                IndexPages.readFirstPage(indexClient, source, plan, null, expectedCount, pageSizes))
                        .toList())
                .thenApply(pages -> Page.concatenate(pages)
                        .mapPages(records -> records.stream()
                                .map(IndexedEdges::convertToEdge)
                                .toList()));
    }
}
