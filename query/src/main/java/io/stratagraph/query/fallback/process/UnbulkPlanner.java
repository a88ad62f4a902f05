package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import io.stratagraph.query.fallback.structure.WorkBudget;
import io.stratagraph.query.language.OrderedAddStep;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.Grouping;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.BranchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.LocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.OptionalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.CoinStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DropStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.SampleGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TailGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddEdgeStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddVertexStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CoalesceStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FlatMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MatchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.TraversalFlatMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.StartStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ComputerAwareStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.TraverserSet;
import org.jspecify.annotations.Nullable;

/**
 * Inserts {@link UnbulkStep}s. Bulk must not change a result, but TinkerPop runs a mutation, and several other steps, once per
 * traverser whatever its bulk.
 */
final class UnbulkPlanner {
    /** A step that must see each traverser separately. It gets its {@link UnbulkStep} once a source of bulk is found before it. */
    private final class Target {
        final Step<?, ?> step;

        /** Whether a write may run for one input of {@code step} before the next is computed. */
        final boolean precedesWrite;

        /** Of the ranges on the way to {@code step}. */
        final List<SkipCounter> skipCounters = new ArrayList<>();

        private final @Nullable Target outer;
        private @Nullable BulkSplitter splitter;

        Target(Step<?, ?> step, boolean precedesWrite) {
            this.step = step;
            this.precedesWrite = precedesWrite;
            this.outer = null;
        }

        /** Creates the target for a local child, whose ranges start anew for each input and so do not concern {@code outer}. */
        Target(Target outer) {
            this.step = outer.step;
            this.precedesWrite = outer.precedesWrite;
            this.outer = outer;
        }

        /** Returns a splitter that stops once a copy has neither reached {@code step} nor been skipped by a range. */
        BulkSplitter createEarlierSplitter() {
            requireSplitter();
            return new BulkSplitter(budget, this::countEvents);
        }

        private long countEvents() {
            long count = outer == null ? requireSplitter().getOutputCount() : outer.countEvents();
            for (SkipCounter counter : skipCounters) {
                count += counter.getSkippedCount();
            }
            return count;
        }

        BulkSplitter requireSplitter() {
            if (outer != null) {
                return outer.requireSplitter();
            }
            if (splitter == null) {
                splitter = new BulkSplitter(budget, null);
                insertStep(step.getTraversal(), Steps.findIndex(step), splitter);
            }
            return splitter;
        }
    }

    private final WorkBudget budget;

    private UnbulkPlanner(WorkBudget budget) {
        this.budget = budget;
    }

    /**
     * Inserts a step before each step that ignores bulk, and wherever that bulk arises. The steps in between thus see the writes
     * that were made for the earlier traversers. Child traversals are included.
     *
     * @param marksSacks whether {@link SackRewriter} has rewritten {@code root}
     */
    static void insertInto(Traversal.Admin<?, ?> root, WorkBudget budget, boolean marksSacks) {
        UnbulkPlanner planner = new UnbulkPlanner(budget);
        if (root.getSideEffects().getSackMerger() == null) {
            planner.planTraversal(root, null);
        } else {
            Steps.forEachStep(root, step -> planner.splitForOneStep(step, marksSacks));
        }
    }

    /** Copies that merge again would combine their sack with itself, so they are marked, and joined after the step that needs them. */
    private void splitForOneStep(Step<?, ?> step, boolean marksSacks) {
        Traversal.Admin<?, ?> traversal = step.getTraversal();
        int index = Steps.findIndex(step);
        if (step instanceof LocalStep) {
            // local() itself splits a bulk, and TinkerPop counts the sack of each of those copies.
            if (marksSacks) {
                traversal.addStep(index, new UnmarkSackStep<>(traversal));
            }
            return;
        }
        boolean hasGlobalChildren = step instanceof TraversalParent parent
                && !parent.getGlobalChildren().isEmpty();
        boolean needsCopies = hasGlobalChildren
                ? StepEffects.containsStep(((TraversalParent) step).getLocalChildren(), UnbulkPlanner::differsPerRun)
                : ignoresBulk(step) || StepEffects.containsStep(step, UnbulkPlanner::writesPerTraverser);
        if (!needsCopies || (index == 0 && traversal.isRoot())) {
            return;
        }
        BulkSplitter splitter = new BulkSplitter(budget, null);
        boolean joinsCopies =
                !hasGlobalChildren && !(step instanceof Barrier) && !addsElement(step) && !passesBulkToLocal(step);
        if (joinsCopies) {
            traversal.addStep(index + 1, new RebulkStep<>(traversal, splitter));
        }
        traversal.addStep(index, new UnbulkStep<>(traversal, splitter, marksSacks));
    }

    /** {@code optional()} passes a bulk to its child and emits the child's traversers, so the copies of a {@code local()} in it stay apart. */
    private static boolean passesBulkToLocal(Step<?, ?> step) {
        return step instanceof OptionalStep && StepEffects.containsStep(step, LocalStep.class::isInstance);
    }

    /** Such a step has another output for each copy. */
    private static boolean addsElement(Step<?, ?> step) {
        return step instanceof AddVertexStepContract
                || step instanceof AddEdgeStepContract
                || step instanceof OrderedAddStep;
    }

    private void planTraversal(Traversal.Admin<?, ?> traversal, @Nullable Target outerTarget) {
        insertAfterSorts(traversal);
        Target target = outerTarget;
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (step instanceof ReducingBarrierStep || step instanceof DedupGlobalStep) {
                target = null;
            } else if (target != null && mayCreateBulk(step)) {
                splitBulk(traversal, index + 1, target);
            }
            target = StepEffects.isFullBarrier(step) ? null : target;
            boolean precedesWrite = target != null && target.precedesWrite;
            planChildren(step, precedesWrite ? target : null);
            boolean writes = StepEffects.containsStep(step, UnbulkPlanner::writesPerTraverser);
            if (writes || ignoresBulk(step) || (target != null && dependsOnEarlierInputs(step, !precedesWrite))) {
                target = new Target(step, precedesWrite || writes);
            } else if (target != null && skipsInputs(step)) {
                target.skipCounters.add(SkipCounter.insertAround(step));
            }
        }
        TraversalParent parent = traversal.getParent();
        if (target != null && (parent instanceof RepeatStep || parent instanceof BranchStep)) {
            splitBulk(traversal, 0, target);
        }
    }

    private void planChildren(Step<?, ?> step, @Nullable Target target) {
        if (step instanceof TraversalParent parent) {
            parent.getGlobalChildren().forEach(child -> planTraversal(child, target));
            parent.getLocalChildren()
                    .forEach(child -> planTraversal(
                            child, target != null && streamsLocalChildren(step) ? new Target(target) : null));
        }
        if (target != null && step instanceof RepeatStep<?> loop && (loop.untilFirst || loop.emitFirst)) {
            Steps.replaceInputBuffer(loop, new SplittingBuffer<>(target.createEarlierSplitter()));
        }
    }

    /** Splits the traversers that enter the step at {@code index}. */
    @SuppressWarnings("ReferenceEquality") // Steps with the same arguments are equal.
    private void splitBulk(Traversal.Admin<?, ?> traversal, int index, Target target) {
        boolean isAtTarget =
                index < traversal.getSteps().size() && traversal.getSteps().get(index) == target.step;
        target.requireSplitter();
        if (!isAtTarget) {
            insertStep(traversal, index, target.createEarlierSplitter());
        }
    }

    private static void insertStep(Traversal.Admin<?, ?> traversal, int index, BulkSplitter splitter) {
        traversal.addStep(index, new UnbulkStep<>(traversal, splitter, false));
    }

    /** Returns whether {@code step} may pass a traverser after it has dropped an equal one. */
    private static boolean dependsOnEarlierInputs(Step<?, ?> step, boolean includesRanges) {
        return step instanceof TraversalParent parent
                ? StepEffects.containsStep(parent.getLocalChildren(), UnbulkPlanner::differsPerRun)
                        || parent.getGlobalChildren().stream()
                                .flatMap(child -> child.getSteps().stream())
                                .anyMatch(nested -> dependsOnEarlierInputs(nested, includesRanges))
                : includesRanges && skipsInputs(step);
    }

    private static boolean skipsInputs(Step<?, ?> step) {
        return step instanceof RangeGlobalStepContract<?> range && range.getLowRange() > 0;
    }

    private static boolean streamsLocalChildren(Step<?, ?> step) {
        return step instanceof LocalStep
                || step instanceof OptionalStep
                || step instanceof TraversalFlatMapStep
                || step instanceof CoalesceStep;
    }

    private static boolean writesPerTraverser(Step<?, ?> step) {
        return StepEffects.isMutation(step) && !(step instanceof DropStep);
    }

    /** A sort merges equal traversers. A later step with the results a and b would then emit a, a, b, b for a, b, a, b. */
    private void insertAfterSorts(Traversal.Admin<?, ?> traversal) {
        boolean isOrderUsed = true;
        boolean reordersCopies = false;
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            Step<?, ?> step = traversal.getSteps().get(index);
            switch (step) {
                case OrderGlobalStep<?, ?> _ -> {
                    if (reordersCopies) {
                        insertStep(traversal, index + 1, new BulkSplitter(budget, null));
                    }
                    reordersCopies = false;
                }
                case FoldStep<?, ?> _, RangeGlobalStepContract<?> _, TailGlobalStepContract<?> _ -> isOrderUsed = true;
                case ReducingBarrierStep<?, ?> _, DedupGlobalStep<?> _ -> {
                    isOrderUsed = false;
                    reordersCopies = false;
                }
                case BranchStep<?, ?, ?> _, OptionalStep<?> _, GraphStep<?, ?> _ -> reordersCopies |= isOrderUsed;
                // Adjacent elements have no defined order.
                case FlatMapStep<?, ?> _ when !(step instanceof VertexStep) -> reordersCopies |= isOrderUsed;
                default -> {}
            }
        }
    }

    private static boolean mayCreateBulk(Step<?, ?> step) {
        return (step instanceof Barrier && !(step instanceof RangeGlobalStepContract))
                || step instanceof StartStep
                || step instanceof ComputerAwareStep
                || step instanceof MatchStep.MatchStartStep
                || step instanceof LocalStep
                || step instanceof OptionalStep;
    }

    private static boolean ignoresBulk(Step<?, ?> step) {
        if (StepEffects.isMutation(step)) {
            return writesPerTraverser(step);
        }
        return switch (step) {
            case CoinStep<?> _ -> true;
            case FoldStep<?, ?> fold -> !fold.isListFold();
            case LocalStep<?, ?> _ -> false;
            // optional() passes the bulk to its child, in which a barrier would see several traversers.
            case OptionalStep<?> optional ->
                StepEffects.containsStep(
                        optional.getLocalChildren(),
                        nested -> differsPerRun(nested) || Steps.isComputingBarrier(nested));
            // A group passes the bulk to its value, and runs that up to its first barrier once per traverser.
            case Grouping<?, ?, ?> group
            when group.getValueTraversal().getSteps().stream().anyMatch(UnbulkPlanner::differsForBulk) -> true;
            case TraversalParent parent ->
                StepEffects.containsStep(parent.getLocalChildren(), UnbulkPlanner::differsPerRun)
                        || parent.getGlobalChildren().stream()
                                .flatMap(child -> child.getSteps().stream())
                                .anyMatch(UnbulkPlanner::ignoresBulk);
            default -> false;
        };
    }

    /** Returns whether one run of {@code step} on a bulk may differ from one run for each of its traversers. */
    private static boolean differsForBulk(Step<?, ?> step) {
        return ignoresBulk(step)
                || (step instanceof TraversalParent parent
                        && StepEffects.containsStep(parent.getGlobalChildren(), Steps::isComputingBarrier));
    }

    private static boolean differsPerRun(Step<?, ?> step) {
        return StepEffects.isEffect(step) || step instanceof CoinStep || step instanceof SampleGlobalStep;
    }

    /** The input of a loop that tests before its body. The traversers of each iteration return to it, and merge there. */
    @SuppressWarnings("serial")
    private static final class SplittingBuffer<S> extends TraverserSet<S> {
        private final BulkSplitter splitter;

        SplittingBuffer(BulkSplitter splitter) {
            this.splitter = splitter;
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // A copy equals its source.
        public Traverser.Admin<S> remove() {
            if (isEmpty()) {
                return super.remove();
            }
            Traverser.Admin<S> source = element();
            Traverser.Admin<S> output = splitter.takeTraverser(source);
            return output == source ? super.remove() : output;
        }
    }
}
