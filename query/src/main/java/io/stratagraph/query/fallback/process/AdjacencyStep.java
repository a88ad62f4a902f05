package io.stratagraph.query.fallback.process;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.fallback.structure.AdjacencyRequest;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.plan.PlanPrinter;
import io.stratagraph.query.plan.value.Bulks;
import java.util.Iterator;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/**
 * {@code out()}, {@code inE()} and their relatives, with the queries that {@link AdjacencyPlanner} derived.
 *
 * <p>When only the count of its output is used, it emits each input once, with its bulk multiplied by its degree.
 */
final class AdjacencyStep<E extends Element> extends VertexStep<E> {
    private final TransactionGraph graph;
    private final AdjacencyRequest request;
    private final boolean counts;

    AdjacencyStep(VertexStep<E> original, TransactionGraph graph, AdjacencyRequest request) {
        super(original.getTraversal(), original.getReturnClass(), original.getDirection(), original.getEdgeLabels());
        this.graph = graph;
        this.request = request;
        this.counts =
                !request.queries().isEmpty() && request.queries().getFirst().output() == AdjacencyQuery.Output.COUNT;
    }

    @Override
    protected Iterator<E> flatMap(Traverser.Admin<Vertex> traverser) {
        return graph.readAdjacent(traverser.get(), request);
    }

    @Override
    @SuppressWarnings("unchecked")
    protected Traverser.Admin<E> processNextStart() {
        if (!counts) {
            graph.getBudget().charge(1);
            return super.processNextStart();
        }
        Traverser.Admin<Vertex> counted = starts.next().split();
        counted.setBulk(Bulks.multiplyBulks(counted.bulk(), graph.countAdjacent(counted.get(), request)));
        return (Traverser.Admin<E>) counted;
    }

    @Override
    public String toString() {
        if (request.queries().isEmpty()) {
            return super.toString();
        }
        AdjacencyQuery query = request.queries().getFirst();
        return StringFactory.stepString(this, getDirection(), PlanPrinter.describeQuery(query));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AdjacencyStep<?> step && super.equals(step) && request.equals(step.request);
    }

    @Override
    public int hashCode() {
        return Objects.hash(super.hashCode(), request);
    }
}
