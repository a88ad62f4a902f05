package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Exists;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Filters one window by the existence of results. A child runs only for the rows for which no earlier child had one. */
final class ExistenceFilter implements Operator.BatchTask {
    private final Scope scope;
    private final Exists node;
    private final TraverserBatch window;
    private final BitSet matches = new BitSet();
    private int childIndex;
    private @Nullable OperandColumn column;

    ExistenceFilter(Scope scope, Exists node, TraverserBatch window) {
        this.scope = scope;
        this.node = node;
        this.window = window;
    }

    /** Returns the rows that pass, or null to suspend. */
    @Override
    public @Nullable TraverserBatch pollBatch() {
        for (; childIndex < node.children().size() && matches.cardinality() < window.size(); childIndex++) {
            if (column == null) {
                column = new OperandColumn(
                        scope, node.children().get(childIndex), window.retainRows(index -> !matches.get(index)));
            }
            if (!column.poll()) {
                return null;
            }
            for (int index = 0, columnIndex = 0; index < window.size(); index++) {
                if (!matches.get(index) && column.hasValue(columnIndex++)) {
                    matches.set(index);
                }
            }
            column = null;
        }
        return window.retainRows(index -> matches.get(index) != node.isNegated());
    }
}
