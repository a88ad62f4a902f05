package io.stratagraph.query.plan.value;

import io.stratagraph.model.value.EquivalenceMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The steps that combine two lists. In a resulting set, equivalent values are one member. */
public enum ListOperation {
    INTERSECT,
    DIFFERENCE,
    DISJUNCT,
    /** Also takes two maps. */
    MERGE,
    /** Concatenates. */
    COMBINE;

    public String getStepName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the step's result for a traverser's value {@code input}. The Gherkin suite specifies the error messages. */
    public Object apply(@Nullable Object input, @Nullable Object operand) {
        if (this == MERGE && input instanceof Map<?, ?> entries) {
            return mergeMaps(entries, operand);
        }
        Collection<?> inputItems = requireItems(
                input,
                "Incoming traverser for %s step can't be null.",
                "%s step can only take an array or an Iterable type for incoming traversers, encountered %s");
        Collection<?> operandItems = requireItems(
                operand,
                "Provided traversal argument for %s step must yield an iterable type, not null",
                "Provided traversal argument for %s step must yield an iterable type, encountered %s");
        if (this == COMBINE) {
            List<@Nullable Object> items = new ArrayList<>(inputItems);
            items.addAll(operandItems);
            return items;
        }
        Set<?> inputSet = EquivalenceMap.createSet(inputItems);
        Set<?> operandSet = EquivalenceMap.createSet(operandItems);
        Set<@Nullable Object> members = new HashSet<>();
        for (Object member : inputSet) {
            if (this == MERGE || operandSet.contains(member) == (this == INTERSECT)) {
                members.add(member);
            }
        }
        if (this == MERGE || this == DISJUNCT) {
            for (Object member : operandSet) {
                if (!inputSet.contains(member)) {
                    members.add(member);
                }
            }
        }
        return members;
    }

    private Collection<?> requireItems(@Nullable Object value, String nullMessage, String typeMessage) {
        if (value == null) {
            throw new EvaluationException(nullMessage.formatted(getStepName()));
        }
        if (!(value instanceof Iterable || value.getClass().isArray())) {
            throw new EvaluationException(typeMessage.formatted(getStepName(), value.getClass()));
        }
        return Values.getItems(value);
    }

    private static Object mergeMaps(Map<?, ?> input, @Nullable Object operand) {
        if (!(operand instanceof Map<?, ?> overrides)) {
            throw new EvaluationException("merge step expected provided argument to evaluate to a Map, encountered "
                    + (operand == null ? null : operand.getClass()));
        }
        EquivalenceMap<Object> merged = new EquivalenceMap<>();
        merged.putAll(input);
        merged.putAll(overrides);
        return merged;
    }
}
