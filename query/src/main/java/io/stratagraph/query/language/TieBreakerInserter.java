package io.stratagraph.query.language;

import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.value.GremlinValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.jspecify.annotations.Nullable;

/**
 * Appends a {@link TieBreaker} to each {@code order()} whose input comes from the graph in no defined sequence. A sort of
 * a sequence, such as the result of another sort, stays stable instead; no such sort is pushed down.
 */
final class TieBreakerInserter {
    private boolean hasSorted;

    private TieBreakerInserter() {}

    static void insertInto(Bytecode root) {
        new TieBreakerInserter().visitSteps(root.getStepInstructions(), false, true);
    }

    /** Returns whether the output of {@code steps} is a sequence. */
    private boolean visitSteps(List<Bytecode.Instruction> steps, boolean isInputSequence, boolean isRoot) {
        boolean isSequence = isInputSequence;
        for (int index = 0; index < steps.size(); index++) {
            Object[] arguments = steps.get(index).getArguments();
            switch (steps.get(index).getOperator()) {
                case "V", "E" -> isSequence = arguments.length > 0;
                case "outE", "inE", "bothE", "toE" -> isSequence = false;
                case "out", "in", "both" -> isSequence &= hasSorted;
                case "inject", "unfold" -> isSequence = true;
                case "order" -> {
                    if (!isSequence && (arguments.length == 0 || arguments[0] == Scope.global)) {
                        appendTieBreaker(steps, index + 1);
                    }
                    isSequence = true;
                    hasSorted = true;
                }
                default -> {
                    isSequence = visitChildren(steps.get(index), isSequence);
                    // One result per input has the order of the inputs.
                    if (!isRoot && emitsOneResult(steps.get(index))) {
                        isSequence = isInputSequence;
                    }
                }
            }
        }
        return isSequence;
    }

    private static boolean emitsOneResult(Bytecode.Instruction step) {
        Object[] arguments = step.getArguments();
        boolean isGlobal = arguments.length == 0 || (arguments.length == 1 && arguments[0] == Scope.global);
        return switch (step.getOperator()) {
            case "fold", "cap" -> true;
            case "count", "sum", "min", "max", "mean", "group", "groupCount", "tree" -> isGlobal;
            case "limit", "tail" -> isGlobal || (arguments.length == 1 && GremlinValues.areEqual(arguments[0], 1));
            default -> false;
        };
    }

    /** One child that ends the sequence of the input ends it for all. After a sort, one child that keeps it keeps it for all. */
    private boolean visitChildren(Bytecode.Instruction step, boolean isInputSequence) {
        boolean isAnySequence = isInputSequence && !emitsOnlyChildResults(step);
        boolean areAllSequences = true;
        for (int index = 0; index < step.getArguments().length; index++) {
            if (step.getArguments()[index] instanceof Bytecode child) {
                boolean hadSorted = hasSorted;
                boolean isChildSequence = visitSteps(child.getStepInstructions(), isInputSequence, false);
                if (emitsChildResults(step, index)) {
                    isAnySequence |= isChildSequence;
                    areAllSequences &= isChildSequence;
                } else {
                    hasSorted = hadSorted;
                }
            }
        }
        return (isInputSequence && !hasSorted) ? areAllSequences : isAnySequence;
    }

    /** Returns whether {@code step} emits all results of the child that is its argument at {@code index}. */
    private static boolean emitsChildResults(Bytecode.Instruction step, int index) {
        Object[] arguments = step.getArguments();
        return switch (step.getOperator()) {
            case "local", "flatMap", "union", "coalesce", "optional", "repeat", "match" -> true;
            case "choose" -> index > 0;
            case "option" -> index == arguments.length - 1 && !(arguments[0] instanceof Merge);
            default -> false;
        };
    }

    /** Such a step never passes on its input. */
    private static boolean emitsOnlyChildResults(Bytecode.Instruction step) {
        return switch (step.getOperator()) {
            case "local", "flatMap", "union", "coalesce", "repeat" -> true;
            case "choose" -> step.getArguments().length == 3;
            default -> false;
        };
    }

    private static void appendTieBreaker(List<Bytecode.Instruction> steps, int firstModulatorIndex) {
        int endIndex = firstModulatorIndex;
        for (; endIndex < steps.size() && isModulator(steps.get(endIndex)); endIndex++) {
            if (Arrays.asList(steps.get(endIndex).getArguments()).contains(Order.shuffle)) {
                return;
            }
        }
        List<Bytecode.Instruction> modulators = new ArrayList<>(steps.subList(firstModulatorIndex, endIndex));
        modulators.removeIf(step -> step.getOperator().equals("as"));
        if (modulators.isEmpty()) {
            return;
        }
        while (steps.get(endIndex - 1).getOperator().equals("as")) {
            endIndex--;
        }
        List<Object> arguments = Arrays.asList(modulators.getFirst().getArguments());
        String key = modulators.size() == 1 && !arguments.isEmpty() ? findKey(arguments.getFirst()) : "";
        Bytecode modulator = new Bytecode();
        modulator.addStep("by", new TieBreaker(new PropertyOrder(key, arguments.contains(Order.desc))));
        steps.addAll(endIndex, modulator.getStepInstructions());
    }

    private static boolean isModulator(Bytecode.Instruction step) {
        return step.getOperator().equals("by") || step.getOperator().equals("as");
    }

    /** Returns the key in {@code by(key)} or {@code by(values(key))}, or else an empty string. */
    private static String findKey(@Nullable Object modulator) {
        if (modulator instanceof Bytecode child && child.getStepInstructions().size() == 1) {
            Bytecode.Instruction step = child.getStepInstructions().getFirst();
            return step.getOperator().equals("values") && step.getArguments().length == 1
                    ? findKey(step.getArguments()[0])
                    : "";
        }
        return modulator instanceof String key ? key : "";
    }
}
