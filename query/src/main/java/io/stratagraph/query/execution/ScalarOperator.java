package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.value.EvaluationException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step whose operands need no read row by row, without windows or columns. If an operand turns out to need one,
 * a {@link RowOperator} takes over from that row on.
 */
final class ScalarOperator implements Operator {
    private final Scope scope;
    private final List<List<PlanNode>> operandPlans;
    private final @Nullable Object[] operands;
    private final Expression[] expressions;
    private final Operator input;
    private final RowOperator.Action action;
    private TraverserBatch batch = END;
    private int position;
    private @Nullable TraverserBatch output;
    private @Nullable Operator successor;

    private ScalarOperator(
            Scope scope,
            List<List<PlanNode>> operandPlans,
            Expression[] expressions,
            Operator input,
            RowOperator.Action action) {
        this.scope = scope;
        this.operandPlans = operandPlans;
        this.operands = new Object[operandPlans.size()];
        this.expressions = expressions;
        this.input = input;
        this.action = action;
    }

    /** Returns the operator that applies {@code action} to each row. An action that fails must have had no effect. */
    static Operator createOperator(
            Scope scope, List<List<PlanNode>> operandPlans, Operator input, RowOperator.Action action) {
        Expression[] expressions = new Expression[operandPlans.size()];
        for (int index = 0; index < expressions.length; index++) {
            Expression expression = ScalarPlans.tryCompile(scope, operandPlans.get(index));
            if (expression == null) {
                return createWindowed(scope, operandPlans, input, action);
            }
            expressions[index] = expression;
        }
        return new ScalarOperator(scope, operandPlans, expressions, input, action);
    }

    private static Operator createWindowed(
            Scope scope, List<List<PlanNode>> operandPlans, Operator input, RowOperator.Action action) {
        return new WindowOperator(scope, input, window -> new RowOperator(scope, window, operandPlans, action));
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        while (successor == null) {
            if (position == batch.size()) {
                TraverserBatch next = input.poll(demand);
                if (next == null || next.isEmpty()) {
                    return next;
                }
                TraverserBatch results = action.tryProcessBatch(next);
                if (results != null) {
                    scope.context.recordWork(next.size());
                    if (results.isEmpty()) {
                        continue;
                    }
                    return results;
                }
                batch = next;
                position = 0;
            }
            TraverserBatch rows = output == null ? new TraverserBatch(batch.size() - position) : output;
            // A suspended batch stays whole, because the reads after it take one round trip per batch.
            output = processRows(demand, rows) ? null : rows;
            if (output != null || !rows.isEmpty()) {
                return output == null ? rows : null;
            }
        }
        return successor.poll(demand);
    }

    /** Appends results to {@code rows}, and returns false if the query must suspend first. */
    private boolean processRows(Demand demand, TraverserBatch rows) {
        QueryContext context = scope.context;
        for (; position < batch.size() && !rows.isFull(); position++) {
            if (context.mustYield()) {
                return false;
            }
            context.recordWork(1);
            try {
                if (!evaluateOperands()) {
                    Operator remainingRows = Operator.emitBatch(batch.retainRows(index -> index >= position));
                    successor = createWindowed(
                            scope,
                            operandPlans,
                            new UnionOperator(List.of(remainingRows, input), false, false),
                            action);
                    break;
                }
                action.processRow(batch, position, operands, rows);
            } catch (EvaluationException | ArithmeticException | ClassCastException | IllegalArgumentException e) {
                // The error counts only if the consumer still asks for this row after it has seen the earlier ones.
                if (!rows.isEmpty()) {
                    break;
                }
                if (!demand.isSatisfied(batch.getInvocation(position))) {
                    throw EvaluationException.convert(e);
                }
            }
        }
        return true;
    }

    private boolean evaluateOperands() {
        return operands.length == 0
                || ScalarPlans.tryEvaluateAll(
                        expressions,
                        operands,
                        batch.getValue(position),
                        batch.getPath(position),
                        batch.getSack(position));
    }
}
