package io.stratagraph.front.fallback.process;

import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Passes its input through a {@link BulkSplitter}. */
final class UnbulkStep<S> extends AbstractStep<S, S> {
    private final BulkSplitter splitter;

    /** Its bulk is the number of copies that remain. */
    private Traverser.@Nullable Admin<S> remainder;

    UnbulkStep(Traversal.Admin<?, ?> traversal, BulkSplitter splitter) {
        super(traversal);
        this.splitter = splitter;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A copy equals its source.
    protected Traverser.Admin<S> processNextStart() {
        if (remainder == null && splitter.isInputPaused()) {
            throw FastNoSuchElementException.instance();
        }
        Traverser.Admin<S> source = remainder == null ? starts.next() : remainder;
        Traverser.Admin<S> output = splitter.takeTraverser(source);
        remainder = output == source ? null : source;
        return output;
    }

    @Override
    public void reset() {
        super.reset();
        remainder = null;
    }
}
