package io.stratagraph.transaction.search;

import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How the index tier serves one search. It holds operands and index ids, so it serves one request. */
public final class SearchPlan {
    private final VertexQuery conditions;
    private final @Nullable TermFilter termFilter;
    private final List<IndexScan> scans;
    private final @Nullable SearchOrder order;

    /**
     * Creates a plan.
     *
     * @param termFilter what a result must satisfy besides {@code filters}, and a read of storage does not evaluate
     * @param scans the alternatives, the default first; with an {@code order}, the first is on its key
     */
    SearchPlan(
            String label,
            List<PropertyFilter> filters,
            @Nullable TermFilter termFilter,
            List<IndexScan> scans,
            @Nullable SearchOrder order) {
        this.conditions = new VertexQuery(
                label.equals(IndexDefinition.ANY_LABEL) ? List.of() : List.of(label), filters, true, null);
        this.termFilter = termFilter;
        this.scans = scans;
        this.order = order;
    }

    /** Returns whether the cursor yields the order that the planner was given; if not, the caller sorts. */
    public boolean isOrdered() {
        return order != null;
    }

    /** Returns whether a vertex with all its properties is a result, as for one that the transaction has written. */
    public boolean matches(VertexRecord vertex) {
        return conditions.matches(vertex) && getTermCondition().test(vertex);
    }

    public @Nullable TermFilter getTermFilter() {
        return termFilter;
    }

    /** Names the indexes that the search may read. */
    public String getDescription() {
        return scans.stream()
                .map(scan -> scan.index().getName())
                .distinct()
                .collect(Collectors.joining(" or ", "index ", ""));
    }

    /** Returns the properties of the composite indexes that the search may read. */
    public List<String> listCompositeKeys() {
        return IndexDefinition.listProperties(scans.stream()
                .map(IndexScan::index)
                .filter(IndexDefinition::isComposite)
                .toList());
    }

    /** Returns whether the results are edges, in the form that {@link io.stratagraph.model.graph.IndexedEdges} gives them. */
    public boolean findsEdges() {
        return scans.getFirst().index().coversEdges();
    }

    /** Returns a number from 0 that is lower for a plan that probably has fewer candidates. */
    public int getCostRank() {
        return scans.getFirst().shape().ordinal();
    }

    List<IndexScan> getScans() {
        return scans;
    }

    /** Returns the order that the cursor yields, which may have other {@link SearchOrder.Ties} than the requested one. */
    public @Nullable SearchOrder getOrder() {
        return order;
    }

    Predicate<VertexRecord> getTermCondition() {
        return termFilter == null ? _ -> true : termFilter::testVertex;
    }

    /** Returns the read that verifies the candidates of {@code scan} and also returns {@code propertyKeys}. */
    VertexQuery createVerificationQuery(IndexScan scan, @Nullable List<String> propertyKeys) {
        if (propertyKeys == null) {
            return conditions;
        }
        List<String> keys = new ArrayList<>(propertyKeys);
        for (IndexScan source : List.of(scan, scans.getFirst())) {
            for (String key : source.index().properties()) {
                if (!keys.contains(key)) {
                    keys.add(key);
                }
            }
        }
        return new VertexQuery(conditions.labels(), conditions.filters(), true, keys);
    }
}
