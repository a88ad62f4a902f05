package io.stratagraph.transaction.search;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.IpAddresses;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.transaction.search.IndexScan.Shape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses the indexes and key ranges that can serve a search by property values. */
public final class SearchPlanner {
    private static final KeyRanges MULTI_VALUED = KeyRanges.ofTag(IndexKeys.MULTI_VALUED);

    private SearchPlanner() {}

    /**
     * Plans the search for the vertices with {@code label} that pass all {@code filters}. Returns null if no index that
     * is ready at {@code timestamp} covers a filter or the order.
     *
     * @param label {@link IndexDefinition#ANY_LABEL} for all vertices; null for several labels, which have no plan
     * @param limited whether the caller needs only a prefix of the results
     */
    public static @Nullable SearchPlan plan(
            Schema schema,
            long timestamp,
            @Nullable String label,
            List<PropertyFilter> filters,
            @Nullable SearchOrder order,
            boolean limited) {
        if (label == null) {
            return null;
        }
        List<IndexScan> scans = new ArrayList<>();
        IndexScan orderScan = null;
        for (IndexDefinition index : schema.indexes()) {
            if (!isNarrowestIndex(schema, timestamp, index, label) || !index.isReadyAt(timestamp)) {
                continue;
            }
            boolean ordersResults = order != null && order.property().key().equals(index.property());
            IndexScan scan = planScan(index, filters, ordersResults);
            if (ordersResults) {
                orderScan = scan;
            } else if (scan != null
                    && (scan.shape() != Shape.ALL_VALUES || index.label().equals(label))) {
                scans.add(scan);
            }
        }
        scans.sort(Comparator.comparing(IndexScan::shape));
        if (orderScan != null || (!scans.isEmpty() && scans.getFirst().shape() != Shape.ALL_VALUES)) {
            scans.removeIf(scan -> scan.shape() == Shape.ALL_VALUES);
        }
        // Without a limit, sorting the matches of a filter costs less than reading a whole index in order.
        boolean ordered = orderScan != null && (limited || scans.isEmpty() || orderScan.shape() != Shape.ALL_VALUES);
        if (ordered) {
            return planOrder(label, filters, Objects.requireNonNull(orderScan), scans, Objects.requireNonNull(order));
        }
        return scans.isEmpty() ? null : new SearchPlan(label, filters, null, scans, null);
    }

    private static SearchPlan planOrder(
            String label,
            List<PropertyFilter> filters,
            IndexScan orderScan,
            List<IndexScan> otherScans,
            SearchOrder order) {
        boolean listsMultiValuedFirst = orderScan.hasMultiValuedKey()
                || (order.listsMultiValuedFirst() && orderScan.shape() != Shape.ALL_VALUES);
        List<IndexScan> scans = new ArrayList<>(otherScans);
        scans.addFirst(
                listsMultiValuedFirst ? orderScan.withRanges(orderScan.ranges().union(MULTI_VALUED)) : orderScan);
        // An index that needs a rebuild has several keys for one value.
        SearchOrder.Ties ties = orderScan.index().needsRebuild() ? SearchOrder.Ties.STORED : order.ties();
        return new SearchPlan(
                label,
                filters,
                null,
                scans,
                new SearchOrder(order.property(), listsMultiValuedFirst, ties, order.cursor()));
    }

    /** Plans the search for the vertices that have, in any spelling, one of {@code values}, which fit {@code index}. */
    public static SearchPlan planOwnerSearch(IndexDefinition index, List<Object> values) {
        KeyRanges ranges = index.type() == IndexType.IP
                ? KeyRanges.unionOf(values.stream()
                        .map(value -> Objects.requireNonNull(IpAddresses.parse((String) value)))
                        .map(address -> KeyRange.ofPrefix(IndexKeys.encodeAddress(address)))
                        .toList())
                : ValueRanges.forFilter(index, PropertyFilter.of(index.property(), Operator.WITHIN, values));
        return new SearchPlan(
                index.label(), List.of(), null, List.of(new IndexScan(index, ranges, Shape.UNIQUE_VALUES)), null);
    }

    /** An index on all vertices serves {@code label} unless that has a ready index of its own on the property. */
    private static boolean isNarrowestIndex(Schema schema, long timestamp, IndexDefinition index, String label) {
        if (index.label().equals(label) || !index.acceptsLabel(label)) {
            return index.acceptsLabel(label);
        }
        IndexDefinition own = schema.findIndex(label, index.property());
        return own == null || !own.isReadyAt(timestamp);
    }

    private static @Nullable IndexScan planScan(
            IndexDefinition index, List<PropertyFilter> filters, boolean ordersResults) {
        KeyRanges ranges = KeyRanges.ALL_VALUES;
        List<ValuePredicate> predicates = new ArrayList<>();
        int filterCount = 0;
        for (PropertyFilter filter : filters) {
            if (filter.key().equals(index.property())) {
                ranges = ranges.intersect(ValueRanges.forFilter(index, filter));
                predicates.addAll(filter.predicates());
                filterCount++;
            }
        }
        if (filterCount == 0 && !ordersResults) {
            return null;
        }
        // Different values of one vertex may satisfy different filters, with none of them in the intersection.
        return new IndexScan(
                index, filterCount > 1 ? ranges.union(MULTI_VALUED) : ranges, classifyPredicates(index, predicates));
    }

    private static Shape classifyPredicates(IndexDefinition index, List<ValuePredicate> predicates) {
        boolean hasLowerBound = false;
        boolean hasUpperBound = false;
        for (ValuePredicate predicate : predicates) {
            switch (predicate.operator()) {
                case EQ, WITHIN -> {
                    return index.unique() ? Shape.UNIQUE_VALUES : Shape.VALUES;
                }
                case GT, GTE -> hasLowerBound = true;
                case LT, LTE -> hasUpperBound = true;
                case STARTING_WITH -> {
                    hasLowerBound = true;
                    hasUpperBound = true;
                }
                case EXISTS, NEQ, WITHOUT -> {}
            }
        }
        if (hasLowerBound && hasUpperBound) {
            return Shape.BOUNDED_RANGE;
        }
        return hasLowerBound || hasUpperBound ? Shape.OPEN_RANGE : Shape.ALL_VALUES;
    }
}
