package io.stratagraph.query.execution;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.value.ExactPath;
import io.stratagraph.query.language.DetachedElements;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.EncodedVertex;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexMap;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of final rows into the objects of a response, in two passes over the same structure: the first
 * collects the vertices to read in one batch, and the second consumes their records in the same order.
 *
 * <p>Outside {@code g.tx()}, these reads add no read condition, so returning a vertex keeps a write to it blind.
 */
final class ResultConverter {
    private final GraphView graph;
    private final boolean withProperties;
    private final List<VertexValue> vertices = new ArrayList<>();
    private final List<VertexValue> endpoints = new ArrayList<>();
    private Iterator<VertexRecord> vertexRecords = Collections.emptyIterator();
    private Iterator<VertexRecord> endpointRecords = Collections.emptyIterator();

    private ResultConverter(GraphView graph, boolean withProperties) {
        this.graph = graph;
        this.withProperties = withProperties;
    }

    /** Replaces the items of {@code results}, and returns that list. */
    static CompletableFuture<List<@Nullable Object>> convertResults(
            GraphView graph, List<@Nullable Object> results, boolean withProperties) {
        ResultConverter converter = new ResultConverter(graph, withProperties);
        results.forEach(converter::collectVertices);
        if (converter.vertices.isEmpty() && converter.endpoints.isEmpty()) {
            return CompletableFuture.completedFuture(results);
        }
        return graph.loadVertices(
                        converter.vertices,
                        withProperties ? null : List.of(),
                        withProperties && !converter.vertices.isEmpty() && graph.registerReturnedProperties())
                .thenCombine(graph.loadVertices(converter.endpoints, List.of(), false), (records, labels) -> {
                    converter.vertexRecords = records.iterator();
                    converter.endpointRecords = labels.iterator();
                    for (int index = 0; index < results.size(); index++) {
                        results.set(index, converter.convertValue(results.get(index)));
                    }
                    return results;
                });
    }

    private void collectVertices(@Nullable Object value) {
        if (value instanceof Number || value instanceof String || value instanceof VertexMap) {
            return;
        }
        switch (value) {
            case VertexValue vertex -> vertices.add(vertex);
            case EdgeValue edge -> {
                endpoints.add(edge.getVertex(Direction.OUT));
                endpoints.add(edge.getVertex(Direction.IN));
            }
            case Map<?, ?> map ->
                map.forEach((key, member) -> {
                    collectVertices(key);
                    collectVertices(member);
                });
            case BulkSet<?> members -> members.asBulk().keySet().forEach(this::collectVertices);
            case Collection<?> _, Path _ -> Values.getItems(value).forEach(this::collectVertices);
            case Map.Entry<?, ?> entry -> {
                collectVertices(entry.getKey());
                collectVertices(entry.getValue());
            }
            case Traverser<?> traverser -> collectVertices(traverser.get());
            case null, default -> {}
        }
    }

    private @Nullable Object convertValue(@Nullable Object value) {
        return switch (value) {
            case VertexValue _ -> EncodedVertex.convertRecord(vertexRecords.next(), withProperties);
            case EdgeValue edge ->
                DetachedElements.toEdge(
                        graph.getEdge(edge),
                        endpointRecords.next().label(),
                        endpointRecords.next().label(),
                        withProperties);
            case VertexMap _ -> value;
            case Map<?, ?> map -> {
                Map<@Nullable Object, @Nullable Object> converted = LinkedHashMap.newLinkedHashMap(map.size());
                map.forEach((key, member) -> converted.put(convertValue(key), convertValue(member)));
                yield converted;
            }
            case BulkSet<?> members -> {
                BulkSet<@Nullable Object> converted = new BulkSet<>();
                members.asBulk().forEach((member, bulk) -> converted.add(convertValue(member), bulk));
                yield converted;
            }
            case Collection<?> items -> {
                Collection<@Nullable Object> converted =
                        items instanceof Set ? new LinkedHashSet<>() : new ArrayList<>(items.size());
                items.forEach(item -> converted.add(convertValue(item)));
                yield converted;
            }
            case Path path -> {
                Path converted = new ExactPath();
                path.forEach((object, labels) -> converted.extend(convertValue(object), labels));
                yield converted;
            }
            case Map.Entry<?, ?> entry ->
                new AbstractMap.SimpleEntry<>(convertValue(entry.getKey()), convertValue(entry.getValue()));
            case Traverser<?> traverser ->
                new DefaultRemoteTraverser<>(convertValue(traverser.get()), traverser.bulk());
            case null, default -> value;
        };
    }
}
