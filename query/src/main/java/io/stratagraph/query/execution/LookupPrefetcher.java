package io.stratagraph.query.execution;

import static io.stratagraph.model.query.Operator.EQ;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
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
import io.stratagraph.transaction.GraphReader;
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

    private LookupPrefetcher(GraphReader reader) {
        this.reader = reader;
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
        List<List<PlanNode>> operandPlans = node.lookup() instanceof ComputedMerge merge
                ? List.of(merge.search())
                : node.lookup().children();
        Operands operands = Operands.start(scope, operandPlans, window);
        return Operator.defer(_ -> {
            if (!operands.poll()) {
                return null;
            }
            LookupPrefetcher prefetcher = new LookupPrefetcher(scope.context.transaction.getPrefetchReader());
            for (int row = 0; row < window.size(); row++) {
                if (node.lookup() instanceof Search search) {
                    prefetcher.addSearch(search, operands.getRow(row));
                } else if (operands.getRow(row)[0] instanceof Map<?, ?> map) {
                    prefetcher.addMerge(map, ((ComputedMerge) node.lookup()).isEdge());
                }
            }
            return scope.context.emitAfter(
                    scope.context.transaction.getCounters().countAsOneRoundTrip(prefetcher::startReads), _ -> window);
        });
    }

    private void addSearch(Search search, @Nullable Object[] operands) {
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
            }
        } else if (MergeEndpoints.findId(search) != null) {
            wholeVertexIds.add(Objects.requireNonNull(MergeEndpoints.findId(search)));
        } else {
            ElementFilter filter = MergeSearch.createFilter(search);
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
