package io.stratagraph.query.execution;

import static io.stratagraph.model.query.Operator.EQ;
import static io.stratagraph.model.query.Operator.WITHIN;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode.Correlation;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A search whose results later conditions compare with values of the input row. It looks those values up by id, claim or index: those of
 * a whole window in one search if they are selective, and otherwise row by row. Without an index it returns all matches of the search.
 */
final class CorrelatedSearchStep implements WindowOperator.Step {
    private static final int MAX_WINDOW_SIZE = 1024;

    /** A search for a whole window is abandoned beyond this many hits, since they would all be held at once. */
    private static final int MAX_BATCH_HIT_COUNT = 8192;

    private static final long MAX_BATCH_BYTES = 4 << 20;

    /** The first page of each is held at once. */
    static final int MAX_CONCURRENT_SEARCH_COUNT = 128;

    private final Scope scope;
    private final Search node;
    private final GraphReader reader;
    private final SearchStep search;

    /** Those that an id, a claim or an index serves. */
    private final List<Correlation> correlations;

    /** Whether one composite index serves several of them. The rows of a window are then searched for concurrently. */
    private final boolean hasCompositeLookup;

    private boolean isSelective = true;

    CorrelatedSearchStep(Scope scope, Search node) {
        this.scope = scope;
        this.node = node;
        this.reader = scope.context.transaction.getReader();
        List<String> compositeKeys = findCompositeKeys();
        Predicate<Correlation> isServed = correlation -> correlation.key() == null
                || (!correlation.isAlternative() && compositeKeys.contains(correlation.key()))
                || hasIndex(correlation.key());
        this.correlations = RowConditions.selectServed(node.correlations(), isServed);
        List<String> keys = correlations.stream()
                .map(Correlation::key)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        this.hasCompositeLookup = keys.stream().filter(compositeKeys::contains).count() > 1
                && correlations.stream().allMatch(correlation -> correlation.key() != null);
        this.search = new SearchStep(scope, node, keys.isEmpty() ? KeyDemand.NONE : new KeyDemand(true, keys));
    }

    /** Returns the properties of the composite indexes that the conditions of a row can use. */
    private List<String> findCompositeKeys() {
        List<PropertyFilter> filters = new ArrayList<>(node.filter().filters());
        node.correlations().stream()
                .filter(correlation -> !correlation.isAlternative())
                .forEach(correlation -> filters.addAll(RowConditions.createFilters(correlation, List.of(""))));
        return filters.size() < 2
                ? List.of()
                : reader.planSearch(new VertexQuery(node.filter().labels(), filters, true, List.of()))
                        .listCompositeKeys();
    }

    private boolean hasIndex(String key) {
        return !reader.planSearch(new VertexQuery(
                        node.filter().labels(), List.of(PropertyFilter.of(key, EQ, "")), true, List.of()))
                .isScan();
    }

    /** Returns a search with the access path of most rows, for {@code explain()}. */
    VertexSearch planTypicalSearch() {
        return Objects.requireNonNull(planRowSearch(_ -> List.of("")));
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return correlations.isEmpty() ? 1 : hasCompositeLookup ? MAX_CONCURRENT_SEARCH_COUNT : MAX_WINDOW_SIZE;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        LookupOperands operands = new LookupOperands(
                scope, correlations.stream().map(Correlation::operand).toList(), window);
        return Operator.defer(demand ->
                operands.poll() ? new PageOperator(scope, window, findPages(window, operands, demand), _ -> {}) : null);
    }

    private CompletableFuture<List<Page<Object>>> findPages(
            TraverserBatch window, LookupOperands operands, Demand demand) {
        Supplier<List<Page<Object>>> separateSearches = () -> IntStream.range(0, window.size())
                .mapToObj(row -> new Page<>(
                        List.of(), () -> searchRow(operands, row, demand.getRowCount(window.getInvocation(row)))))
                .toList();
        if (hasCompositeLookup && window.size() > 1) {
            return scope.context
                    .transaction
                    .getCounters()
                    .countAsOneRoundTrip(() -> Futures.collectAll(IntStream.range(0, window.size())
                            .mapToObj(row -> searchRow(operands, row, 1))
                            .toList()));
        }
        for (int index = 0; index < correlations.size(); index++) {
            CompletableFuture<@Nullable List<Page<Object>>> batch = trySearchBatch(operands, index, window.size());
            if (batch != null) {
                return batch.thenApply(pages -> pages == null ? separateSearches.get() : pages);
            }
        }
        return CompletableFuture.completedFuture(separateSearches.get());
    }

    private CompletableFuture<Page<Object>> searchRow(LookupOperands operands, int row, long rowCount) {
        if (correlations.isEmpty()) {
            return search.findVertices(rowCount);
        }
        VertexSearch rowSearch = planRowSearch(index -> operands.findValues(index, row));
        return rowSearch == null
                ? CompletableFuture.completedFuture(Page.ofLast(List.of()))
                : search.runSearch(rowSearch, rowCount);
    }

    /** Returns the search for the values of each correlation, which may be unknown, or null if no vertex can pass. */
    private @Nullable VertexSearch planRowSearch(IntFunction<@Nullable Collection<?>> valuesByIndex) {
        RowConditions conditions = RowConditions.tryCreate(correlations, valuesByIndex);
        return conditions == null ? null : planSearch(conditions.filters(), conditions.disjunctions());
    }

    private VertexSearch planSearch(List<PropertyFilter> addedFilters, List<Disjunction> addedDisjunctions) {
        VertexQuery query = search.getQuery();
        return reader.planSearch(
                new VertexQuery(
                        query.labels(), Plans.concatenate(query.filters(), addedFilters), true, query.propertyKeys()),
                Plans.concatenate(node.disjunctions(), addedDisjunctions));
    }

    /** Returns null, at once or later, unless one read finds the matches of all rows by the correlation at {@code index}. */
    private @Nullable CompletableFuture<@Nullable List<Page<Object>>> trySearchBatch(
            LookupOperands operands, int index, int rowCount) {
        String key = correlations.get(index).key();
        if (correlations.get(index).operator() != EQ
                || correlations.get(index).isAlternative()
                || (key != null && (rowCount == 1 || !isSelective))) {
            return null;
        }
        Map<Object, List<Integer>> rowsByValue = new LinkedHashMap<>();
        for (int row = 0; row < rowCount; row++) {
            Collection<?> values =
                    key == null ? operands.findIds(index, row) : findEqualityKeys(operands.findValues(index, row));
            if (values == null) {
                return null;
            }
            for (Object value : values) {
                rowsByValue.computeIfAbsent(value, _ -> new ArrayList<>(1)).add(row);
            }
        }
        if (key == null) {
            List<ElementId> ids =
                    rowsByValue.keySet().stream().map(ElementId.class::cast).toList();
            return reader.readVertices(ids, search.getQuery())
                    .thenApply(records -> distributeHits(
                            records.stream().filter(Objects::nonNull).toList(),
                            hit -> rowsByValue.getOrDefault(hit.id(), List.of()),
                            rowCount));
        }
        List<Object> members = IntStream.range(0, rowCount)
                .boxed()
                .<Object>flatMap(row -> Objects.requireNonNull(operands.findValues(index, row)).stream())
                .distinct()
                .toList();
        VertexSearch batchSearch = planSearch(List.of(PropertyFilter.of(key, WITHIN, members)), List.of());
        if (batchSearch.isScan()) {
            return null;
        }
        List<VertexRecord> hits = new ArrayList<>();
        long[] byteCount = {0};
        return search.findRecords(batchSearch, 2L * members.size())
                .thenCompose(page -> page.visitPages(records -> {
                    hits.addAll(records);
                    byteCount[0] += RecordSizes.estimateRecordBytes(records);
                    isSelective = hits.size() <= MAX_BATCH_HIT_COUNT && byteCount[0] <= MAX_BATCH_BYTES;
                    return isSelective;
                }))
                .thenApply(_ -> isSelective
                        ? distributeHits(hits, hit -> findRows(hit.getValues(key), rowsByValue), rowCount)
                        : null);
    }

    /** Returns the distinct equality keys of {@code values}, or null unless each has one. */
    private static @Nullable Set<Object> findEqualityKeys(@Nullable Collection<?> values) {
        if (values == null) {
            return null;
        }
        Set<Object> keys = new LinkedHashSet<>();
        for (Object value : values) {
            Object key = GremlinValues.findEqualityKey(value);
            if (key == null) {
                return null;
            }
            keys.add(key);
        }
        return keys;
    }

    /** Returns the rows that may match one of {@code properties}. */
    private static Collection<Integer> findRows(
            List<PropertyValue> properties, Map<Object, List<Integer>> rowsByValue) {
        Set<Integer> rows = new LinkedHashSet<>();
        for (PropertyValue property : properties) {
            Object key = GremlinValues.findEqualityKey(property.value());
            if (key == null) {
                rowsByValue.values().forEach(rows::addAll);
            } else {
                rows.addAll(rowsByValue.getOrDefault(key, List.of()));
            }
        }
        return rows;
    }

    private List<Page<Object>> distributeHits(
            List<VertexRecord> hits, Function<VertexRecord, Collection<Integer>> rowsOfHit, int rowCount) {
        List<Page<Object>> pages = Stream.generate(() -> Page.<Object>ofLast(new ArrayList<>(1)))
                .limit(rowCount)
                .toList();
        scope.context.graph.getRecordCache().startRead();
        for (VertexRecord hit : hits) {
            for (Object vertex : search.convertRecords(List.of(hit))) {
                Collection<Integer> rows = rowsOfHit.apply(hit);
                rows.forEach(row -> pages.get(row).items().add(vertex));
                scope.context.recordWork(rows.size());
            }
        }
        return pages;
    }
}
