package io.stratagraph.query.fallback.process;

import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.BranchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.UnionStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GroupCountStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MaxGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MinGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;

/** Decides whether a result can change if a traverser moves forward to its first duplicate, as it does when they merge. */
enum OrderDependence {
    /** A step uses the positions of duplicates. */
    DEPENDENT,
    /** A step discards those positions before any uses them. */
    INDEPENDENT,
    /** The steps pass those positions on. */
    UNDECIDED;

    /** Returns whether merging the input of {@code first} can change the result of its query. */
    static boolean affectsResult(Step<?, ?> first) {
        return affectsResult(first, first.getTraversal());
    }

    private static boolean affectsResult(Step<?, ?> first, Traversal.Admin<?, ?> traversal) {
        OrderDependence dependence = classifySteps(first);
        if (dependence != UNDECIDED) {
            return dependence == DEPENDENT;
        }
        TraversalParent parent = traversal.getParent();
        boolean passesOutput = (parent instanceof BranchStep || parent instanceof RepeatStep)
                && parent.getGlobalChildren().stream().anyMatch(child -> isSameTraversal(child, traversal));
        Step<?, ?> owner = parent.asStep();
        return !passesOutput
                || affectsResult(owner instanceof RepeatStep ? owner : owner.getNextStep(), owner.getTraversal());
    }

    @SuppressWarnings("ReferenceEquality") // Traversals with the same steps are equal.
    private static boolean isSameTraversal(Traversal.Admin<?, ?> left, Traversal.Admin<?, ?> right) {
        return left == right;
    }

    /** Classifies the steps from {@code first} to the end of their traversal. */
    private static OrderDependence classifySteps(Step<?, ?> first) {
        for (Step<?, ?> step = first; !(step instanceof EmptyStep); step = step.getNextStep()) {
            OrderDependence dependence = classifyStep(step);
            if (dependence != UNDECIDED) {
                return dependence;
            }
        }
        return UNDECIDED;
    }

    private static OrderDependence classifyStep(Step<?, ?> step) {
        if (StepEffects.hasEffects(step)) {
            return DEPENDENT;
        }
        return switch (step) {
            case CountGlobalStep<?> _,
                    GroupCountStep<?, ?> _,
                    MinGlobalStep<?> _,
                    MaxGlobalStep<?> _,
                    DedupGlobalStep<?> _ -> INDEPENDENT;
            case NoOpBarrierStep<?> _, OrderGlobalStep<?, ?> _ -> UNDECIDED;
            case Barrier<?> _ -> DEPENDENT;
            case TraversalParent parent -> classifyChildren(parent);
            default -> UNDECIDED;
        };
    }

    /** Every output of a union comes from a child. Other steps can emit their input. */
    private static OrderDependence classifyChildren(TraversalParent parent) {
        OrderDependence result = parent instanceof UnionStep ? INDEPENDENT : UNDECIDED;
        for (Traversal.Admin<?, ?> child : parent.getGlobalChildren()) {
            OrderDependence dependence = classifySteps(child.getStartStep());
            if (dependence == DEPENDENT) {
                return DEPENDENT;
            }
            result = dependence == UNDECIDED ? UNDECIDED : result;
        }
        return result;
    }
}
