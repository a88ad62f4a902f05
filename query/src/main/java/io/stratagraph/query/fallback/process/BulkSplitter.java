package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.structure.WorkBudget;
import java.util.function.LongSupplier;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.jspecify.annotations.Nullable;

/**
 * Splits a traverser of bulk n into traversers of bulk 1.
 *
 * <p>A splitter with an {@code eventCounter} stops once a copy has left that count unchanged: it has caused no effect, and no range has
 * skipped it. The remaining copies would see the same state, so they continue as one traverser. A loop thus works per path only
 * for the paths that reach an effect or are skipped.
 */
final class BulkSplitter {
    private final WorkBudget budget;
    private final @Nullable LongSupplier eventCounter;

    private long outputCount;

    /** The traverser of which the last output was a copy, and the count of events at that time. */
    private Traverser.@Nullable Admin<?> lastSource;

    private long lastEventCount;

    /** Identifies the traverser that was split last. */
    private Object origin = new Object();

    /** Whether only the remaining copies of the current traverser may be taken. */
    private boolean isInputPaused;

    BulkSplitter(WorkBudget budget, @Nullable LongSupplier eventCounter) {
        this.budget = budget;
        this.eventCounter = eventCounter;
    }

    long getOutputCount() {
        return outputCount;
    }

    Object getOrigin() {
        return origin;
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
        long eventCount = eventCounter == null ? 0 : eventCounter.getAsLong();
        if (source.bulk() == 1 || (eventCounter != null && source == lastSource && eventCount == lastEventCount)) {
            lastSource = null;
            return source;
        }
        budget.charge(1);
        origin = source == lastSource ? origin : new Object();
        lastSource = source;
        lastEventCount = eventCount;
        Traverser.Admin<S> copy = source.split();
        copy.setBulk(1);
        source.setBulk(source.bulk() - 1);
        return copy;
    }
}
