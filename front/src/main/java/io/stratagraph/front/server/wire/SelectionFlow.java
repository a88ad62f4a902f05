package io.stratagraph.front.server.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.jspecify.annotations.Nullable;

/**
 * Finds the merges whose match may depend on a {@code select()} of one of the given keys. Unlike {@link LiteralFlow}, it never loses track:
 * a value stays dependent until a step replaces it by a constant, a vertex or the value of an independent label.
 */
final class SelectionFlow {
    /** These steps can recover earlier values, or build a map from no input. After one, every selection so far counts. */
    private static final Set<String> INDIRECT_STEPS = Set.of(
            "aggregate", "cap", "fold", "group", "groupCount", "match", "path", "repeat", "sack", "store", "tree");

    /** These steps discard the results of their children. */
    private static final Set<String> DISCARDING_STEPS = Set.of("and", "filter", "not", "or", "sideEffect", "where");

    final Set<Bytecode.Instruction> dependentMerges = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Set<@Nullable Object> keys;

    /** The keys of lists, whose selection counts before {@code unfold()} too. */
    private final Set<@Nullable Object> listKeys;

    private final Set<@Nullable Object> labels = new HashSet<>();
    private final Set<@Nullable Object> dependentLabels = new HashSet<>();

    /** The keys of computed maps, which {@code select()} prefers to labels of the same name. */
    private final Set<@Nullable Object> computedKeys = new HashSet<>();

    /** Counts selections of dependent labels and lists, and of {@link #keys} unless only unfolded, outside {@code onCreate} and {@code onMatch}. */
    private int selectionCount;

    private int mergeOptionDepth;
    private boolean hasIndirectStep;

    SelectionFlow(Bytecode traversal, Set<@Nullable Object> keys, Set<@Nullable Object> listKeys) {
        this.keys = keys;
        this.listKeys = listKeys;
        followTraversal(traversal, false);
    }

    private void followTraversal(Bytecode traversal, boolean isInputDependent) {
        boolean isDependent = isInputDependent;
        // A modulator after as() still changes the labeled value.
        List<@Nullable Object> stepLabels = new ArrayList<>();
        List<Bytecode.Instruction> steps = traversal.getStepInstructions();
        for (int index = 0; index < steps.size(); index++) {
            Bytecode.Instruction step = steps.get(index);
            String operator = step.getOperator();
            List<@Nullable Object> arguments = Arrays.asList(step.getArguments());
            isDependent = isDependent && !ignoresInput(steps, index);
            boolean hasDependentMatch = LiteralFlow.isMerge(step) && isDependent && !hasChildWithoutInput(step);
            int previousCount = selectionCount;
            if (LiteralFlow.isSelection(steps, index)) {
                countSelection(
                        arguments,
                        index + 1 < steps.size()
                                && steps.get(index + 1).getOperator().equals("unfold"));
            }
            followChildren(step, isDependent || selectionCount > previousCount);
            boolean hasSelection = selectionCount > previousCount;
            isDependent |= hasSelection && !DISCARDING_STEPS.contains(operator);
            hasIndirectStep |= INDIRECT_STEPS.contains(operator)
                    || (operator.equals("select") && arguments.stream().anyMatch(Bytecode.class::isInstance));
            // An endpoint is usually a vertex, which an upsert with fold() has often produced.
            boolean hasIndirectMatch = hasIndirectStep && selectionCount > 0 && !LiteralFlow.isEndpointOption(step);
            if (LiteralFlow.isMerge(step) && (hasDependentMatch || hasSelection || hasIndirectMatch)) {
                dependentMerges.add(step);
            } else if (operator.equals("project") || (operator.equals("select") && arguments.size() > 1)) {
                computedKeys.addAll(arguments);
            }
            if (operator.equals("as")) {
                labels.addAll(arguments);
                stepLabels.addAll(arguments);
            } else if (!operator.equals("by") && !operator.equals("option")) {
                stepLabels.clear();
            }
            if (isDependent) {
                dependentLabels.addAll(stepLabels);
                stepLabels.clear();
            }
        }
    }

    private void countSelection(List<@Nullable Object> arguments, boolean isUnfolded) {
        for (Object key : arguments) {
            if (mergeOptionDepth == 0
                    && key instanceof String
                    && (dependentLabels.contains(key)
                            || listKeys.contains(key)
                            || (!isUnfolded && keys.contains(key)))) {
                selectionCount++;
            }
        }
    }

    private void followChildren(Bytecode.Instruction step, boolean isInputDependent) {
        int depthChange = LiteralFlow.isMergeOption(step) ? 1 : 0;
        mergeOptionDepth += depthChange;
        for (Object argument : step.getArguments()) {
            if (argument instanceof Bytecode child) {
                followTraversal(child, isInputDependent);
            }
        }
        mergeOptionDepth -= depthChange;
    }

    /** Returns whether the step at {@code index}, with its modulators, has the same result for any input value. */
    private boolean ignoresInput(List<Bytecode.Instruction> steps, int index) {
        Object[] arguments = steps.get(index).getArguments();
        return switch (steps.get(index).getOperator()) {
            case "constant" -> true;
            case "V", "addV" -> Arrays.stream(arguments).noneMatch(Bytecode.class::isInstance);
            case "mergeV" -> arguments.length == 1 && (arguments[0] instanceof Map || startsWithoutInput(arguments[0]));
            case "coalesce", "map" -> Arrays.stream(arguments).allMatch(this::startsWithoutInput);
            case "select" ->
                arguments.length == 1 && labels.contains(arguments[0]) && !computedKeys.contains(arguments[0]);
            case "project" -> {
                List<Bytecode.Instruction> modulators = steps.subList(index + 1, steps.size()).stream()
                        .takeWhile(step -> step.getOperator().equals("by")
                                || step.getOperator().equals("as"))
                        .filter(step -> step.getOperator().equals("by"))
                        .toList();
                yield !modulators.isEmpty() && modulators.stream().allMatch(this::hasChildWithoutInput);
            }
            default -> false;
        };
    }

    /** Returns whether the last argument of {@code step} is a traversal that ignores its input. */
    private boolean hasChildWithoutInput(Bytecode.Instruction step) {
        Object[] arguments = step.getArguments();
        return arguments.length > 0 && startsWithoutInput(arguments[arguments.length - 1]);
    }

    private boolean startsWithoutInput(@Nullable Object argument) {
        return argument instanceof Bytecode child
                && !child.getStepInstructions().isEmpty()
                && ignoresInput(child.getStepInstructions(), 0);
    }
}
