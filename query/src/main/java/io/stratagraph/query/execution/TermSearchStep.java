package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.VertexSearch;
import java.util.List;

/** {@code call('search', parameters)}: runs one search of an {@code ip} or {@code text} index per row. */
final class TermSearchStep implements WindowOperator.Step {
    private static final int MAX_FIRST_PAGE_SIZE = 1024;

    private final Scope scope;
    private final TermSearch node;

    TermSearchStep(Scope scope, TermSearch node) {
        this.scope = scope;
        this.node = node;
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return 1;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        GraphReader reader = scope.context.transaction.getReader();
        VertexSearch search = reader.planTermSearch(node.parameters());
        SearchStep converter = new SearchStep(scope, Search.ALL, KeyDemand.ALL);
        return Operator.defer(demand -> {
            int pageSize = (int) Math.min(demand.getRowCount(window.getInvocation(0)), MAX_FIRST_PAGE_SIZE);
            return new PageOperator(
                    scope,
                    window,
                    reader.findVertices(search, pageSize)
                            .thenApply(page -> List.of(converter.convertPage(page, PlanNode.UNBOUNDED))),
                    _ -> {});
        });
    }
}
