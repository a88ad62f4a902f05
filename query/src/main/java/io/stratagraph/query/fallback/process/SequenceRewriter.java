package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import java.util.EnumMap;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Pick;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.ComparatorHolder;
import org.apache.tinkerpop.gremlin.process.traversal.step.Grouping;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.BranchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GroupStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.UnfoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.InjectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;

/** Gives the results of sorts, branches and {@code inject()} the order that they have on the executor. It must follow every edit of the steps. */
final class SequenceRewriter {
    private SequenceRewriter() {}

    static void rewriteSteps(Traversal.Admin<?, ?> traversal) {
        for (Step<?, ?> step : traversal.getSteps()) {
            if (step instanceof BranchStep<?, ?, ?> branch) {
                orderOptions(branch);
                if (mustKeepSequence(step)) {
                    branch.getGlobalChildren()
                            .forEach(option ->
                                    Steps.replaceInputBuffer(option.getStartStep(), new TraverserSequence<>()));
                }
            } else if (step instanceof OrderGlobalStep && mustKeepSequence(step)) {
                Steps.writeField(step, "traverserSet", new TraverserSequence<>());
            } else if (step instanceof InjectStep && !Steps.requestsMerging(step)) {
                Steps.replaceInputBuffer(step, new TraverserSequence<>());
            } else if (step instanceof GroupStep<?, ?, ?> group
                    && group.getValueTraversal().getStartStep() instanceof AbstractStep<?, ?> start) {
                // This buffer holds one traverser at a time, whose whole path TinkerPop's would hash twice.
                Steps.replaceInputBuffer(start, new TraverserSequence<>());
            }
        }
    }

    /** TinkerPop runs the options of {@link Pick} tokens in identity-hash order, which differs between processes. */
    private static void orderOptions(BranchStep<?, ?, ?> branch) {
        Map<Pick, Object> options = new EnumMap<>(Pick.class);
        options.putAll(branch.getTraversalPickOptions());
        Steps.writeField(branch, "traversalPickOptions", options);
    }

    /** A group buffers the input of its value traversal elsewhere. */
    private static boolean mustKeepSequence(Step<?, ?> step) {
        return followsSequence(step)
                && !(step.getTraversal().getParent() instanceof Grouping)
                && !Steps.requestsMerging(step)
                && OrderDependence.affectsResult(step);
    }

    /** Returns whether a sort precedes {@code step}, or a list of values or ids without a move in between. */
    private static boolean followsSequence(Step<?, ?> step) {
        boolean followsMove = false;
        for (Step<?, ?> owner = step;
                !(owner instanceof EmptyStep);
                owner = owner.getTraversal().getParent().asStep()) {
            for (Step<?, ?> earlier = owner.getPreviousStep();
                    !(earlier instanceof EmptyStep);
                    earlier = earlier.getPreviousStep()) {
                followsMove |= isMove(earlier);
                if (StepEffects.containsStep(earlier, ComparatorHolder.class::isInstance)
                        || (!followsMove && StepEffects.containsStep(earlier, SequenceRewriter::emitsList))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether {@code step} or one of its options emits the results of a move, whose order is undefined. */
    private static boolean isMove(Step<?, ?> step) {
        return step instanceof AdjacencyStep
                || (step instanceof BranchStep<?, ?, ?> branch
                        && branch.getGlobalChildren().stream().anyMatch(SequenceRewriter::endsInMove));
    }

    private static boolean endsInMove(Traversal.Admin<?, ?> option) {
        for (Step<?, ?> step = option.getEndStep(); !(step instanceof EmptyStep); step = step.getPreviousStep()) {
            if (isMove(step)) {
                return true;
            }
            if (step instanceof ReducingBarrierStep || emitsList(step)) {
                return false;
            }
        }
        return false;
    }

    private static boolean emitsList(Step<?, ?> step) {
        return step instanceof InjectStep
                || step instanceof UnfoldStep
                || step instanceof BranchStep
                || (step instanceof GraphStep<?, ?> lookup && lookup.getIds().length > 1);
    }
}
