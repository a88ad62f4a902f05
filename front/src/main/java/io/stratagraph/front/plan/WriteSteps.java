package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;
import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.front.transaction.ElementIds;
import io.stratagraph.front.transaction.Page;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/**
 * The mutating steps. Each takes exactly one row, so the order of writes and reads is the one that TinkerPop's lazy
 * evaluation gives.
 */
final class WriteSteps {
    /** The most elements that a merge step matches here. */
    private static final int MAX_MATCH_COUNT = 256;

    private WriteSteps() {}

    static Transform createAddVertex(ElementTemplate vertex) {
        return (context, rows) ->
                CompletableFuture.completedFuture(List.of(rows.getFirst().moveTo(addVertex(context, vertex))));
    }

    /** {@code property(key, value)} with single cardinality on a vertex; {@code value} yields the value. */
    static Transform createSetProperty(String key, Pipeline value) {
        return (context, rows) -> value.evaluateFirst(context, rows).thenApply(values -> {
            setProperty(context, rows, key, Results.requireScalar(values[0]));
            return rows;
        });
    }

    static Transform createSetProperty(String key, Object value) {
        return (context, rows) -> {
            setProperty(context, rows, key, value);
            return CompletableFuture.completedFuture(rows);
        };
    }

    /** {@code addE}; {@code endpoints} yield the source and the target. */
    static Transform createAddEdge(ElementTemplate edge, List<Pipeline> endpoints) {
        return (context, rows) -> ChildSteps.evaluateColumns(context, endpoints, rows)
                .thenApply(vertices -> List.of(rows.getFirst().moveTo(addEdge(context, edge, vertices))));
    }

    static Transform createMergeVertex(ElementTemplate search, ElementTemplate onCreate, ElementTemplate onMatch) {
        VertexQuery query = new VertexQuery(search.getLabels(), search.createFilters(), true, List.of());
        return (context, rows) -> findVertices(context, search, query).thenApply(matches -> {
            Row input = rows.getFirst();
            if (matches.isEmpty()) {
                return List.of(input.moveTo(addVertex(context, onCreate)));
            }
            List<Row> output = new ArrayList<>(matches.size());
            for (VertexRecord match : matches) {
                onMatch.properties.forEach((key, value) ->
                        context.transaction.setProperty(match.id(), key, List.of(PropertyValue.of(value))));
                output.add(input.moveTo(new VertexValue(match.id())));
            }
            return output;
        });
    }

    /** {@code mergeE} between two known vertices; it reads only the edges of that pair. */
    static Transform createMergeEdge(
            ElementTemplate search, ElementTemplate onCreate, ElementTemplate onMatch, List<Pipeline> endpoints) {
        return (context, rows) -> ChildSteps.evaluateColumns(context, endpoints, rows)
                .thenCompose(vertices -> findEdges(context, search, vertices).thenApply(matches -> {
                    Row input = rows.getFirst();
                    if (matches.isEmpty()) {
                        return List.of(input.moveTo(addEdge(context, onCreate, vertices)));
                    }
                    return matches.stream()
                            .map(match -> input.moveTo(updateEdge(context, match, onMatch.properties)))
                            .toList();
                }));
    }

    private static CompletableFuture<List<VertexRecord>> findVertices(
            QueryContext context, ElementTemplate search, VertexQuery query) {
        if (search.id == null) {
            return context.reader.findVertices(query, 1).thenCompose(WriteSteps::collectMatches);
        }
        return context.reader.readVertices(List.of(search.id), query).thenApply(records -> {
            VertexRecord record = records.getFirst();
            return record == null ? List.of() : List.of(record);
        });
    }

    private static CompletableFuture<List<EdgeRecord>> findEdges(
            QueryContext context, ElementTemplate search, List<Object[]> vertices) {
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.OUT,
                search.getLabels(),
                getEndpoint(vertices, Direction.IN),
                search.createFilters(),
                null,
                AdjacencyQuery.NO_LIMIT,
                AdjacencyQuery.Output.EDGES,
                null);
        return context.reader
                .readEdges(List.of(getEndpoint(vertices, Direction.OUT)), query)
                .thenCompose(pages -> collectMatches(pages.getFirst()));
    }

    private static <T> CompletableFuture<List<T>> collectMatches(Page<T> page) {
        return page.collectItems(MAX_MATCH_COUNT + 1).thenApply(matches -> {
            declineUnless(matches.size() <= MAX_MATCH_COUNT, "A merge step has too many matches");
            return matches;
        });
    }

    private static VertexValue addVertex(QueryContext context, ElementTemplate template) {
        ElementId id = template.id == null ? ElementIds.generateVertexId(context.random) : template.id;
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
        template.properties.forEach((key, value) -> properties.put(key, List.of(PropertyValue.of(value))));
        String label = template.label == null ? Vertex.DEFAULT_LABEL : template.label;
        context.transaction.addVertex(new VertexRecord(id, label, properties), template.id == null);
        return new VertexValue(id);
    }

    private static EdgeValue addEdge(QueryContext context, ElementTemplate template, List<Object[]> vertices) {
        ElementId source = getEndpoint(vertices, Direction.OUT);
        ElementId target = getEndpoint(vertices, Direction.IN);
        String label = template.label == null ? Edge.DEFAULT_LABEL : template.label;
        EdgeKey key = template.id == null
                ? ElementIds.generateEdgeKey(context.random, source, label, target)
                : new EdgeKey(source, label, target, template.id, true);
        EdgeRecord edge = new EdgeRecord(key, template.properties);
        context.transaction.addEdge(edge);
        return new EdgeValue(edge, Direction.IN);
    }

    private static EdgeValue updateEdge(QueryContext context, EdgeRecord edge, Map<String, Object> changes) {
        if (changes.isEmpty()) {
            return new EdgeValue(edge, Direction.IN);
        }
        Map<String, Object> properties = new LinkedHashMap<>(edge.properties());
        properties.putAll(changes);
        context.transaction.updateEdge(edge, properties);
        return new EdgeValue(new EdgeRecord(edge.key(), properties), Direction.IN);
    }

    private static void setProperty(QueryContext context, List<Row> rows, String key, Object value) {
        ElementId vertex = castOrDecline(rows.getFirst().value(), VertexValue.class).id;
        context.transaction.setProperty(vertex, key, List.of(PropertyValue.of(value)));
    }

    private static ElementId getEndpoint(List<Object[]> vertices, Direction end) {
        return castOrDecline(vertices.get(end == Direction.OUT ? 0 : 1)[0], VertexValue.class).id;
    }
}
