package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.TraverserBatch;
import io.stratagraph.front.plan.PlanNode.DropDominated;
import io.stratagraph.model.value.GremlinValues;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.jspecify.annotations.Nullable;

/** Runs {@link DropDominated}. Its operand is the bound of the row. */
final class DominanceAction implements RowOperator.Action {
    /** Forgetting the bounds only passes further rows. */
    private static final int MAX_KEY_COUNT = 65_536;

    private final Scope scope;
    private final DropDominated node;

    /** Holds between a bound and one that admits no other edge. */
    private final Compare dominance;

    private final Map<RowKey, Object> weakestBounds = new HashMap<>();

    DominanceAction(Scope scope, DropDominated node) {
        this.scope = scope;
        this.node = node;
        Compare comparison = node.bound().comparison();
        this.dominance = comparison == Compare.gt || comparison == Compare.gte ? Compare.lte : Compare.gte;
    }

    @Override
    public void processRow(TraverserBatch rows, int index, @Nullable Object[] operands, TraverserBatch output) {
        Object bound = operands[0];
        RowKey key = RowKey.findKey(rows, index, node.history());
        if (key == null || bound == null || !isOrdered(bound) || addBound(key, bound)) {
            output.addCopy(rows, index);
        }
    }

    private static boolean isOrdered(Object bound) {
        return bound instanceof Number || bound instanceof OffsetDateTime || bound instanceof Date;
    }

    /** Returns false if an earlier bound at {@code key} dominates {@code bound}. */
    private boolean addBound(RowKey key, Object bound) {
        Object weakest = weakestBounds.get(key);
        // Gremlin rounds numbers of different types, so their order is not transitive.
        if (weakest != null
                && weakest.getClass() == bound.getClass()
                && GremlinValues.testComparison(dominance, weakest, bound)) {
            return false;
        }
        if (weakestBounds.size() == MAX_KEY_COUNT) {
            weakestBounds.clear();
            scope.changeMemory(-(long) MAX_KEY_COUNT * RowKey.BYTE_COUNT);
        }
        if (weakestBounds.put(key, bound) == null) {
            scope.changeMemory(RowKey.BYTE_COUNT);
        }
        return true;
    }
}
