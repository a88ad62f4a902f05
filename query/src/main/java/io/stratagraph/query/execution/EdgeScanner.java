package io.stratagraph.query.execution;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.rewrite.PushdownRules;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code E()} with a filter: counts the edges where that suffices, and else runs an {@link EdgeSearchStep}. */
final class EdgeScanner {
    private EdgeScanner() {}

    static Operator createOperator(Scope scope, EdgeScan node, Operator input) {
        ElementFilter filter = node.filter();
        // A write transaction must validate the scan itself, which also fails g.tx() if an edge was added since its
        // snapshot.
        if (node.isCounted() && filter.filters().isEmpty() && scope.context.transaction.isReadOnly()) {
            return new WindowOperator(scope, input, window -> countEdges(scope, filter.labels(), window));
        }
        return new WindowOperator(scope, input, new EdgeSearchStep(scope, node));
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
}
