package io.stratagraph.query.fallback.process;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.jspecify.annotations.Nullable;

/**
 * Joins the equal outputs that the previous step has for the copies of one traverser, and keeps their sack. If no output remains apart, later
 * merges need no {@link CopiedSack}.
 */
final class RebulkStep<S> extends AbstractStep<S, S> {
    /** The outputs of one copy have different {@code occurrenceNumber}s, so they stay separate. */
    private record OutputKey(
            Traverser<?> traverser, @Nullable Object sack, int occurrenceNumber) {}

    /** Splits the input of the previous step. */
    private final BulkSplitter splitter;

    private Queue<Traverser.Admin<S>> outputs = new ArrayDeque<>();

    RebulkStep(Traversal.Admin<?, ?> traversal, BulkSplitter splitter) {
        super(traversal);
        this.splitter = splitter;
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        if (outputs.isEmpty()) {
            Traverser.Admin<S> first = starts.next();
            if (!splitter.hasRemainingCopies()) {
                return first;
            }
            splitter.setInputPaused(true);
            try {
                outputs = joinOutputs(first);
            } finally {
                splitter.setInputPaused(false);
            }
        }
        return outputs.remove();
    }

    private Queue<Traverser.Admin<S>> joinOutputs(Traverser.Admin<S> first) {
        Map<OutputKey, Traverser.Admin<S>> joined = new LinkedHashMap<>();
        Map<Traverser<S>, Integer> occurrenceCounts = new HashMap<>();
        long firstCopyNumber = splitter.getOutputCount();
        long copyNumber = firstCopyNumber;
        boolean hasSeveralCopies = false;
        for (Traverser.Admin<S> output = first; output != null; output = starts.hasNext() ? starts.next() : null) {
            if (copyNumber != splitter.getOutputCount()) {
                copyNumber = splitter.getOutputCount();
                occurrenceCounts.clear();
            }
            OutputKey key = new OutputKey(
                    output, CopiedSack.getValue(output.sack()), occurrenceCounts.merge(output, 1, Integer::sum));
            Traverser.Admin<S> earlier = joined.putIfAbsent(key, output);
            if (earlier != null) {
                earlier.setBulk(earlier.bulk() + output.bulk());
            }
            hasSeveralCopies |= earlier == null && copyNumber != firstCopyNumber;
        }
        if (!hasSeveralCopies) {
            joined.values().forEach(output -> output.sack(CopiedSack.removeMark(output.sack(), splitter.getOrigin())));
        }
        return new ArrayDeque<>(joined.values());
    }

    @Override
    public void reset() {
        super.reset();
        outputs = new ArrayDeque<>();
    }
}
