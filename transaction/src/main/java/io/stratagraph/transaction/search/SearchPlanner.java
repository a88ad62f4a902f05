package io.stratagraph.transaction.search;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.IpAddresses;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.transaction.search.IndexScan.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses the indexes and key ranges that can serve a search by property values. */
public final class SearchPlanner {
    private static final KeyRanges MULTI_VALUED = KeyRanges.ofTag(IndexKeys.MULTI_VALUED);

    private SearchPlanner() {}

    /**
     * Plans the search for the elements with {@code label} that pass all {@code filters}. Returns null if no index that
     * is ready at {@code timestamp} covers a filter or the order.
     *
     * @param label {@link IndexDefinition#ANY_LABEL} for all labels; null for several labels, which have no plan
     * @param limited whether the caller needs only a prefix of the results
     */
    public static @Nullable SearchPlan plan(
            Schema schema,
            long timestamp,
            ElementType element,
            @Nullable String label,
            List<PropertyFilter> filters,
            @Nullable SearchOrder order,
            boolean limited) {
        if (label == null) {
            return null;
        }
        String orderKey = order == null ? null : order.property().key();
        List<ScanOption> options = new ArrayList<>();
        for (IndexDefinition index : schema.indexes()) {
            if (index.scope().element() != element
                    || !isNarrowestIndex(schema, timestamp, index, label)
                    || !index.isReadyAt(timestamp)) {
                continue;
            }
            ScanOption option = index.isComposite()
                    ? CompositeRanges.planScan(index, filters, orderKey)
                    : planScan(index, filters, orderKey);
            if (option != null
                    && (option.yieldsOrder()
                            || option.scan().shape() != Shape.ALL_VALUES
                            || index.label().equals(label))) {
                options.add(option);
            }
        }
        options.sort(ScanOption.PREFERENCE);
        ScanOption orderOption = order == null
                ? null
                : options.stream().filter(ScanOption::yieldsOrder).findFirst().orElse(null);
        IndexScan orderScan = orderOption == null ? null : orderOption.scan();
        List<IndexScan> scans = listAlternatives(options, orderOption);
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

    /** Returns the scans of the sorted {@code options} besides {@code orderOption} that no other one makes useless. */
    private static List<IndexScan> listAlternatives(List<ScanOption> options, @Nullable ScanOption orderOption) {
        List<ScanOption> kept = new ArrayList<>(options.size());
        List<IndexScan> scans = new ArrayList<>(options.size());
        for (ScanOption option : options) {
            if (!option.equals(orderOption)
                    && (orderOption == null || !orderOption.subsumes(option))
                    && (kept.isEmpty() || kept.stream().noneMatch(earlier -> earlier.subsumes(option)))) {
                kept.add(option);
                scans.add(option.scan());
            }
        }
        return scans;
    }

    private static SearchPlan planOrder(
            String label,
            List<PropertyFilter> filters,
            IndexScan orderScan,
            List<IndexScan> otherScans,
            SearchOrder order) {
        // A cursor discards postings as if each vertex had one value, and the verifier accepts only a vertex's first
        // posting.
        boolean appliesCursor = order.cursor() != null && order.ties() != SearchOrder.Ties.STORED;
        boolean listsMultiValuedFirst = orderScan.hasMultiValuedKey()
                || appliesCursor
                || (order.listsMultiValuedFirst() && orderScan.shape() != Shape.ALL_VALUES);
        IndexDefinition index = orderScan.index();
        List<String> tieKeys = index.properties()
                .subList(
                        index.properties().indexOf(order.property().key()) + 1,
                        index.properties().size());
        List<IndexScan> scans = new ArrayList<>(otherScans);
        scans.addFirst(
                listsMultiValuedFirst && index.scope().isVertexProperty()
                        ? orderScan.withRanges(orderScan.ranges().union(MULTI_VALUED))
                        : orderScan);
        // An index that needs a rebuild has several keys for one value.
        SearchOrder.Ties ties = index.needsRebuild() || !tieKeys.isEmpty() ? SearchOrder.Ties.STORED : order.ties();
        return new SearchPlan(
                label,
                filters,
                null,
                scans,
                new SearchOrder(order.property(), listsMultiValuedFirst, ties, order.cursor(), tieKeys));
    }

    /** Plans the search for the vertices that have, in any spelling, one of {@code values}, which fit {@code index}. */
    public static SearchPlan planOwnerSearch(IndexDefinition index, List<Object> values) {
        KeyRanges ranges = index.getOnlyType() == IndexType.IP
                ? KeyRanges.unionOf(values.stream()
                        .map(value -> Objects.requireNonNull(IpAddresses.parse((String) value)))
                        .map(address -> KeyRange.ofPrefix(IndexKeys.encodeAddress(address)))
                        .toList())
                : ValueRanges.forFilter(index, PropertyFilter.of(index.getOnlyProperty(), Operator.WITHIN, values));
        return new SearchPlan(
                index.label(), List.of(), null, List.of(new IndexScan(index, ranges, Shape.UNIQUE_VALUES)), null);
    }

    /** An index on all labels serves {@code label} unless that has a ready index of its own on the same properties. */
    private static boolean isNarrowestIndex(Schema schema, long timestamp, IndexDefinition index, String label) {
        if (index.label().equals(label) || !index.acceptsLabel(label)) {
            return index.acceptsLabel(label);
        }
        IndexDefinition own = schema.findIndex(new IndexScope(index.scope().element(), label, index.properties()));
        return own == null || !own.isReadyAt(timestamp);
    }

    private static @Nullable ScanOption planScan(
            IndexDefinition index, List<PropertyFilter> filters, @Nullable String orderKey) {
        boolean ordersResults = index.getOnlyProperty().equals(orderKey);
        KeyRanges ranges = KeyRanges.ALL_VALUES;
        List<ValuePredicate> predicates = new ArrayList<>();
        int filterCount = 0;
        for (PropertyFilter filter : filters) {
            if (filter.key().equals(index.getOnlyProperty())) {
                ranges = ranges.intersect(ValueRanges.forFilter(index, filter));
                predicates.addAll(filter.predicates());
                filterCount++;
            }
        }
        if (filterCount == 0 && !ordersResults) {
            return null;
        }
        Shape shape = Shape.classifyPredicates(predicates);
        // Different values of one vertex may satisfy different filters, with none of them in the intersection.
        IndexScan scan = new IndexScan(
                index,
                filterCount > 1 && !index.coversEdges() ? ranges.union(MULTI_VALUED) : ranges,
                shape == Shape.VALUES && index.unique() ? Shape.UNIQUE_VALUES : shape);
        return new ScanOption(scan, shape == Shape.ALL_VALUES ? List.of() : index.properties(), ordersResults);
    }
}
