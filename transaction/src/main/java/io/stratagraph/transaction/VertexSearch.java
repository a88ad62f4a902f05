package io.stratagraph.transaction;

import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.transaction.search.SearchOrder;
import io.stratagraph.transaction.search.SearchPlan;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A planned search for vertices. It is valid only in the transaction that planned it. */
public final class VertexSearch {
    final VertexQuery query;
    final @Nullable PropertyOrder order;

    /** The claims whose owners are all possible matches, or null if claims do not serve the search. */
    final @Nullable List<ClaimKey> claims;

    /** The index of {@code claims}. */
    @Nullable
    IndexDefinition claimIndex;

    /** Null for a search by claims and for a scan. */
    final @Nullable SearchPlan indexPlan;

    /** One search per label or alternative, if there are several and none needs a scan; otherwise empty. */
    final List<VertexSearch> parts;

    /** Maps the size of a page from an index to that of the next. */
    IntUnaryOperator pageSizes = size -> 2 * size;

    VertexSearch(
            VertexQuery query,
            @Nullable PropertyOrder order,
            @Nullable List<ClaimKey> claims,
            @Nullable SearchPlan indexPlan) {
        this.query = query;
        this.order = order;
        this.claims = claims;
        this.indexPlan = indexPlan;
        this.parts = List.of();
    }

    VertexSearch(VertexQuery query, List<VertexSearch> parts) {
        this.query = query;
        this.order = null;
        this.claims = null;
        this.indexPlan = null;
        this.parts = parts;
    }

    /**
     * Returns whether {@code query} may be the look-up of an upsert although its request only reads: it asks for several
     * values, or has some condition and finds nothing.
     */
    public static boolean mayPrecedeCreation(VertexQuery query, BooleanSupplier hasHit) {
        boolean listsValues = query.filters().stream()
                .flatMap(filter -> filter.predicates().stream())
                .anyMatch(predicate -> predicate.operator() == Operator.WITHIN);
        boolean hasCondition = !query.labels().isEmpty() || !query.filters().isEmpty();
        return listsValues || (hasCondition && !hasHit.getAsBoolean());
    }

    /** Makes each further page from an index have about as many results as {@code sizes} returns at that time. */
    public void setPageSizes(IntSupplier sizes) {
        pageSizes = _ -> sizes.getAsInt();
    }

    /** Returns the order of the results, or null without one. */
    public @Nullable SearchOrder findOrder() {
        return indexPlan == null ? null : indexPlan.getOrder();
    }

    @Nullable
    Comparator<VertexRecord> createComparator() {
        SearchOrder searchOrder = findOrder();
        return searchOrder == null ? null : searchOrder.createVertexComparator();
    }

    public VertexQuery getQuery() {
        return query;
    }

    public boolean usesClaims() {
        return claims != null;
    }

    /** Returns the properties of the composite indexes that it uses. */
    public List<String> listCompositeKeys() {
        if (indexPlan != null) {
            return indexPlan.listCompositeKeys();
        }
        return claimIndex != null && claimIndex.isComposite()
                ? claimIndex.properties()
                : parts.stream()
                        .flatMap(part -> part.listCompositeKeys().stream())
                        .distinct()
                        .toList();
    }

    public boolean isScan() {
        return claims == null && indexPlan == null && parts.isEmpty();
    }

    /** Names the access path for {@code explain()} and {@code profile()}; holds no property value. */
    public String getDescription() {
        if (!parts.isEmpty()) {
            return parts.stream().map(VertexSearch::getDescription).collect(Collectors.joining(" and "));
        }
        if (indexPlan != null) {
            return indexPlan.getDescription();
        }
        return claims == null ? "scan" : "unique claim";
    }

    /** Tests a whole vertex that already matches {@link #query}. */
    boolean accepts(VertexRecord vertex) {
        if (!parts.isEmpty()) {
            return parts.stream().anyMatch(part -> part.query.matches(vertex) && part.accepts(vertex));
        }
        return (indexPlan == null || indexPlan.matches(vertex))
                && (order == null || !vertex.getValues(order.key()).isEmpty());
    }

    /** Returns a number that is lower for a search that probably has fewer candidates. */
    int getCostRank() {
        if (indexPlan != null) {
            return indexPlan.getCostRank();
        }
        return claims != null
                ? 0
                : parts.stream().mapToInt(VertexSearch::getCostRank).max().orElse(Integer.MAX_VALUE);
    }

    /** Returns those {@code hits} of the part at {@code partIndex} that no earlier part finds. */
    List<VertexRecord> removeEarlierHits(int partIndex, List<VertexRecord> hits) {
        return hits.stream()
                .filter(hit -> parts.subList(0, partIndex).stream().noneMatch(part -> part.query.matches(hit)))
                .toList();
    }
}
