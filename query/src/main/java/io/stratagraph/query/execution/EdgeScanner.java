package io.stratagraph.query.execution;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.rewrite.PushdownRules;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.transaction.EdgeSearch;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.read.Page;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code E()} with a filter, through an index or by a scan. */
final class EdgeScanner {
    private EdgeScanner() {}

    static Operator createOperator(Scope scope, EdgeScan node, Operator input) {
        ElementFilter filter = node.filter();
        // A write transaction must validate the scan itself, which also fails g.tx() if an edge was added since its
        // snapshot.
        if (node.isCounted() && filter.filters().isEmpty() && scope.context.transaction.isReadOnly()) {
            return new WindowOperator(scope, input, window -> countEdges(scope, filter.labels(), window));
        }
        return new WindowOperator(
                scope,
                input,
                window -> Operator.defer(demand -> new PageOperator(
                        scope,
                        window,
                        findEdges(
                                        scope.context.transaction.getReader(),
                                        filter,
                                        SearchStep.choosePageSize(demand.getRowCount(window.getInvocation(0))))
                                .thenApply(List::of),
                        _ -> {})));
    }

    /** Emits rows whose total bulk is the number of edges, from the counts of the partitions, or else from a count at each vertex. */
    private static Operator countEdges(Scope scope, List<String> labels, TraverserBatch window) {
        CompletableFuture<@Nullable Long> storedCount =
                scope.context.watchFuture(scope.context.transaction.getReader().tryCountEdges(labels));
        return Operator.defer(_ -> {
            if (!storedCount.isDone()) {
                return null;
            }
            Long count = storedCount.join();
            if (count == null) {
                Expand countAtVertex =
                        PushdownRules.createExpansion(List.of(Direction.OUT), labels, AdjacencyQuery.Output.COUNT);
                return Operators.createPipeline(scope, List.of(Search.ALL, countAtVertex), Operator.emitBatch(window));
            }
            TraverserBatch rows = new TraverserBatch(window.size());
            for (int row = 0; count > 0 && row < window.size(); row++) {
                rows.addMove(window, row, null, Math.multiplyExact(count, window.getBulk(row)));
            }
            return Operator.emitBatch(rows);
        });
    }

    /** Names the indexes or the scan that {@code node} uses. */
    static String describeAccessPath(GraphReader reader, EdgeScan node) {
        EdgeSearch search =
                reader.planEdgeSearch(node.filter().labels(), node.filter().filters());
        return search.isScan() && node.isCounted() ? "count" : search.getDescription();
    }

    private static CompletableFuture<Page<Object>> findEdges(GraphReader reader, ElementFilter filter, int pageSize) {
        return reader.findEdgesWithoutGuard(reader.planEdgeSearch(filter.labels(), filter.filters()), pageSize)
                .thenApply(page -> guardCreation(reader, filter, page).mapPages(EdgeScanner::convertEdges));
    }

    static List<Object> convertEdges(List<EdgeRecord> edges) {
        return edges.stream()
                .<Object>map(edge -> new EdgeValue(edge, Direction.IN))
                .toList();
    }

    /** A scan of {@code g.tx()} may be the look-up of an upsert. */
    private static Page<EdgeRecord> guardCreation(GraphReader reader, ElementFilter filter, Page<EdgeRecord> page) {
        if (VertexSearch.mayPrecedeCreation(
                new VertexQuery(filter.labels(), filter.filters(), true, null),
                () -> !page.items().isEmpty() || page.hasNext())) {
            reader.registerEdgeSearch(filter.labels(), filter.filters());
        }
        return page.items().isEmpty() && page.hasNext()
                ? new Page<>(page.items(), () -> page.readNext().thenApply(next -> guardCreation(reader, filter, next)))
                : page;
    }
}
