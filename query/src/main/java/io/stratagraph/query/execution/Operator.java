package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One step of a running plan. Rows of one invocation stay in traversal order. */
@FunctionalInterface
interface Operator {
    /** An empty batch, which ends an output. */
    TraverserBatch END = new TraverserBatch(0);

    /** Creates an operator once its inputs are known. */
    @FunctionalInterface
    interface Factory {
        @Nullable
        Operator createOperator(Demand demand);
    }

    /** Computes one batch. It returns null to suspend the query, and is then called again. */
    @FunctionalInterface
    interface BatchTask {
        @Nullable
        TraverserBatch pollBatch();
    }

    /**
     * Returns the next rows, or an empty batch after the last, and from then on is not called again. Returns null to
     * suspend the query, which is allowed only while a read that {@link QueryContext#watchFuture} has seen is pending, or
     * {@link QueryContext#mustYield} holds.
     */
    @Nullable
    TraverserBatch poll(Demand demand);

    /** Returns the operator whose whole output is the first batch that {@code source} returns, which may be empty. */
    static Operator emitOnce(BatchTask source) {
        return new Operator() {
            private boolean hasEmitted;

            @Override
            public @Nullable TraverserBatch poll(Demand demand) {
                TraverserBatch batch = hasEmitted ? END : source.pollBatch();
                hasEmitted = batch != null;
                return batch;
            }
        };
    }

    /** Returns the operator that is the first result of {@code factory}, which returns null to suspend the query. */
    static Operator defer(Factory factory) {
        return new Operator() {
            private @Nullable Operator operator;

            @Override
            public @Nullable TraverserBatch poll(Demand demand) {
                operator = operator == null ? factory.createOperator(demand) : operator;
                return operator == null ? null : operator.poll(demand);
            }
        };
    }

    static Operator emitBatch(TraverserBatch batch) {
        return new Operator() {
            private TraverserBatch next = batch;

            @Override
            public TraverserBatch poll(Demand demand) {
                TraverserBatch rows = next;
                next = END;
                return rows;
            }
        };
    }

    /** Returns the operator that removes and emits {@code batches}, of which none may be empty. */
    static Operator emitBatches(Queue<TraverserBatch> batches) {
        return _ -> batches.isEmpty() ? END : batches.remove();
    }
}
