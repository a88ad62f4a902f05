package io.stratagraph.query.fallback.semantics;

import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.LocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.OptionalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.EmptyTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;

/**
 * {@code local()} or {@code optional()} with a barrier in its child. TinkerPop's steps also poll the child before it has an input,
 * and a reduction then emits its seed.
 */
final class PerInputStep extends AbstractStep<Object, Object> implements TraversalParent {
    private final Traversal.Admin<Object, Object> child;
    private final boolean isOptional;

    /** Its bulk is the number of times that the child has yet to run for it. */
    private Traverser.Admin<Object> input = EmptyTraverser.instance();

    private boolean isChildRunning;

    private PerInputStep(Step<?, ?> original) {
        super(original.getTraversal());
        this.child =
                integrateChild(((TraversalParent) original).getLocalChildren().getFirst());
        this.isOptional = original instanceof OptionalStep;
    }

    /** An {@code optional()} whose barriers only merge keeps its bulk, since copies would each add the whole sack to a later merge. */
    static void rewriteStep(Step<?, ?> step) {
        if ((step instanceof LocalStep || step instanceof OptionalStep)
                && TraversalHelper.anyStepRecursively(
                        nested -> step instanceof OptionalStep
                                ? Steps.isComputingBarrier(nested)
                                : nested instanceof Barrier,
                        ((TraversalParent) step).getLocalChildren().getFirst())) {
            Steps.replaceStep(step, new PerInputStep(step));
        }
    }

    @Override
    protected Traverser.Admin<Object> processNextStart() {
        while (!(isChildRunning && child.hasNext())) {
            isChildRunning = false;
            if (input.bulk() == 0) {
                input = starts.next();
            }
            Traverser.Admin<Object> start = input.split();
            start.setBulk(1);
            input.setBulk(input.bulk() - 1);
            child.reset();
            child.addStart(isOptional ? start.split() : start);
            isChildRunning = child.hasNext();
            if (isOptional && !isChildRunning) {
                return start;
            }
        }
        return child.nextTraverser();
    }

    @Override
    @SuppressWarnings("unchecked")
    public List<Traversal.Admin<Object, Object>> getLocalChildren() {
        return List.of(child);
    }

    @Override
    public Set<TraverserRequirement> getRequirements() {
        return getSelfAndChildRequirements(TraverserRequirement.BULK);
    }

    @Override
    public void reset() {
        super.reset();
        child.reset();
        input = EmptyTraverser.instance();
        isChildRunning = false;
    }

    @Override
    public String toString() {
        return StringFactory.stepString(this, isOptional ? "optional" : "local", child);
    }
}
