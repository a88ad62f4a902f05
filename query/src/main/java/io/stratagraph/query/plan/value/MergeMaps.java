package io.stratagraph.query.plan.value;

import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeEdgeStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeElementStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeVertexStep;
import org.jspecify.annotations.Nullable;

/** TinkerPop's rules for the maps of {@code mergeV} and {@code mergeE}. The Gherkin suite specifies their messages. */
public final class MergeMaps {
    private MergeMaps() {}

    /** Returns {@code operand} as a legal map; null stands for an empty one. {@code isUpdate} is true for {@code option(onMatch)}. */
    public static Map<?, ?> checkMap(@Nullable Object operand, boolean isEdge, boolean isUpdate) {
        if (Values.isAbsent(operand)) {
            throw new EvaluationException(
                    "The provided traverser does not map to a value for a map of mergeV() or mergeE()");
        }
        Map<?, ?> map =
                operand == null ? Map.of() : Values.castValue(operand, Map.class, isEdge ? "mergeE()" : "mergeV()");
        try {
            if (isEdge) {
                MergeEdgeStep.validateMapInput(map, isUpdate);
            } else {
                MergeVertexStep.validateMapInput(map, isUpdate);
            }
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
        return map;
    }

    /** Returns the entries of a new element. */
    public static Map<Object, @Nullable Object> combineMaps(Map<?, ?> search, Map<?, ?> onCreate) {
        try {
            MergeElementStep.validateNoOverrides(search, onCreate);
        } catch (IllegalArgumentException e) {
            throw EvaluationException.convert(e);
        }
        Map<Object, @Nullable Object> entries = new LinkedHashMap<>(search);
        entries.putAll(onCreate);
        return entries;
    }
}
