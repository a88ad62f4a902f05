package io.stratagraph.query.execution;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Correlation;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.EdgeSearch;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.read.Page;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code E()} with a filter: runs one search per row, through indexes or by a scan. If an index serves a comparison with a value of the
 * row, the rows of a window are searched for concurrently.
 */
final class EdgeSearchStep implements WindowOperator.Step {
    private final Scope scope;
    private final EdgeScan node;
    private final GraphReader reader;

    /** Those on a property of an edge index. */
    private final List<Correlation> correlations;

    EdgeSearchStep(Scope scope, EdgeScan node) {
        this.scope = scope;
        this.node = node;
        this.reader = scope.context.transaction.getReader();
        this.correlations = RowConditions.selectServed(
                node.correlations(),
                correlation -> correlation.key() != null
                        && reader.hasEdgeIndex(node.filter().labels(), correlation.key()));
    }

    /** Names the indexes or the scan that most rows use. */
    String describeAccessPath() {
        EdgeSearch search = Objects.requireNonNull(planRowSearch(_ -> List.of("")));
        return search.isScan() && node.isCounted() ? "count" : search.getDescription();
    }

    /** Returns the operands of which {@link #planRowSearch} takes the values. */
    LookupOperands startOperands(TraverserBatch window) {
        return new LookupOperands(
                scope, correlations.stream().map(Correlation::operand).toList(), window);
    }

    /** Returns the search for the values of each operand, which may be unknown, or null if no edge can pass. */
    @Nullable
    EdgeSearch planRowSearch(IntFunction<@Nullable Collection<?>> valuesByIndex) {
        RowConditions conditions = RowConditions.tryCreate(correlations, valuesByIndex);
        EdgeSearch search = conditions == null ? null : planSearch(conditions);
        // A further filter would put a scan under the limit of examined elements.
        return search != null && search.isScan() ? planSearch(RowConditions.NONE) : search;
    }

    private EdgeSearch planSearch(RowConditions conditions) {
        return reader.planEdgeSearch(
                node.filter().labels(),
                Plans.concatenate(node.filter().filters(), conditions.filters()),
                Plans.concatenate(node.disjunctions(), conditions.disjunctions()));
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return correlations.isEmpty() ? 1 : CorrelatedSearchStep.MAX_CONCURRENT_SEARCH_COUNT;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        LookupOperands operands = startOperands(window);
        return Operator.defer(demand ->
                operands.poll() ? new PageOperator(scope, window, findPages(window, operands, demand), _ -> {}) : null);
    }

    private CompletableFuture<List<Page<Object>>> findPages(
            TraverserBatch window, LookupOperands operands, Demand demand) {
        if (window.size() == 1) {
            EdgeSearch search = planRowSearch(index -> operands.findValues(index, 0));
            return findEdges(search, demand.getRowCount(window.getInvocation(0)))
                    .thenApply(List::of);
        }
        return scope.context
                .transaction
                .getCounters()
                .countAsOneRoundTrip(() -> Futures.collectAll(IntStream.range(0, window.size())
                        .mapToObj(row -> startSearch(planRowSearch(index -> operands.findValues(index, row))))
                        .toList()));
    }

    /** A scan waits for the turn of its row, since its first page is large. */
    private CompletableFuture<Page<Object>> startSearch(@Nullable EdgeSearch search) {
        return search != null && search.isScan()
                ? CompletableFuture.completedFuture(new Page<>(List.of(), () -> findEdges(search, 1)))
                : findEdges(search, 1);
    }

    /** Returns the results of {@code search}, or none if it is null, for a consumer that needs about {@code rowCount} rows. */
    private CompletableFuture<Page<Object>> findEdges(@Nullable EdgeSearch search, long rowCount) {
        if (search == null) {
            return CompletableFuture.completedFuture(Page.ofLast(List.of()));
        }
        CompletableFuture<Page<EdgeRecord>> firstPage =
                reader.findEdgesWithoutGuard(search, SearchStep.choosePageSize(rowCount));
        if (scope.context.isMutating()) {
            reader.registerEdgeSearch(search);
        } else {
            firstPage = firstPage.thenApply(page -> guardCreation(search, page));
        }
        return firstPage.thenApply(page -> page.mapPages(EdgeSearchStep::convertEdges));
    }

    static List<Object> convertEdges(List<EdgeRecord> edges) {
        return edges.stream()
                .<Object>map(edge -> new EdgeValue(edge, Direction.IN))
                .toList();
    }

    /** A search of {@code g.tx()} may be the look-up of an upsert. */
    private Page<EdgeRecord> guardCreation(EdgeSearch search, Page<EdgeRecord> page) {
        if (search.mayPrecedeCreation(() -> !page.items().isEmpty() || page.hasNext())) {
            reader.registerEdgeSearch(search);
        }
        return page.items().isEmpty() && page.hasNext()
                ? new Page<>(page.items(), () -> page.readNext().thenApply(next -> guardCreation(search, next)))
                : page;
    }
}
