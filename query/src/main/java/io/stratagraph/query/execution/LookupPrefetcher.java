package io.stratagraph.query.execution;

import static io.stratagraph.model.query.Operator.EQ;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Correlation;
import io.stratagraph.query.plan.PlanNode.Prefetch;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.value.MergeEndpoints;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.transaction.EdgeSearch;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.VertexSearch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Prefetch} on one window: it fills the caches of the transaction, in a few round trips for all rows. */
final class LookupPrefetcher {
    private static final int MAX_WINDOW_SIZE = 1024;

    private record Column(List<String> labels, String key) {}

    private final GraphReader reader;
    private final Set<ElementId> wholeVertexIds = new LinkedHashSet<>();
    private final Set<ElementId> endpointIds = new LinkedHashSet<>();
    private final Set<Object> edgeIds = new LinkedHashSet<>();
    private final Map<Column, Set<Object>> valuesByColumn = new LinkedHashMap<>();
    private final List<Map<?, ?>> pairSearches = new ArrayList<>();

    /** The searches that several values of a row narrow together, and those for edges. No search for the values of one column replaces them. */
    private final List<VertexSearch> rowSearches = new ArrayList<>();

    private final List<EdgeSearch> edgeSearches = new ArrayList<>();
    private final boolean hasCompositeIndex;

    private LookupPrefetcher(GraphTransaction transaction) {
        this.reader = transaction.getPrefetchReader();
        this.hasCompositeIndex = transaction.getSchema().indexes().stream().anyMatch(IndexDefinition::isComposite);
    }

    static WindowOperator.Step createStep(Scope scope, Prefetch node) {
        return new WindowOperator.Step() {
            @Override
            public int getFirstWindowSize(long rowCount) {
                return MAX_WINDOW_SIZE;
            }

            @Override
            public int getMaxWindowSize(boolean isDemandBounded) {
                return MAX_WINDOW_SIZE;
            }

            @Override
            public Operator openWindow(TraverserBatch window) {
                return prefetchWindow(scope, node, window);
            }
        };
    }

    private static Operator prefetchWindow(Scope scope, Prefetch node, TraverserBatch window) {
        if (node.lookup() instanceof PlanNode.EdgeScan scan) {
            return prefetchEdges(scope, new EdgeSearchStep(scope, scan), window);
        }
        List<List<PlanNode>> operandPlans = node.lookup() instanceof ComputedMerge merge
                ? List.of(merge.search())
                : node.lookup().children();
        Operands operands = Operands.start(scope, operandPlans, window);
        return Operator.defer(_ -> {
            if (!operands.poll()) {
                return null;
            }
            LookupPrefetcher prefetcher = new LookupPrefetcher(scope.context.transaction);
            for (int row = 0; row < window.size(); row++) {
                if (node.lookup() instanceof Search search) {
                    prefetcher.addSearch(search, operands.getRow(row));
                } else if (operands.getRow(row)[0] instanceof Map<?, ?> map) {
                    prefetcher.addMerge(map, ((ComputedMerge) node.lookup()).isEdge());
                }
            }
            return prefetcher.emitAfterReads(scope, window);
        });
    }

    private static Operator prefetchEdges(Scope scope, EdgeSearchStep step, TraverserBatch window) {
        LookupOperands operands = step.startOperands(window);
        return Operator.defer(_ -> {
            if (!operands.poll()) {
                return null;
            }
            LookupPrefetcher prefetcher = new LookupPrefetcher(scope.context.transaction);
            IntStream.range(0, window.size())
                    .mapToObj(row -> step.planRowSearch(index -> operands.findValues(index, row)))
                    .filter(Objects::nonNull)
                    .forEach(search -> prefetcher.edgeSearches.addAll(search.listParts()));
            return prefetcher.emitAfterReads(scope, window);
        });
    }

    private Operator emitAfterReads(Scope scope, TraverserBatch window) {
        return scope.context.emitAfter(
                scope.context.transaction.getCounters().countAsOneRoundTrip(this::startReads), _ -> window);
    }

    private void addSearch(Search search, @Nullable Object[] operands) {
        if (hasCompositeIndex && tryAddRowSearch(search.filter().labels(), listRowFilters(search, operands))) {
            return;
        }
        for (int index = 0; index < operands.length; index++) {
            Correlation correlation = search.correlations().get(index);
            Collection<?> values = Values.isAbsent(operands[index]) ? List.of() : Values.getItems(operands[index]);
            if (correlation.key() == null) {
                wholeVertexIds.addAll(Objects.requireNonNullElse(LookupOperands.convertIds(values), Set.of()));
            } else if (correlation.operator() == EQ) {
                addValues(search.filter().labels(), correlation.key(), values);
            }
        }
    }

    private static List<PropertyFilter> listRowFilters(Search search, @Nullable Object[] operands) {
        List<PropertyFilter> filters = new ArrayList<>(search.filter().filters());
        for (int index = 0; index < operands.length; index++) {
            Correlation correlation = search.correlations().get(index);
            if (!correlation.isAlternative() && !Values.isAbsent(operands[index])) {
                filters.addAll(RowConditions.createFilters(correlation, Values.getItems(operands[index])));
            }
        }
        return filters;
    }

    /** Returns false unless a composite index serves several of {@code filters}. */
    private boolean tryAddRowSearch(List<String> labels, List<PropertyFilter> filters) {
        VertexSearch search = reader.planSearch(new VertexQuery(labels, filters, true, null));
        long servedKeyCount = filters.stream()
                .map(PropertyFilter::key)
                .distinct()
                .filter(search.listCompositeKeys()::contains)
                .count();
        return servedKeyCount > 1 && rowSearches.add(search);
    }

    private void addMerge(Map<?, ?> search, boolean isEdge) {
        if (isEdge) {
            List<ElementId> ends = Stream.of(Direction.OUT, Direction.IN)
                    .map(end -> MergeSearch.findEndpoint(search, end))
                    .filter(Objects::nonNull)
                    .toList();
            endpointIds.addAll(ends);
            if (search.get(T.id) != null) {
                edgeIds.add(MergeSearch.getEdgeId(search));
            } else if (ends.size() == 2 && !search.containsKey(T.id)) {
                pairSearches.add(search);
            } else if (!search.containsKey(T.id)
                    && !search.containsKey(Direction.OUT)
                    && !search.containsKey(Direction.IN)) {
                ElementFilter filter = MergeSearch.createFilter(search);
                edgeSearches.add(reader.planEdgeSearch(filter.labels(), filter.filters()));
            }
        } else if (MergeEndpoints.findId(search) != null) {
            wholeVertexIds.add(Objects.requireNonNull(MergeEndpoints.findId(search)));
        } else {
            ElementFilter filter = MergeSearch.createFilter(search);
            if (hasCompositeIndex && tryAddRowSearch(filter.labels(), filter.filters())) {
                return;
            }
            for (PropertyFilter property : filter.filters()) {
                addValues(filter.labels(), property.key(), Collections.singleton(search.get(property.key())));
            }
        }
    }

    private void addValues(List<String> labels, String key, Collection<?> values) {
        values.stream()
                .filter(value -> GremlinValues.findEqualityKey(value) != null)
                .forEach(valuesByColumn.computeIfAbsent(new Column(labels, key), _ -> new LinkedHashSet<>())::add);
    }

    private Set<Object> getValues(Column column) {
        return Objects.requireNonNull(valuesByColumn.get(column));
    }

    private VertexSearch planSearch(Column column) {
        return reader.planSearch(new VertexQuery(
                column.labels,
                List.of(PropertyFilter.of(
                        column.key, EQ, getValues(column).iterator().next())),
                true,
                null));
    }

    private CompletableFuture<?> startReads() {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        pairSearches.forEach(search -> reads.add(MergeSearch.findEdges(reader, search)));
        reads.add(reader.readVertices(List.copyOf(wholeVertexIds), VertexQuery.WHOLE));
        reads.add(reader.readVertices(List.copyOf(endpointIds), VertexQuery.LABEL));
        reads.add(reader.readEdgesById(List.copyOf(edgeIds)));
        edgeSearches.removeIf(EdgeSearch::isScan);
        reads.add(reader.prefetchResults(rowSearches, edgeSearches));
        // Of the keys of one label, the one with the most distinct values probably has the fewest hits.
        Map<List<String>, Column> bestColumns = new LinkedHashMap<>();
        Comparator<Column> bySelectivity = Comparator.<Column, Boolean>comparing(
                        column -> planSearch(column).usesClaims())
                .thenComparingInt(column -> getValues(column).size());
        valuesByColumn.keySet().stream()
                .filter(column ->
                        !getValues(column).isEmpty() && !planSearch(column).isScan())
                .forEach(column -> bestColumns.merge(column.labels, column, BinaryOperator.maxBy(bySelectivity)));
        bestColumns
                .values()
                .forEach(column -> reads.add(reader.prefetchOwners(column.labels, column.key, getValues(column))));
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }
}
