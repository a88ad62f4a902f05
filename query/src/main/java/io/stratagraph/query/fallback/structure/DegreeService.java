package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.query.AdjacencyQuery;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.service.Service;
import org.apache.tinkerpop.gremlin.structure.util.CloseableIterator;

/** {@code call('tinker.degree.centrality')}: counts a vertex's edges, under the name and parameter of TinkerGraph's service. */
@SuppressWarnings("rawtypes") // TinkerPop's service interfaces take raw maps.
record DegreeService(TransactionGraph graph) implements Service<Object, Long>, Service.ServiceFactory<Object, Long> {
    private static final String DIRECTION = "direction";

    @Override
    public String getName() {
        return "tinker.degree.centrality";
    }

    @Override
    public Set<Type> getSupportedTypes() {
        return Set.of(Type.Streaming);
    }

    @Override
    public Map describeParams() {
        return Map.of(DIRECTION, "The edges to count: Direction.IN (the default), OUT or BOTH");
    }

    @Override
    public Service<Object, Long> createService(boolean isStart, Map parameters) {
        if (isStart) {
            throw StratagraphException.invalidRequest(
                    "service=%s needs a vertex, so it cannot start a traversal".formatted(getName()));
        }
        return this;
    }

    @Override
    public Type getType() {
        return Type.Streaming;
    }

    @Override
    public CloseableIterator<Long> execute(ServiceCallContext context, Traverser.Admin<Object> input, Map parameters) {
        if (!(input.get() instanceof Vertex vertex)) {
            throw StratagraphException.invalidRequest("The input of service=%s must be a vertex".formatted(getName()));
        }
        GraphTraversalSource filtered = GraphFilters.findFilteredSource(context);
        long degree = filtered != null
                ? filtered.V(vertex).toE(getDirection(parameters)).count().next()
                : graph.countAdjacent(
                        vertex,
                        AdjacencyRequest.of(getDirection(parameters), new String[0], AdjacencyQuery.Output.COUNT));
        return CloseableIterator.of(List.of(degree).iterator());
    }

    @Override
    public void close() {}

    private Direction getDirection(Map<?, ?> parameters) {
        if (parameters.isEmpty()) {
            return Direction.IN;
        }
        if (parameters.size() == 1 && parameters.get(DIRECTION) instanceof Direction direction) {
            return direction;
        }
        throw StratagraphException.invalidRequest(
                "service=%s takes only direction=Direction.IN, OUT or BOTH, but got parameters=%s"
                        .formatted(getName(), parameters));
    }
}
