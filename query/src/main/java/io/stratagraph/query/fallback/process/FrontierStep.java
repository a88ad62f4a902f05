package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.structure.StoredEdge;
import io.stratagraph.query.fallback.structure.StoredVertex;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;

/**
 * Buffers the traversers that passed a filter or a sort, in order, and makes their vertices one prefetch group. The next step
 * then reads ahead for exactly those, and not for the ones that were discarded.
 *
 * <p>Filling stops once it has caused a second read, so that a later {@code limit()} still ends the work early.
 */
final class FrontierStep<S> extends AbstractStep<S, S> {
    private static final int MAX_BUFFERED_TRAVERSERS = 8_192;

    private final TransactionGraph graph;
    /** Fewer vertices than this keep their prefetch groups, because other frontiers will follow this one. */
    private final int minPrefetchGroupSize;

    private Queue<Traverser.Admin<S>> buffer = new ArrayDeque<>();

    FrontierStep(Traversal.Admin<?, ?> traversal, TransactionGraph graph, int minPrefetchGroupSize) {
        super(traversal);
        this.graph = graph;
        this.minPrefetchGroupSize = minPrefetchGroupSize;
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        if (buffer.isEmpty()) {
            fillBuffer();
        }
        if (buffer.isEmpty()) {
            throw FastNoSuchElementException.instance();
        }
        return buffer.remove();
    }

    private void fillBuffer() {
        List<StoredVertex> vertices = new ArrayList<>();
        int maxReadCount = Integer.MAX_VALUE;
        while (buffer.size() < MAX_BUFFERED_TRAVERSERS
                && graph.getBridge().getReadCount() <= maxReadCount
                && starts.hasNext()) {
            Traverser.Admin<S> traverser = starts.next();
            buffer.add(traverser);
            maxReadCount = Math.min(maxReadCount, graph.getBridge().getReadCount());
            if (traverser.get() instanceof StoredVertex vertex) {
                vertices.add(vertex);
            } else if (traverser.get() instanceof StoredEdge edge) {
                vertices.add(edge.outVertex());
                vertices.add(edge.inVertex());
            }
        }
        if (vertices.size() >= minPrefetchGroupSize) {
            graph.formPrefetchGroup(vertices);
        }
    }

    @Override
    public void reset() {
        super.reset();
        buffer = new ArrayDeque<>();
    }
}
