package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Selector;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.Write;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Pick;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Translates the steps whose results, or effects, are those of child traversals. */
final class BranchBuilder {
    /** The indexes of the options of {@code choose(operand)}. */
    private static final int NONE_INDEX = 0;

    private static final int UNPRODUCTIVE_INDEX = 1;
    private static final int FIRST_TEST_INDEX = 2;

    private final PlanBuilder builder;

    BranchBuilder(PlanBuilder builder) {
        this.builder = builder;
    }

    void addStep(Instruction step) {
        Object[] arguments = step.getArguments();
        requireSupport(arguments.length > 0, "the step has no child traversal");
        switch (step.getOperator()) {
            case "local" -> addLocal(buildPerInput(Arguments.getOnlyArgument(step)));
            case "flatMap" ->
                builder.nodes.add(new Apply(List.of(buildPerInput(Arguments.getOnlyArgument(step))), false));
            case "map" ->
                builder.nodes.add(Plans.createMap("map", builder.buildOperand(Arguments.getOnlyArgument(step))));
            case "optional" ->
                builder.nodes.add(new Apply(List.of(buildPerInput(Arguments.getOnlyArgument(step)), List.of()), true));
            case "coalesce" -> {
                List<List<PlanNode>> children = new ArrayList<>(arguments.length);
                for (Object argument : arguments) {
                    children.add(buildPerInput(argument));
                }
                builder.nodes.add(new Apply(children, false));
            }
            case "sideEffect" -> {
                // A child that discards its results runs to its end, and the negation passes every row.
                List<Instruction> steps = PlanBuilder.getSteps(Arguments.getOnlyArgument(step));
                builder.nodes.add(new Exists(
                        List.of(builder.buildChild(steps, List.of(new Discard()), PlanUsage.OPERAND, builder)), true));
            }
            case "union" -> {
                requireSupport(
                        !builder.isAtStart()
                                || (!builder.compiler.isMutating
                                        && builder.compiler.features.getPathMode() != PathMode.FULL
                                        && Arrays.stream(arguments).allMatch(BranchBuilder::startsAtElements)),
                        "it is the start step, and a branch uses its input");
                addBranch(null, arguments);
            }
            default -> {
                if (arguments.length == 1) {
                    addSwitch(arguments);
                } else {
                    addConditional(arguments);
                }
            }
        }
    }

    private static boolean startsAtElements(@Nullable Object child) {
        return List.of("V", "E").contains(new StepCursor(PlanBuilder.getSteps(child)).peekName());
    }

    private List<PlanNode> buildPerInput(@Nullable Object argument) {
        return builder.buildChild(argument, PlanUsage.perInput(builder.steps.peekLimit()));
    }

    /** A child without state, such as an expansion whose sort and limit storage applies, needs no invocations of its own. */
    private void addLocal(List<PlanNode> child) {
        if (Plans.hasStatefulNode(child) || Plans.containsNode(child, BranchBuilder::needsOwnInvocations)) {
            builder.nodes.add(new Apply(List.of(child), true));
        } else {
            builder.nodes.addAll(child);
        }
    }

    /** These nodes reorder the rows of an invocation, or have been scheduled for one input. */
    private static boolean needsOwnInvocations(PlanNode node) {
        return node instanceof Repeat || node instanceof MergeRows || node instanceof Write;
    }

    private void addBranch(@Nullable Selector selector, Object[] children) {
        boolean collectsInput = QueryFeatures.containsStep(QueryFeatures::isBarrier, children);
        PlanUsage usage =
                new PlanUsage(!collectsInput, collectsInput && builder.isSequence(), builder.steps.peekLimit(), null);
        List<List<PlanNode>> options = new ArrayList<>(children.length);
        for (Object child : children) {
            options.add(builder.buildChild(child, usage));
        }
        builder.nodes.add(new Branch(selector, options, collectsInput));
    }

    /** Adds {@code choose(condition, ifTrue[, ifFalse])}. */
    private void addConditional(Object[] arguments) {
        requireSupport(arguments.length <= 3, "the step has too many arguments");
        List<PlanNode> condition = arguments[0] instanceof P<?> predicate
                ? List.of(new Test("is", Arguments.toPredicate(predicate)))
                : new ConditionBuilder(builder).buildCondition(arguments[0]);
        addBranch(
                new Selector(condition, result -> Values.isAbsent(result) ? 1 : 0),
                new Object[] {arguments[1], arguments.length == 3 ? arguments[2] : new Bytecode()});
    }

    /** Adds {@code choose(operand).option(...)}. The first option that matches runs; without one, the traverser passes. */
    private void addSwitch(Object[] arguments) {
        requireSupport(
                arguments[0] instanceof Bytecode || arguments[0] == T.label || arguments[0] == T.id,
                "its operand is a function");
        List<PlanNode> operand = new Modulators(builder, 0).buildOperand(arguments, false);
        List<P<Object>> tests = new ArrayList<>();
        List<Object> children = new ArrayList<>();
        Map<Pick, Object> defaults = new EnumMap<>(Pick.class);
        for (Instruction option = builder.steps.nextIf("option");
                option != null;
                option = builder.steps.nextIf("option")) {
            Arguments.requireCount(option.getArguments(), 2);
            Bytecode child = requireType(option.getArguments()[1], Bytecode.class);
            if (option.getArguments()[0] instanceof Pick pick) {
                requireSupport(
                        pick != Pick.any && defaults.put(pick, child) == null, "an option is repeated or is Pick.any");
            } else {
                tests.add(Arguments.toPredicate(option.getArguments()[0]));
                children.add(child);
            }
        }
        // If an option has a barrier, the options run one after another, and TinkerPop starts with these two.
        children.add(NONE_INDEX, defaults.getOrDefault(Pick.none, new Bytecode()));
        children.add(UNPRODUCTIVE_INDEX, defaults.getOrDefault(Pick.unproductive, new Bytecode()));
        addBranch(new Selector(operand, value -> findOption(tests, value)), children.toArray());
    }

    private static int findOption(List<P<Object>> tests, @Nullable Object value) {
        if (Values.isAbsent(value)) {
            return UNPRODUCTIVE_INDEX;
        }
        for (int index = 0; index < tests.size(); index++) {
            if (tests.get(index).test(value)) {
                return FIRST_TEST_INDEX + index;
            }
        }
        return NONE_INDEX;
    }
}
