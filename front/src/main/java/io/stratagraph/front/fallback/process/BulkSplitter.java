package io.stratagraph.front.fallback.process;

import io.stratagraph.front.fallback.structure.WorkBudget;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.jspecify.annotations.Nullable;

/**
 * Splits a traverser of bulk n into traversers of bulk 1.
 *
 * <p>A splitter with a {@code target} stops once a copy has sent no traverser to that later splitter. No step between the two has
 * an effect, so the remaining copies would see the same graph, and they continue as one traverser. A loop thus works per path only
 * for the paths that reach the target.
 */
final class BulkSplitter {
    private final WorkBudget budget;
    private final @Nullable BulkSplitter target;

    private long outputCount;

    /** The traverser of which the last output was a copy, and the {@code outputCount} of {@code target} at that time. */
    private Traverser.@Nullable Admin<?> lastSource;

    private long lastTargetCount;

    /** Whether only the remaining copies of the current traverser may be taken. */
    private boolean isInputPaused;

    BulkSplitter(WorkBudget budget, @Nullable BulkSplitter target) {
        this.budget = budget;
        this.target = target;
    }

    long getOutputCount() {
        return outputCount;
    }

    boolean hasRemainingCopies() {
        return lastSource != null;
    }

    boolean isInputPaused() {
        return isInputPaused;
    }

    void setInputPaused(boolean isPaused) {
        isInputPaused = isPaused;
    }

    /** Returns a copy of {@code source} with one unit of its bulk, or {@code source} itself with all that remains. */
    @SuppressWarnings("ReferenceEquality") // An equal traverser may have arrived after a write.
    <S> Traverser.Admin<S> takeTraverser(Traverser.Admin<S> source) {
        outputCount++;
        if (source.bulk() == 1 || (target != null && source == lastSource && target.outputCount == lastTargetCount)) {
            lastSource = null;
            return source;
        }
        budget.charge(1);
        lastSource = source;
        lastTargetCount = target == null ? 0 : target.outputCount;
        Traverser.Admin<S> copy = source.split();
        copy.setBulk(1);
        source.setBulk(source.bulk() - 1);
        return copy;
    }
}
