package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.value.EvaluationException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Emits one traverser at a time. Before the first of a batch, it runs the prefetch plans on the whole batch. */
final class UnbatchOperator implements Operator {
    private final Scope scope;
    private final List<List<PlanNode>> prefetchPlans;
    private final Operator input;
    private final List<ChildRun> prefetches = new ArrayList<>();
    private TraverserBatch batch = END;
    private int position;
    /** The traversers of the row at {@code position} that have been emitted. */
    private long emittedBulk;

    UnbatchOperator(Scope scope, List<List<PlanNode>> prefetchPlans, Operator input) {
        this.scope = scope;
        this.prefetchPlans = prefetchPlans;
        this.input = input;
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        if (position == batch.size()) {
            TraverserBatch rows = input.poll(demand);
            if (rows == null || rows.isEmpty() || (rows.size() == 1 && rows.getBulk(0) == 1)) {
                return rows;
            }
            batch = rows;
            position = 0;
            if (rows.size() > 1 && demand.getRowCount(rows.getInvocation(0)) >= rows.size()) {
                startPrefetches();
            }
        }
        prefetches.removeIf(UnbatchOperator::drainPrefetch);
        if (!prefetches.isEmpty()) {
            return null;
        }
        TraverserBatch traverser = new TraverserBatch(1);
        traverser.addCopy(batch, position, batch.getInvocation(position), 1);
        if (++emittedBulk == batch.getBulk(position)) {
            emittedBulk = 0;
            position++;
        }
        scope.context.recordWork(1);
        return traverser;
    }

    private void startPrefetches() {
        for (List<PlanNode> plan : prefetchPlans) {
            scope.context.graph.getAdjacency().enableCache();
            prefetches.add(new ChildRun(scope, plan, batch.splitIntoInvocations(), batch.size()));
        }
    }

    /** Returns whether {@code prefetch} has ended. */
    private static boolean drainPrefetch(ChildRun prefetch) {
        try {
            TraverserBatch rows;
            do {
                rows = prefetch.poll(Demand.ALL);
            } while (rows != null && !rows.isEmpty());
            return rows != null;
        } catch (EvaluationException e) {
            // The step fails again if a traverser reaches it with the same value, after the writes before it.
            prefetch.close();
            return true;
        }
    }
}
