package io.stratagraph.transaction;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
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
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A planned search for the edges with some labels and properties, through indexes or by a scan. It is valid only at the snapshot that planned it. */
public final class EdgeSearch {
    final List<String> labels;
    final List<PropertyFilter> filters;

    /** One plan per label, or one for all labels. Empty for a scan and for a union. */
    final List<SearchPlan> plans;

    /** For a union, one search through indexes per alternative; otherwise empty. */
    private final List<EdgeSearch> parts;

    /** Maps the size of a page from an index to that of the next. */
    private IntUnaryOperator pageSizes = size -> 2 * size;

    private EdgeSearch(
            List<String> labels, List<PropertyFilter> filters, List<SearchPlan> plans, List<EdgeSearch> parts) {
        this.parts = parts;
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
                return new EdgeSearch(labels, filters, List.of(), List.of());
            }
            plans.add(plan);
        }
        return new EdgeSearch(labels, filters, plans, List.of());
    }

    /** Plans a search for at least the matches of {@code conditions} that meet all {@code disjunctions}. */
    static EdgeSearch planSearch(Snapshot snapshot, VertexQuery conditions, List<Disjunction> disjunctions) {
        EdgeSearch best = planSearch(snapshot, conditions.labels(), conditions.filters(), null);
        for (Disjunction disjunction : disjunctions) {
            List<EdgeSearch> parts = new ArrayList<>();
            for (Disjunction.Alternative alternative : disjunction.alternatives()) {
                VertexQuery narrowed = alternative.narrowQuery(conditions);
                if (narrowed != null) {
                    parts.addAll(planSearch(snapshot, narrowed, alternative.disjunctions())
                            .listParts());
                }
            }
            EdgeSearch union = new EdgeSearch(conditions.labels(), conditions.filters(), List.of(), parts);
            best = union.getCostRank() < best.getCostRank() ? union : best;
        }
        return best;
    }

    /** Returns a number that is lower for a search that probably has fewer candidates. */
    int getCostRank() {
        return IntStream.concat(
                        plans.stream().mapToInt(SearchPlan::getCostRank),
                        parts.stream().mapToInt(EdgeSearch::getCostRank))
                .max()
                .orElse(Integer.MAX_VALUE);
    }

    boolean isUnion() {
        return !parts.isEmpty();
    }

    /** Returns the searches of a union, or else this one. */
    public List<EdgeSearch> listParts() {
        return isUnion() ? parts : List.of(this);
    }

    /** See {@link VertexSearch#mayPrecedeCreation}. A union asks for several values. */
    public boolean mayPrecedeCreation(BooleanSupplier hasHit) {
        return isUnion() || VertexSearch.mayPrecedeCreation(new VertexQuery(labels, filters, true, null), hasHit);
    }

    boolean matches(EdgeRecord edge) {
        return isUnion()
                ? parts.stream().anyMatch(part -> part.matches(edge))
                : (labels.isEmpty() || labels.contains(edge.key().label()))
                        && filters.stream().allMatch(filter -> filter.test(edge));
    }

    /** Returns the results of a union, each once. {@code partReader} returns the stored matches of one part. */
    CompletableFuture<Page<EdgeRecord>> concatenateParts(
            Function<EdgeSearch, CompletableFuture<Page<EdgeRecord>>> partReader) {
        return Futures.collectAll(IntStream.range(0, parts.size())
                        .mapToObj(index -> partReader
                                .apply(parts.get(index))
                                .thenApply(page -> page.mapPages(edges -> removeEarlierHits(index, edges))))
                        .toList())
                .thenApply(Page::concatenate);
    }

    private List<EdgeRecord> removeEarlierHits(int partIndex, List<EdgeRecord> hits) {
        return hits.stream()
                .filter(hit -> parts.subList(0, partIndex).stream().noneMatch(part -> part.matches(hit)))
                .toList();
    }

    public boolean isScan() {
        return plans.isEmpty() && !isUnion();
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
        return isScan()
                ? "scan"
                : listParts().stream()
                        .flatMap(part -> part.plans.stream())
                        .map(SearchPlan::getDescription)
                        .distinct()
                        .collect(Collectors.joining(" and "));
    }

    /** Returns the matches in {@code source} of a search that is no union. {@code expectedCount} sizes the first page from an index. */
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
