package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.front.query.TieBreaker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.structure.T;

/** Compiles the {@code by} modulators that follow a step. */
final class ModulatorCompiler {
    private static final Pipeline ID = new Pipeline(List.of(ValueSteps.ID));
    private static final Pipeline LABEL = new Pipeline(List.of(PropertySteps.createLabel()));
    private static final List<String> REDUCING_STEPS = List.of("count", "sum", "min", "max", "mean", "fold");

    private final TraversalCompiler compiler;
    private final StepCursor steps;

    ModulatorCompiler(TraversalCompiler compiler, StepCursor steps) {
        this.compiler = compiler;
        this.steps = steps;
    }

    /** Compiles the modulators of {@code group}, or of {@code groupCount} if {@code isCount}. */
    Stage compileGrouping(boolean isCount) {
        Pipeline keyModulator = compileModulators(1).getFirst();
        if (isCount) {
            return new Grouping(keyModulator, new Pipeline(List.of(Reduction.COUNT)));
        }
        Object[] arguments = steps.peekName().equals("by") ? steps.next().getArguments() : new Object[0];
        if (arguments.length == 1 && arguments[0] instanceof Bytecode child) {
            return new Grouping(keyModulator, compileReduction(child));
        }
        List<Stage> stages = new ArrayList<>(compileModulator(arguments).stages());
        stages.add(Reduction.FOLD);
        return new Grouping(keyModulator, new Pipeline(stages));
    }

    /** TinkerPop merges the rows of a key at the first barrier of {@code child}, so only the last step may be one. */
    private Pipeline compileReduction(Bytecode child) {
        List<Instruction> childSteps = child.getStepInstructions();
        declineUnless(
                !childSteps.isEmpty()
                        && REDUCING_STEPS.contains(childSteps.getLast().getOperator())
                        && childSteps.getLast().getArguments().length == 0
                        && childSteps.stream()
                                .noneMatch(step -> step.getOperator().equals("limit")),
                "The value of a group is not a reduction");
        int previousBarrierCount = compiler.getBarrierCount();
        Pipeline reduction = compiler.compileReadingChild(child, 1);
        declineUnless(
                compiler.getBarrierCount() == previousBarrierCount + 1, "The value of a group has several barriers");
        return reduction;
    }

    Stage compileSort() {
        List<Pipeline> modulators = new ArrayList<>();
        List<Order> orders = new ArrayList<>();
        for (Instruction by = steps.nextIf("by"); by != null; by = steps.nextIf("by")) {
            Object[] arguments = by.getArguments();
            if (arguments.length == 1 && arguments[0] instanceof TieBreaker tieBreaker) {
                return new Sort(modulators, orders, tieBreaker);
            }
            Order order = arguments.length > 0 && arguments[arguments.length - 1] instanceof Order last ? last : null;
            declineUnless(order != Order.shuffle, "The order is random");
            modulators.add(compileModulator(Arrays.copyOf(arguments, arguments.length - (order == null ? 0 : 1))));
            orders.add(order == null ? Order.asc : order);
        }
        return modulators.isEmpty()
                ? new Sort(List.of(Pipeline.IDENTITY), List.of(Order.asc), null)
                : new Sort(modulators, orders, null);
    }

    /** Consumes at most {@code maxCount} {@code by} steps. Without any, the modulator is the identity. */
    List<Pipeline> compileModulators(int maxCount) {
        List<Pipeline> modulators = new ArrayList<>();
        while (modulators.size() < maxCount && steps.peekName().equals("by")) {
            modulators.add(compileModulator(steps.next().getArguments()));
        }
        return modulators.isEmpty() ? List.of(Pipeline.IDENTITY) : modulators;
    }

    private Pipeline compileModulator(Object[] arguments) {
        declineUnless(arguments.length <= 1, "by() has unexpected arguments");
        if (arguments.length == 0) {
            return Pipeline.IDENTITY;
        }
        return switch (arguments[0]) {
            case T.id -> ID;
            case T.label -> LABEL;
            case String key -> new Pipeline(List.of(PropertySteps.createValues(List.of(StepCursor.toKey(key)), true)));

            case null, default -> compiler.compileReadingChild(arguments[0], 1);
        };
    }
}
