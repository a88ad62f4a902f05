package io.stratagraph.front.fallback.process;

import io.stratagraph.front.fallback.structure.WorkBudget;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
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
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CoalesceStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FlatMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MatchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.TraversalFlatMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.StartStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ComputerAwareStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.EmptyTraverser;

/**
 * Emits a traverser of bulk n as n traversers. Bulk must not change a result, but TinkerPop runs a mutation, and several
 * other steps, once per traverser whatever its bulk.
 */
final class UnbulkStep<S> extends AbstractStep<S, S> {
    private final WorkBudget budget;

    /** Its bulk is the number of copies that remain. */
    private Traverser.Admin<S> current = EmptyTraverser.instance();

    private UnbulkStep(Traversal.Admin<?, ?> traversal, WorkBudget budget) {
        super(traversal);
        this.budget = budget;
    }

    /**
     * Inserts a step wherever bulk arises upstream of a step that ignores it. The steps in between thus run once per
     * traverser too, and see the writes that were made for the earlier ones. Child traversals are included.
     *
     * @param precedesWrite whether a write may run for one result of {@code traversal} before the next is computed
     */
    static void insertInto(Traversal.Admin<?, ?> traversal, WorkBudget budget, boolean precedesWrite) {
        insertAfterSorts(traversal, budget);
        boolean needsUnitBulk = precedesWrite;
        boolean isBeforeWrite = precedesWrite;
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (step instanceof ReducingBarrierStep || step instanceof DedupGlobalStep) {
                needsUnitBulk = false;
            } else if (needsUnitBulk && mayCreateBulk(step)) {
                traversal.addStep(index + 1, new UnbulkStep<>(traversal, budget));
                needsUnitBulk = !StepEffects.isFullBarrier(step);
            }
            needsUnitBulk = needsUnitBulk || ignoresBulk(step);
            isBeforeWrite &= !StepEffects.isFullBarrier(step) && !(step instanceof DedupGlobalStep);
            if (step instanceof TraversalParent nested) {
                for (Traversal.Admin<?, ?> child : nested.getGlobalChildren()) {
                    insertInto(child, budget, isBeforeWrite);
                }
                for (Traversal.Admin<?, ?> child : nested.getLocalChildren()) {
                    insertInto(child, budget, isBeforeWrite && streamsLocalChildren(step));
                }
            }
            isBeforeWrite |= StepEffects.containsStep(step, UnbulkStep::writesPerTraverser);
        }
        TraversalParent parent = traversal.getParent();
        if (needsUnitBulk && (parent instanceof RepeatStep || parent instanceof BranchStep)) {
            traversal.addStep(0, new UnbulkStep<>(traversal, budget));
        }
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
    private static void insertAfterSorts(Traversal.Admin<?, ?> traversal, WorkBudget budget) {
        boolean isOrderUsed = true;
        boolean reordersCopies = false;
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            Step<?, ?> step = traversal.getSteps().get(index);
            switch (step) {
                case OrderGlobalStep<?, ?> _ -> {
                    if (reordersCopies) {
                        traversal.addStep(index + 1, new UnbulkStep<>(traversal, budget));
                    }
                    reordersCopies = false;
                }
                case FoldStep<?, ?> _, RangeGlobalStepContract<?> _, TailGlobalStepContract<?> _ -> isOrderUsed = true;
                case ReducingBarrierStep<?, ?> _, DedupGlobalStep<?> _ -> {
                    isOrderUsed = false;
                    reordersCopies = false;
                }
                case BranchStep<?, ?, ?> _, OptionalStep<?> _ -> reordersCopies |= isOrderUsed;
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
                        nested -> differsPerRun(nested)
                                || (nested instanceof Barrier && !(nested instanceof NoOpBarrierStep)));
            case TraversalParent parent ->
                StepEffects.containsStep(parent.getLocalChildren(), UnbulkStep::differsPerRun)
                        || parent.getGlobalChildren().stream()
                                .flatMap(child -> child.getSteps().stream())
                                .anyMatch(UnbulkStep::ignoresBulk);
            default -> false;
        };
    }

    private static boolean differsPerRun(Step<?, ?> step) {
        return StepEffects.isEffect(step) || step instanceof CoinStep || step instanceof SampleGlobalStep;
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        if (current.bulk() == 0) {
            Traverser.Admin<S> start = starts.next();
            if (start.bulk() == 1) {
                return start;
            }
            current = start;
        }
        budget.charge(1);
        Traverser.Admin<S> copy = current.split();
        copy.setBulk(1);
        current.setBulk(current.bulk() - 1);
        return copy;
    }

    @Override
    public void reset() {
        super.reset();
        current = EmptyTraverser.instance();
    }
}
