package io.stratagraph.query.fallback.process;

import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Passes its input through a {@link BulkSplitter}. */
final class UnbulkStep<S> extends AbstractStep<S, S> {
    private final BulkSplitter splitter;

    /** Whether each copy gets a {@link CopiedSack}. */
    private final boolean marksSacks;

    /** Its bulk is the number of copies that remain. */
    private Traverser.@Nullable Admin<S> remainder;

    UnbulkStep(Traversal.Admin<?, ?> traversal, BulkSplitter splitter, boolean marksSacks) {
        super(traversal);
        this.splitter = splitter;
        this.marksSacks = marksSacks;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A copy equals its source.
    protected Traverser.Admin<S> processNextStart() {
        if (remainder == null && splitter.isInputPaused()) {
            throw FastNoSuchElementException.instance();
        }
        Traverser.Admin<S> source = remainder == null ? starts.next() : remainder;
        Traverser.Admin<S> output = splitter.takeTraverser(source);
        if (marksSacks && (remainder != null || output != source)) {
            output.sack(CopiedSack.markCopy(output.sack(), splitter.getOrigin(), splitter.getOutputCount()));
        }
        remainder = output == source ? null : source;
        return output;
    }

    @Override
    public void reset() {
        super.reset();
        remainder = null;
    }
}
