package io.stratagraph.query.plan.compiler;

import io.stratagraph.query.plan.PathMode;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;

/** What the steps of a query require of all its traversers. It is known before any plan is built. */
final class QueryFeatures {
    private static final Set<String> BARRIER_STEPS = Set.of(
            "count",
            "sum",
            "min",
            "max",
            "mean",
            "fold",
            "group",
            "groupCount",
            "order",
            "dedup",
            "limit",
            "range",
            "skip",
            "tail",
            "sample",
            "barrier",
            "aggregate");

    final Set<Object> stepLabels = new HashSet<>();
    final Set<Object> aggregateKeys = new HashSet<>();
    boolean hasLabels;
    boolean readsPaths;
    boolean readsEarlierLabels;
    boolean readsLoops;
    boolean isRandom;
    boolean hasDrop;

    void addTraversal(Bytecode traversal) {
        for (Instruction step : traversal.getStepInstructions()) {
            switch (step.getOperator()) {
                case "as" -> {
                    hasLabels = true;
                    stepLabels.addAll(Arrays.asList(step.getArguments()));
                }
                case "path", "simplePath", "cyclicPath" -> readsPaths = true;
                case "aggregate" -> aggregateKeys.addAll(Arrays.asList(step.getArguments()));
                case "loops" -> readsLoops = true;
                case "sample" -> isRandom = true;
                case "drop" -> hasDrop = true;
                default -> {}
            }
            for (Object argument : step.getArguments()) {
                if (argument instanceof Bytecode child) {
                    addTraversal(child);
                }
                readsEarlierLabels |= argument instanceof Pop pop && pop != Pop.last;
                isRandom |= argument == Order.shuffle;
            }
        }
    }

    /** Returns the names that {@code select()} can find outside the current map. */
    Set<Object> listSelectableNames() {
        return aggregateKeys.isEmpty()
                ? stepLabels
                : Stream.concat(stepLabels.stream(), aggregateKeys.stream()).collect(Collectors.toSet());
    }

    PathMode getPathMode() {
        return readsPaths
                ? PathMode.FULL
                : readsEarlierLabels ? PathMode.LABEL_HISTORY : hasLabels ? PathMode.LABELS : PathMode.NONE;
    }

    /** Returns whether {@code step} is a barrier in TinkerPop's sense, which includes ranges and {@code dedup}. */
    static boolean isBarrier(Instruction step) {
        return BARRIER_STEPS.contains(step.getOperator()) && !Arguments.isLocal(step);
    }

    /** Returns whether one of {@code arguments} is a traversal with a step, at any depth, that satisfies {@code test}. */
    static boolean containsStep(Predicate<Instruction> test, Object... arguments) {
        for (Object argument : arguments) {
            if (argument instanceof Bytecode traversal) {
                for (Instruction step : traversal.getStepInstructions()) {
                    if (test.test(step) || containsStep(test, step.getArguments())) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
