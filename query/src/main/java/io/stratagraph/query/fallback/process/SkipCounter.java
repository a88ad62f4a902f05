package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import java.util.function.LongConsumer;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;

/** Counts the traversers that a range has dropped, with their bulks. */
final class SkipCounter {
    private long skippedCount;

    private SkipCounter() {}

    static SkipCounter insertAround(Step<?, ?> range) {
        SkipCounter counter = new SkipCounter();
        Traversal.Admin<?, ?> traversal = range.getTraversal();
        int index = Steps.findIndex(range);
        traversal.addStep(index + 1, new BulkListenerStep<>(traversal, bulk -> counter.skippedCount -= bulk));
        traversal.addStep(index, new BulkListenerStep<>(traversal, bulk -> counter.skippedCount += bulk));
        return counter;
    }

    long getSkippedCount() {
        return skippedCount;
    }

    private static final class BulkListenerStep<S> extends AbstractStep<S, S> {
        private final LongConsumer listener;

        BulkListenerStep(Traversal.Admin<?, ?> traversal, LongConsumer listener) {
            super(traversal);
            this.listener = listener;
        }

        @Override
        protected Traverser.Admin<S> processNextStart() {
            Traverser.Admin<S> traverser = starts.next();
            listener.accept(traverser.bulk());
            return traverser;
        }
    }
}
