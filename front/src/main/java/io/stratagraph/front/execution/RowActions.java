package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.PathNode;
import io.stratagraph.front.execution.batch.TraverserBatch;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.plan.PlanNode.Combine;
import io.stratagraph.front.plan.PlanNode.Detach;
import io.stratagraph.front.plan.PlanNode.Label;
import io.stratagraph.front.plan.PlanNode.Test;
import io.stratagraph.front.plan.PlanNode.TestPath;
import io.stratagraph.front.plan.PlanNode.UpdateSack;
import io.stratagraph.front.plan.PlanNode.Where;
import io.stratagraph.front.plan.value.EvaluationException;
import io.stratagraph.front.plan.value.Values;
import io.stratagraph.front.query.QueryLimits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The steps that turn one row and its operands into at most one row. */
final class RowActions {
    private RowActions() {}

    static RowOperator.Action createAction(Scope scope, PlanNode node, TraverserBatch window) {
        return switch (node) {
            case Label label ->
                (index, _, output) -> {
                    Object value = window.getValue(index);
                    PathNode path =
                            Objects.requireNonNull(window.getPath(index)).addLabels(value, label.labels());
                    output.addRow(value, window.getGroup(index), window.getBulk(index), path, window.getSack(index));
                };
            case Combine combine ->
                (index, operands, output) -> {
                    Object result = combine.combiner().combine(operands);
                    scope.context.measureValue(result);
                    moveIfPresent(window, index, result, output);
                };
            case Where where ->
                (index, operands, output) -> {
                    recordWork(scope.context, operands);
                    if (Operands.areAllPresent(operands)
                            && Boolean.TRUE.equals(where.test().combine(operands))) {
                        output.addCopy(window, index);
                    }
                };
            case Test _ ->
                (index, _, output) -> {
                    if (!Values.isAbsent(
                            ScalarSteps.evaluateNode(scope, node, window.getValue(index), window, index))) {
                        output.addCopy(window, index);
                    }
                };
            case TestPath test ->
                (index, _, output) -> {
                    if (Objects.requireNonNull(window.getPath(index)).isSimple() == test.isSimple()) {
                        output.addCopy(window, index);
                    }
                };
            case Detach _ ->
                (index, _, output) ->
                        output.addRow(scope.context.createRow(window.getValue(index), window.getGroup(index)));
            case UpdateSack update ->
                (index, operands, output) -> {
                    if (Operands.areAllPresent(operands)) {
                        Object sack = applyOperator(update, window.getSack(index), operands[0]);
                        output.addRow(
                                window.getValue(index),
                                window.getGroup(index),
                                window.getBulk(index),
                                window.getPath(index),
                                sack);
                    }
                };
            default ->
                (index, _, output) -> moveIfPresent(
                        window,
                        index,
                        ScalarSteps.evaluateNode(scope, node, window.getValue(index), window, index),
                        output);
        };
    }

    private static @Nullable Object applyOperator(UpdateSack update, @Nullable Object sack, @Nullable Object operand) {
        Object result;
        try {
            result = update.operator().apply(sack, operand);
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
        // Repeated multiplication doubles the digits in each iteration of a loop. A digit takes less than 4 bits.
        BigInteger digits = result instanceof BigDecimal decimal
                ? decimal.unscaledValue()
                : result instanceof BigInteger integer ? integer : BigInteger.ZERO;
        if (digits.bitLength() > 4 * QueryLimits.MAX_NUMBER_DIGITS
                || (result instanceof BigDecimal decimal
                        && Math.abs((long) decimal.scale()) > QueryLimits.MAX_NUMBER_DIGITS)) {
            throw QueryLimits.newLimitError("digits in a number", QueryLimits.MAX_NUMBER_DIGITS);
        }
        return result;
    }

    private static void recordWork(QueryContext context, @Nullable Object[] operands) {
        for (Object operand : operands) {
            context.recordWork(Values.estimateWork(operand) - 1L);
        }
    }

    private static void moveIfPresent(TraverserBatch window, int index, @Nullable Object value, TraverserBatch output) {
        if (!Values.isAbsent(value)) {
            output.addMove(window, index, value);
        }
    }
}
