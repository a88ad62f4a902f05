package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.TraverserBatch;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.plan.PlanNode.Lookup;
import io.stratagraph.front.plan.PlanNode.Unfold;
import io.stratagraph.front.plan.value.VertexValue;
import io.stratagraph.model.ElementId;
import java.util.Collections;
import java.util.Iterator;

/** Moves each row of a window to several values that need no read: {@code unfold}, {@code inject}, {@code bothV} and {@code V(ids)}. */
final class UnfoldOperator implements Operator {
    private final QueryContext context;
    private final PlanNode node;
    private final TraverserBatch window;
    private int position = -1;
    private Iterator<?> items = Collections.emptyIterator();

    UnfoldOperator(QueryContext context, PlanNode node, TraverserBatch window) {
        this.context = context;
        this.node = node;
        this.window = window;
    }

    @Override
    public TraverserBatch poll(Demand demand) {
        if (items.hasNext() && demand.isSatisfied(window.getGroup(position))) {
            items = Collections.emptyIterator();
        }
        if (!items.hasNext() && position + 1 == window.size()) {
            return END;
        }
        TraverserBatch output = new TraverserBatch(window.size());
        while (!output.isFull() && (items.hasNext() || position + 1 < window.size())) {
            if (items.hasNext()) {
                Object item = items.next();
                output.addMove(window, position, item instanceof ElementId id ? new VertexValue(id) : item);
            } else {
                position++;
                items = (node instanceof Unfold unfold
                                ? unfold.function().apply(window.getValue(position))
                                : ((Lookup) node).ids())
                        .iterator();
            }
        }
        context.recordWork(output.size());
        return output;
    }
}
