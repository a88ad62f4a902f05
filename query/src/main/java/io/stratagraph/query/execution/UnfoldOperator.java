package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves each row of a window to several values that need no read: {@code unfold}, {@code inject}, {@code bothV} and {@code V(ids)}. */
final class UnfoldOperator implements Operator {
    private final QueryContext context;
    private final Function<@Nullable Object, Collection<?>> function;
    private final TraverserBatch window;
    private int position = -1;
    private Iterator<?> items = Collections.emptyIterator();

    UnfoldOperator(QueryContext context, Function<@Nullable Object, Collection<?>> function, TraverserBatch window) {
        this.context = context;
        this.function = function;
        this.window = window;
    }

    @Override
    public TraverserBatch poll(Demand demand) {
        if (items.hasNext() && demand.isSatisfied(window.getInvocation(position))) {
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
                items = function.apply(window.getValue(position)).iterator();
            }
        }
        context.recordWork(output.size());
        return output;
    }
}
