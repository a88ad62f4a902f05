package io.stratagraph.query.fallback.structure;

import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.compiler.ShortestPathCall;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;
import org.jspecify.annotations.Nullable;

/** A breadth-first search for {@code call('shortestPath')} among the vertices and edges that {@link GraphFilters} pass. */
final class FilteredPathSearch {
    private final GraphTraversalSource source;
    private final ShortestPathCall call;
    private final ElementFilter target;
    private final Direction direction;
    private final String[] labels;

    /** For each visited vertex but the first, the path of its predecessor, the edge and itself. */
    private final Map<Vertex, Path> lastHops = new HashMap<>();

    FilteredPathSearch(GraphTraversalSource source, ShortestPathCall call) {
        this.source = source;
        this.call = call;
        this.target = call.parseTarget();
        this.direction = call.parseDirections().size() > 1
                ? Direction.BOTH
                : Direction.valueOf(call.parseDirections().getFirst().name());
        this.labels = call.parseLabels().toArray(String[]::new);
    }

    Optional<Path> findPath() {
        Vertex first = source.V(call.parseVertexId("from").toValue()).tryNext().orElse(null);
        if (target.ids() != null && !source.V(target.ids().toArray()).hasNext()) {
            return Optional.empty();
        }
        Vertex last = first == null || isTarget(first) ? first : searchTarget(first);
        if (last == null) {
            return Optional.empty();
        }
        List<Element> elements = new ArrayList<>(List.of(last));
        for (Path hop = lastHops.get(last); hop != null; hop = lastHops.get(hop.<Vertex>get(0))) {
            if (call.parseFlag("includeEdges")) {
                elements.add(hop.get(1));
            }
            elements.add(hop.get(0));
        }
        return Optional.of(Values.createPath(elements.reversed()));
    }

    /** Fills {@link #lastHops} until it holds a target, and returns that. */
    private @Nullable Vertex searchTarget(Vertex first) {
        List<Vertex> frontier = List.of(first);
        for (long depth = 0; depth < call.parseLimit("maxDepth") && !frontier.isEmpty(); depth++) {
            Iterator<Path> hops =
                    source.V(frontier.toArray()).toE(direction, labels).otherV().path();
            frontier = new ArrayList<>();
            while (hops.hasNext()) {
                Path hop = hops.next();
                Vertex neighbor = hop.get(2);
                if (neighbor.equals(first) || lastHops.putIfAbsent(neighbor, hop) != null) {
                    continue;
                }
                if (isTarget(neighbor)) {
                    return neighbor;
                }
                if (isWithinMaxDegree(neighbor)) {
                    frontier.add(neighbor);
                }
            }
        }
        return null;
    }

    private boolean isTarget(Vertex vertex) {
        return target.testId(vertex)
                && (target.labels().isEmpty() || target.labels().contains(vertex.label()))
                && target.filters().stream()
                        .allMatch(filter -> IteratorUtils.anyMatch(vertex.values(filter.key()), filter::testValue));
    }

    private boolean isWithinMaxDegree(Vertex vertex) {
        long maxDegree = call.parseLimit("maxDegree");
        return maxDegree == PlanNode.UNBOUNDED
                || source.V(vertex).bothE(labels).limit(maxDegree + 1).count().next() <= maxDegree;
    }
}
