package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Values;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Consumes its whole input, with the operands of each row, before it has any output. */
abstract class BarrierOperator implements Operator {
    final Scope scope;
    private final Operator input;
    private final List<List<PlanNode>> operandPlans;
    private TraverserBatch batch = END;
    private @Nullable Operands operands;
    private int position;
    private @Nullable Operator output;

    BarrierOperator(Scope scope, List<List<PlanNode>> operandPlans, Operator input) {
        this.scope = scope;
        this.operandPlans = operandPlans;
        this.input = input;
    }

    /** Consumes row {@code index} of {@code rows}. It must not keep {@code operands}. */
    abstract void addRow(TraverserBatch rows, int index, @Nullable Object[] operands);

    /** Consumes all {@code rows} and returns true if the step has a cheaper way to do that than row by row. */
    boolean tryAddBatch(TraverserBatch rows) {
        return false;
    }

    /** Returns the output, after the last row. */
    abstract Operator finishInput();

    @Override
    public final @Nullable TraverserBatch poll(Demand demand) {
        QueryContext context = scope.context;
        while (output == null) {
            if (position == batch.size()) {
                TraverserBatch rows = input.poll(Demand.ALL);
                if (rows == null) {
                    return null;
                }
                batch = rows;
                position = 0;
                if (rows.isEmpty()) {
                    operands = null;
                    output = finishInput();
                    break;
                }
                operands = Operands.start(scope, operandPlans, rows);
                context.recordWork(rows.size());
                position = tryAddBatch(rows) ? rows.size() : 0;
            }
            if (!consumeBatch(Objects.requireNonNull(operands))) {
                return null;
            }
        }
        TraverserBatch rows = context.mustYield() ? null : output.poll(demand);
        context.recordWork(rows == null ? 0 : rows.size());
        return rows;
    }

    private boolean consumeBatch(Operands batchOperands) {
        if (!batchOperands.poll()) {
            return false;
        }
        for (; position < batch.size() && !scope.context.mustYield(); position++) {
            try {
                addRow(batch, position, batchOperands.getRow(position));
            } catch (ArithmeticException | ClassCastException | IllegalArgumentException e) {
                throw EvaluationException.convert(e);
            }
        }
        return position == batch.size();
    }

    /** Returns the operator that emits {@code resultOf(invocation)}, unless that is absent, as a new traverser of each invocation. */
    final Operator emitPerInvocation(IntFunction<@Nullable Object> resultOf) {
        return new Operator() {
            private int invocation;

            @Override
            public TraverserBatch poll(Demand demand) {
                TraverserBatch rows =
                        new TraverserBatch(Math.min(scope.invocationCount - invocation, TraverserBatch.MAX_SIZE));
                for (; invocation < scope.invocationCount && !rows.isFull(); invocation++) {
                    Object result = (demand.isSatisfied(invocation) || !scope.isActive(invocation))
                            ? Values.ABSENT
                            : resultOf.apply(invocation);
                    if (!Values.isAbsent(result)) {
                        rows.addRow(scope.context.createRow(result, invocation));
                    }
                }
                return rows;
            }
        };
    }

    /** Returns the operator that emits {@code rows}. */
    static Operator emitRows(Iterator<Row> rows) {
        return _ -> {
            TraverserBatch batch = new TraverserBatch(0);
            while (rows.hasNext() && !batch.isFull()) {
                batch.addRow(rows.next());
            }
            return batch;
        };
    }
}
