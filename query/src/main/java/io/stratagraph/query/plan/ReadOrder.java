package io.stratagraph.query.plan;

import io.stratagraph.transaction.search.SearchOrder;
import org.jspecify.annotations.Nullable;

/**
 * The order of the source of a {@link PlanNode.OrderedRead} by which its sort orders first.
 *
 * @param key null for the order of vertex ids
 * @param acceptsSeveralValues false if the sort fails for a vertex with several values of {@code key}
 * @param ties the order in which the sort leaves elements with one value; null if no source has it
 */
public record ReadOrder(
        @Nullable String key, boolean descending, boolean acceptsSeveralValues, SearchOrder.@Nullable Ties ties) {}
