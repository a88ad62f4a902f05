package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.structure.PassThroughStep;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;

/** Replaces a {@link CopiedSack} by its value, so that a later merge counts the sack of each copy. */
final class UnmarkSackStep<S> extends AbstractStep<S, S> implements PassThroughStep {
    UnmarkSackStep(Traversal.Admin<?, ?> traversal) {
        super(traversal);
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        Traverser.Admin<S> traverser = starts.next();
        traverser.sack(CopiedSack.getValue(traverser.sack()));
        return traverser;
    }
}
