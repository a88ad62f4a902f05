package io.stratagraph.query.language;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.computer.MemoryComputeKey;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TailGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.TraverserSet;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;

/**
 * A global {@code tail(limit)} whose memory grows with its input. TinkerPop's step of this name allocates a queue of {@code limit} slots
 * whenever it is built or cloned, before the request can be charged.
 */
final class TailGlobalStep<S> extends AbstractStep<S, S> implements TailGlobalStepContract<S> {
    private final long limit;
    private Deque<Traverser.Admin<S>> traversers = new ArrayDeque<>();

    /** The sum of the bulks of {@code traversers}; at most {@code max(0, limit)}. */
    private long totalBulk;

    TailGlobalStep(Traversal.Admin<?, ?> traversal, long limit) {
        super(traversal);
        this.limit = limit;
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        // In a loop, the traversers that were passed on come back as starts. They belong to the next iteration.
        if (traversers.isEmpty()) {
            starts.forEachRemaining(this::addTraverser);
        }
        if (traversers.isEmpty()) {
            throw FastNoSuchElementException.instance();
        }
        totalBulk -= traversers.getFirst().bulk();
        return traversers.removeFirst();
    }

    private void addTraverser(Traverser.Admin<S> traverser) {
        if (limit <= 0) {
            return;
        }
        traverser.setBulk(Math.min(traverser.bulk(), limit));
        while (totalBulk > limit - traverser.bulk()) {
            Traverser.Admin<S> oldest = traversers.getFirst();
            long removedBulk = Math.min(oldest.bulk(), totalBulk - (limit - traverser.bulk()));
            totalBulk -= removedBulk;
            if (removedBulk == oldest.bulk()) {
                traversers.removeFirst();
            } else {
                oldest.setBulk(oldest.bulk() - removedBulk);
            }
        }
        traversers.addLast(traverser);
        totalBulk += traverser.bulk();
    }

    @Override
    public Long getLimit() {
        return limit;
    }

    @Override
    public Set<TraverserRequirement> getRequirements() {
        return Set.of(TraverserRequirement.BULK);
    }

    @Override
    public MemoryComputeKey<TraverserSet<S>> getMemoryComputeKey() {
        return MemoryComputeKey.of(getId(), new RangeGlobalStep.RangeBiOperator<>(limit), false, true);
    }

    @Override
    public void processAllStarts() {}

    @Override
    public void setBypass(boolean bypass) {
        throw new UnsupportedOperationException("Only a graph computer bypasses a step");
    }

    @Override
    public void reset() {
        super.reset();
        traversers.clear();
        totalBulk = 0;
    }

    @Override
    public TailGlobalStep<S> clone() {
        TailGlobalStep<S> clone = (TailGlobalStep<S>) super.clone();
        clone.traversers = new ArrayDeque<>();
        clone.totalBulk = 0;
        return clone;
    }

    /** TinkerPop's {@code equals} compares the classes and the hash codes of steps. */
    @Override
    public int hashCode() {
        return super.hashCode() ^ Long.hashCode(limit);
    }

    @Override
    public String toString() {
        return StringFactory.stepString(this, limit);
    }
}
