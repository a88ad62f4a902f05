package io.stratagraph.front.plan;

import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.jspecify.annotations.Nullable;

/** Compiles one {@code repeat} with its {@code until}, {@code times} and {@code emit}, in any order. */
final class RepeatCompiler {
    /** A short fixed loop is unrolled, so that a limit after it stops the reads of every iteration. */
    private static final int MAX_UNROLLED_LOOP_COUNT = 8;

    private final TraversalCompiler compiler;
    private @Nullable Pipeline body;
    private @Nullable Pipeline until;
    private @Nullable Pipeline emit;
    private int maxLoopCount = Integer.MAX_VALUE;
    private boolean hasEndCondition;
    private boolean isUntilFirst;
    private boolean isEmitFirst;

    RepeatCompiler(TraversalCompiler compiler) {
        this.compiler = compiler;
    }

    List<Stage> compileLoop(StepCursor steps) {
        while (acceptsStep(steps.peekName())) {
            addStep(steps.next());
        }
        Pipeline loopBody = DeclinedException.castOrDecline(body, Pipeline.class);
        if (emit != null || maxLoopCount < 1 || maxLoopCount > MAX_UNROLLED_LOOP_COUNT) {
            return List.of(new Repeat(loopBody, until, maxLoopCount, isUntilFirst, emit, isEmitFirst));
        }
        compiler.countStages(maxLoopCount * loopBody.stages().size());
        List<Stage> stages = new ArrayList<>();
        for (int loop = 0; loop < maxLoopCount; loop++) {
            stages.addAll(loopBody.stages());
        }
        return stages;
    }

    private boolean acceptsStep(String name) {
        return switch (name) {
            case "repeat" -> body == null;
            case "emit" -> emit == null;
            case "until", "times" -> !hasEndCondition;
            default -> false;
        };
    }

    private void addStep(Instruction step) {
        switch (step.getOperator()) {
            case "repeat" -> body = compiler.compileLoopBody(StepCursor.getOnlyArgument(step));
            case "emit" -> {
                isEmitFirst = body == null;
                emit = step.getArguments().length == 0
                        ? Pipeline.IDENTITY
                        : compiler.compileCondition(StepCursor.getOnlyArgument(step));
            }
            default -> {
                hasEndCondition = true;
                isUntilFirst = body == null;
                Object argument = StepCursor.getOnlyArgument(step);
                if (step.getOperator().equals("times")) {
                    maxLoopCount = Math.clamp(StepCursor.toLong(argument), 0, Integer.MAX_VALUE);
                } else {
                    until = compiler.compileCondition(argument);
                }
            }
        }
    }
}
