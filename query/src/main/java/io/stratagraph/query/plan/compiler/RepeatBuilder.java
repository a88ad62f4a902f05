package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Aggregate;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.LoopTest;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Tail;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import java.util.List;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.jspecify.annotations.Nullable;

/** Translates one {@code repeat} with its {@code until}, {@code times} and {@code emit}, in any order. */
final class RepeatBuilder {
    /** A short fixed loop is unrolled, so that it streams and a limit after it stops the reads of every iteration. */
    private static final int MAX_UNROLLED_LOOP_COUNT = 8;

    private static final int MAX_INPUT_COUNT = 1024;

    private final PlanBuilder builder;
    private @Nullable Instruction repeat;
    private @Nullable Instruction until;
    private @Nullable Instruction emit;
    private boolean isUntilFirst;
    private boolean isEmitFirst;

    RepeatBuilder(PlanBuilder builder) {
        this.builder = builder;
    }

    void addLoop(Instruction firstStep) {
        addStep(firstStep);
        while (acceptsStep(builder.steps.peekName())) {
            addStep(builder.steps.next());
        }
        // as() adds no step in TinkerPop, so what follows it still belongs to this loop.
        requireSupport(
                !acceptsStep(builder.steps.peekNameAfterLabels()), "as() separates it from its emit() or until()");
        Object[] arguments = requireType(repeat, Instruction.class).getArguments();
        requireSupport(arguments.length == 1 || arguments.length == 2, "the loop has no body");
        String name = arguments.length == 2 ? Arguments.toKey(arguments[0]) : null;
        builder.compiler.currentStep = "repeat";
        builder.openLoop = name == null ? "" : name;
        boolean isSequence = builder.isSequence();
        List<PlanNode> body = builder.requireNoWrite(builder.buildChild(
                arguments[arguments.length - 1], new PlanUsage(false, isSequence, PlanNode.UNBOUNDED, null)));
        checkBody(body);
        LoopTest before = buildTest(true);
        LoopTest after = buildTest(false);
        builder.openLoop = null;
        requireSupport(
                Stream.of(before.until(), before.emit(), after.until(), after.emit())
                        .noneMatch(test -> test != null && Plans.containsNode(test, Aggregate.class::isInstance)),
                "its condition has a side effect");

        boolean isStateful = Plans.hasStatefulNode(body);
        boolean hasBarrier = QueryFeatures.containsStep(QueryFeatures::isBarrier, arguments);
        // TinkerPop then takes all input first, which determines the writes that the body sees.
        requireSupport(
                !builder.compiler.isMutating || isStateful || !hasBarrier || builder.hasSingleTraverser(),
                "its body has a nested barrier, and the query writes");
        long times = Math.min(before.times(), after.times());
        if (isStateful
                || emit != null
                || times < 1
                || times > MAX_UNROLLED_LOOP_COUNT
                || builder.compiler.features.readsLoops) {
            // Without a barrier in the body, TinkerPop finishes the loop of one traverser before that of the next.
            boolean isPerInput = isSequence && !hasBarrier;
            builder.nodes.add(new Repeat(
                    name, body, before, after, isStateful ? Integer.MAX_VALUE : isPerInput ? 1 : MAX_INPUT_COUNT));
            return;
        }
        builder.compiler.countNodes((int) times * countNodes(body));
        for (int loop = 0; loop < times; loop++) {
            builder.nodes.addAll(body);
        }
    }

    private static int countNodes(List<PlanNode> plan) {
        int count = plan.size();
        for (PlanNode node : plan) {
            for (List<PlanNode> child : node.children()) {
                count += countNodes(child);
            }
        }
        return count;
    }

    /** Rejects the steps after which TinkerPop's traversers have no loop counter, or whose state is not per iteration. */
    private static void checkBody(List<PlanNode> body) {
        for (PlanNode node : body) {
            switch (node) {
                case Reduce _, GroupBy _, Tail _ ->
                    throw new UnsupportedStepException("its body has a reduction or tail()");
                case Branch branch -> branch.options().forEach(RepeatBuilder::checkBody);
                case Apply apply when apply.keepsHistory() -> apply.children().forEach(RepeatBuilder::checkBody);
                case Repeat _ -> requireSupport(!Plans.isStateful(node), "a nested loop has a barrier");
                default -> {}
            }
        }
    }

    private LoopTest buildTest(boolean isBeforeBody) {
        List<PlanNode> untilCondition = null;
        List<PlanNode> emitCondition = null;
        long times = PlanNode.UNBOUNDED;
        if (until != null && isUntilFirst == isBeforeBody) {
            if (until.getOperator().equals("times")) {
                times = Arguments.toLong(Arguments.getOnlyArgument(until));
                requireSupport(times == (int) times, "the count of times() exceeds 32 bits");
            } else {
                untilCondition = new ConditionBuilder(builder).buildCondition(Arguments.getOnlyArgument(until));
            }
        }
        if (emit != null && isEmitFirst == isBeforeBody) {
            emitCondition = emit.getArguments().length == 0
                    ? List.of()
                    : new ConditionBuilder(builder).buildCondition(Arguments.getOnlyArgument(emit));
        }
        return new LoopTest(untilCondition, times, emitCondition);
    }

    private boolean acceptsStep(String name) {
        return switch (name) {
            case "repeat" -> repeat == null;
            case "emit" -> emit == null;
            case "until", "times" -> until == null;
            default -> false;
        };
    }

    private void addStep(Instruction step) {
        switch (step.getOperator()) {
            case "repeat" -> repeat = step;
            case "emit" -> {
                emit = step;
                isEmitFirst = repeat == null;
            }
            default -> {
                until = step;
                isUntilFirst = repeat == null;
            }
        }
    }
}
