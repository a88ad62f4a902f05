package io.stratagraph.query.fallback.process;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.computer.MemoryComputeKey;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.FilteringBarrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.apache.tinkerpop.gremlin.structure.Element;

/**
 * Collects the traversers of one key of {@code group()} in their order, and passes them on once the group is complete.
 *
 * <p>TinkerPop runs a value traversal up to its first barrier for each traverser, and merges the barrier's states. The
 * merges of {@code tail}, {@code range} and {@code dedup} lose the order, so this step becomes the first barrier instead.
 */
final class GroupBufferStep<S> extends AbstractStep<S, S> implements FilteringBarrier<List<Traverser.Admin<S>>> {
    private static final int FIRST_COMPACTION_SIZE = 16;

    /** The traversers of one key. */
    private static final class Buffer<S> extends ArrayList<Traverser.Admin<S>> {
        private int compactionSize = FIRST_COMPACTION_SIZE;

        /** Keeps the first traverser at each element, whenever the size has doubled. */
        void removeRepeatedElements() {
            if (size() >= compactionSize) {
                Set<Object> elements = new HashSet<>();
                removeIf(traverser -> traverser.get() instanceof Element element && !elements.add(element));
                compactionSize = Math.max(FIRST_COMPACTION_SIZE, 2 * size());
            }
        }
    }

    /** Whether the next step is a plain {@code dedup}. */
    private final boolean isDistinct;

    /** The later steps use at most this many traversers. */
    private final int limit;

    private Iterator<Traverser.Admin<S>> completeGroup = Collections.emptyIterator();

    GroupBufferStep(Traversal.Admin<?, ?> traversal, int limit, boolean isDistinct) {
        super(traversal);
        this.limit = limit;
        this.isDistinct = isDistinct;
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        if (!completeGroup.hasNext()) {
            throw FastNoSuchElementException.instance();
        }
        // A named group passes its traversers again after each change.
        return completeGroup.next().split();
    }

    @Override
    public void processAllStarts() {}

    @Override
    public boolean hasNextBarrier() {
        return starts.hasNext();
    }

    @Override
    public List<Traverser.Admin<S>> nextBarrier() {
        List<Traverser.Admin<S>> traversers = getEmptyBarrier();
        while (traversers.size() < limit && starts.hasNext()) {
            traversers.add(starts.next());
        }
        return traversers;
    }

    @Override
    public List<Traverser.Admin<S>> getEmptyBarrier() {
        return new Buffer<>();
    }

    @Override
    public void addBarrier(List<Traverser.Admin<S>> traversers) {
        completeGroup = traversers.iterator();
    }

    @Override
    public MemoryComputeKey<List<Traverser.Admin<S>>> getMemoryComputeKey() {
        return MemoryComputeKey.of(getId(), this::appendTraversers, false, true);
    }

    private List<Traverser.Admin<S>> appendTraversers(
            List<Traverser.Admin<S>> earlier, List<Traverser.Admin<S>> later) {
        if (earlier.size() < limit) {
            earlier.addAll(later);
        }
        if (isDistinct && earlier instanceof Buffer<S> buffer) {
            buffer.removeRepeatedElements();
        }
        return earlier;
    }

    @Override
    public void reset() {
        super.reset();
        completeGroup = Collections.emptyIterator();
    }
}
