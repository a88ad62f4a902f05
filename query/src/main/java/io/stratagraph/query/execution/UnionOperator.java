package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Concatenates several outputs, or merges them by invocation if each is sorted by invocation. */
final class UnionOperator implements Operator {
    /** One output, and the part of its last batch that has not been emitted. */
    private static final class Source {
        final Operator operator;
        TraverserBatch batch = END;
        int position;
        boolean hasEnded;

        Source(Operator operator) {
            this.operator = operator;
        }

        boolean hasRow() {
            return position < batch.size();
        }

        /** Returns whether the source now has a row or has ended. */
        boolean fillBuffer(Demand demand) {
            TraverserBatch rows = hasRow() || hasEnded ? null : operator.poll(demand);
            if (rows != null) {
                batch = rows;
                position = 0;
                hasEnded = rows.isEmpty();
            }
            return hasRow() || hasEnded;
        }
    }

    private final List<Source> sources = new ArrayList<>();
    private final boolean mergesByInvocation;
    private final boolean readsAhead;

    /** With {@code readsAhead}, later operators run while an earlier one waits for a read. */
    UnionOperator(List<Operator> operators, boolean mergesByInvocation, boolean readsAhead) {
        operators.forEach(operator -> sources.add(new Source(operator)));
        this.mergesByInvocation = mergesByInvocation;
        this.readsAhead = readsAhead;
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        boolean isReady = true;
        for (Source source : sources) {
            isReady &= source.fillBuffer(demand);
            if (isReady ? source.hasRow() && !mergesByInvocation : !readsAhead) {
                break;
            }
        }
        if (!isReady) {
            return null;
        }
        sources.removeIf(source -> source.hasEnded);
        if (sources.isEmpty()) {
            return END;
        }
        if (mergesByInvocation) {
            return mergeRows();
        }
        Source first = sources.getFirst();
        first.position = first.batch.size();
        return first.batch;
    }

    /** Emits rows until one buffer is empty, since that source's next row may precede the others. */
    private TraverserBatch mergeRows() {
        TraverserBatch output = new TraverserBatch(sources.getFirst().batch.size());
        Source next;
        do {
            next = sources.getFirst();
            for (Source source : sources) {
                next = source.batch.getInvocation(source.position) < next.batch.getInvocation(next.position)
                        ? source
                        : next;
            }
            output.addCopy(next.batch, next.position++);
        } while (next.hasRow() && !output.isFull());
        return output;
    }
}
