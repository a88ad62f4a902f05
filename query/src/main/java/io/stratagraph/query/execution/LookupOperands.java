package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values of the rows of one window that a read may look up. A read that cannot do so returns everything instead. */
final class LookupOperands {
    private final List<@Nullable OperandColumn> columns = new ArrayList<>();
    private boolean hasFailed;

    /** Each of {@code operands} is empty, or yields at most one collection. */
    LookupOperands(Scope scope, List<List<PlanNode>> operands, TraverserBatch window) {
        operands.forEach(operand -> columns.add(operand.isEmpty() ? null : new OperandColumn(scope, operand, window)));
    }

    /** Returns whether all values are known. If not, the query must suspend. */
    boolean poll() {
        boolean isComplete = true;
        try {
            for (OperandColumn column : columns) {
                isComplete &= column == null || column.poll();
            }
        } catch (EvaluationException e) {
            // The condition that has the operand reports the error, if an element reaches it.
            hasFailed = true;
        }
        return isComplete || hasFailed;
    }

    /** Returns the values of one operand for {@code row}, or null if they are unknown. */
    @Nullable
    Collection<?> findValues(int operandIndex, int row) {
        OperandColumn column = columns.get(operandIndex);
        return column == null || hasFailed
                ? null
                : column.hasValue(row) ? Values.getItems(column.getValue(row)) : List.of();
    }

    /** Returns the ids of all vertices that equal one of those values or whose id does, or null if they are unknown. */
    @Nullable
    Set<ElementId> findIds(int operandIndex, int row) {
        Collection<?> values = findValues(operandIndex, row);
        return values == null ? null : convertIds(values);
    }

    static @Nullable Set<ElementId> convertIds(Collection<?> values) {
        Set<ElementId> ids = new LinkedHashSet<>();
        for (Object value : values) {
            if (value instanceof VertexValue vertex) {
                ids.add(vertex.getId());
            } else if (GremlinValues.isIntegral(value)
                    || (value instanceof String text
                            && text.length() <= ElementId.MAX_STRING_BYTES / 3
                            && UnicodeText.findUnpairedSurrogate(text) < 0)) {
                ids.add(Objects.requireNonNull(ElementId.tryConvert(value)));
            } else if (value instanceof Number || value instanceof String) {
                // Several ids may round to such a number, and such a string may be no valid id.
                return null;
            }
        }
        return ids;
    }
}
