package io.stratagraph.query.fallback.structure;

import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.compiler.ShortestPathCall;
import io.stratagraph.query.plan.value.Values;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.service.Service;
import org.apache.tinkerpop.gremlin.structure.util.CloseableIterator;
import org.jspecify.annotations.Nullable;

/** {@code call('shortestPath', parameters)} in a query that runs on the fallback. An unfiltered search runs on the executor. */
@SuppressWarnings("rawtypes") // TinkerPop's service interfaces take raw maps.
record ShortestPathService(TransactionGraph graph, Service.Type type)
        implements Service<Object, Path>, Service.ServiceFactory<Object, Path> {
    @Override
    public String getName() {
        return ShortestPathCall.NAME;
    }

    @Override
    public Map describeParams() {
        return ShortestPathCall.PARAMETER_DESCRIPTIONS;
    }

    @Override
    public Set<Type> getSupportedTypes() {
        return Set.of(Type.Start, Type.Streaming);
    }

    @Override
    public Type getType() {
        return type;
    }

    @Override
    public Service<Object, Path> createService(boolean isStart, Map parameters) {
        return new ShortestPathService(graph, isStart ? Type.Start : Type.Streaming);
    }

    @Override
    public CloseableIterator<Path> execute(ServiceCallContext context, Traverser.Admin<Object> input, Map parameters) {
        return execute(context, parameters);
    }

    @Override
    public CloseableIterator<Path> execute(ServiceCallContext context, Map parameters) {
        // Planning also checks every parameter.
        QueryPlan plan = ShortestPathCall.planCall(parameters);
        GraphTraversalSource filtered = GraphFilters.findFilteredSource(context);
        if (filtered != null) {
            return CloseableIterator.of(new FilteredPathSearch(filtered, new ShortestPathCall(parameters))
                    .findPath().stream().iterator());
        }
        List<@Nullable Object> paths = graph.getBridge().runPlan(plan);
        return CloseableIterator.of(paths.stream().map(this::attachPath).iterator());
    }

    /** Reads all vertices of {@code path} in one batch, and all its edges in another. */
    private Path attachPath(@Nullable Object path) {
        Collection<?> elements = Values.getItems(path);
        Iterator<Vertex> vertices = graph.getSearch()
                .getVertices(elements.stream().filter(Vertex.class::isInstance).toList());
        List<?> pathEdges = elements.stream().filter(Edge.class::isInstance).toList();
        Iterator<Edge> edges = pathEdges.isEmpty()
                ? Collections.emptyIterator()
                : graph.getSearch().getEdges(pathEdges);
        return Values.createPath(elements.stream()
                .<Element>map(element -> element instanceof Vertex ? vertices.next() : edges.next())
                .toList());
    }

    @Override
    public void close() {}
}
