package io.stratagraph.query.execution;

import io.stratagraph.model.IdList;
import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Identify;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.TestPath;
import io.stratagraph.query.plan.PlanNode.UpdateSack;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Values;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The steps that turn one row and its operands into rows, without a read. */
final class RowActions {
    private RowActions() {}

    static RowOperator.Action createAction(Scope scope, PlanNode node) {
        return switch (node) {
            case Lookup lookup ->
                (rows, index, _, output) -> output.addMoves(
                        rows, index, lookup.ids(), 0, lookup.ids().size());
            case Label label ->
                (rows, index, _, output) -> {
                    Object value = rows.getValue(index);
                    PathNode path = Objects.requireNonNull(rows.getPath(index)).addLabels(value, label.labels());
                    output.addRow(value, rows.getInvocation(index), rows.getBulk(index), path, rows.getSack(index));
                };
            case Combine combine ->
                (rows, index, operands, output) ->
                        moveIfPresent(rows, index, combineOperands(scope.context, combine, operands), output);
            case Where where ->
                (rows, index, operands, output) -> {
                    if (testOperands(scope.context, where, operands)) {
                        output.addCopy(rows, index);
                    }
                };
            case Test _ -> {
                Expression test = ScalarSteps.compileStep(scope, node);
                yield (rows, index, _, output) -> {
                    if (!Values.isAbsent(ScalarPlans.evaluateRow(test, rows, index))) {
                        output.addCopy(rows, index);
                    }
                };
            }
            case TestPath test ->
                (rows, index, _, output) -> {
                    if (Objects.requireNonNull(rows.getPath(index)).isSimple() == test.isSimple()) {
                        output.addCopy(rows, index);
                    }
                };
            case Detach _ ->
                (rows, index, _, output) ->
                        output.addRow(scope.context.createRow(rows.getValue(index), rows.getInvocation(index)));
            case UpdateSack update ->
                (rows, index, operands, output) -> {
                    if (Values.areAllPresent(operands)) {
                        Object sack = applyOperator(update, rows.getSack(index), operands[0]);
                        output.addRow(
                                rows.getValue(index),
                                rows.getInvocation(index),
                                rows.getBulk(index),
                                rows.getPath(index),
                                sack);
                    }
                };
            case Identify _ -> createIdentification(createMove(ScalarSteps.compileStep(scope, node)));
            default -> createMove(ScalarSteps.compileStep(scope, node));
        };
    }

    /** Returns {@code id()}, which takes the ids of a batch of vertices without making a value of each vertex. */
    private static RowOperator.Action createIdentification(RowOperator.Action rowAction) {
        return new RowOperator.Action() {
            @Override
            public void processRow(TraverserBatch rows, int index, @Nullable Object[] operands, TraverserBatch output) {
                rowAction.processRow(rows, index, operands, output);
            }

            @Override
            public @Nullable TraverserBatch tryProcessBatch(TraverserBatch rows) {
                IdList ids = rows.findVertexIds();
                if (ids == null) {
                    return null;
                }
                TraverserBatch output = new TraverserBatch(rows.size());
                for (int index = 0; index < rows.size(); index++) {
                    output.addMove(rows, index, ids.toValue(index));
                }
                return output;
            }
        };
    }

    private static RowOperator.Action createMove(Expression step) {
        return (rows, index, _, output) ->
                moveIfPresent(rows, index, ScalarPlans.evaluateRow(step, rows, index), output);
    }

    private static @Nullable Object applyOperator(UpdateSack update, @Nullable Object sack, @Nullable Object operand) {
        try {
            return update.operator().apply(sack, operand);
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
    }

    static @Nullable Object combineOperands(QueryContext context, Combine node, @Nullable Object[] operands) {
        Object result = node.combiner().combine(operands);
        if (result instanceof Collection) {
            // A list step can double its input, so its result must stay within the size limit.
            context.measureValue(result);
        }
        return result;
    }

    static boolean testOperands(QueryContext context, Where node, @Nullable Object[] operands) {
        for (Object operand : operands) {
            context.recordWork(Values.estimateWork(operand) - 1L);
        }
        return Values.areAllPresent(operands) && Boolean.TRUE.equals(node.test().combine(operands));
    }

    private static void moveIfPresent(TraverserBatch rows, int index, @Nullable Object value, TraverserBatch output) {
        if (!Values.isAbsent(value)) {
            output.addMove(rows, index, value);
        }
    }
}
