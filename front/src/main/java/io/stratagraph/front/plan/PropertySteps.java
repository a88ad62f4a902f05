package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;

import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/** The steps that read the label or the properties of elements. For all of them, no key means all keys. */
final class PropertySteps {
    @FunctionalInterface
    private interface Projection<R> {
        void project(R record, Consumer<Object> output);
    }

    private PropertySteps() {}

    static Transform createLabel() {
        return createProjection(
                KeyDemand.LABEL,
                (vertex, output) -> output.accept(vertex.label()),
                (edge, output) -> output.accept(edge.key().label()));
    }

    /**
     * {@code values}, and with {@code requiresSingleValue} the modulator {@code by(key)}, for which TinkerPop rejects a
     * multi-property.
     */
    static Transform createValues(List<String> keys, boolean requiresSingleValue) {
        return createProjection(
                KeyDemand.ofArguments(keys),
                (vertex, output) -> {
                    for (String key : selectKeys(keys, vertex.properties())) {
                        List<PropertyValue> values = vertex.getValues(key);
                        DeclinedException.declineUnless(
                                !requiresSingleValue || values.size() <= 1, "A modulator reads a multi-property");
                        values.forEach(value -> output.accept(value.value()));
                    }
                },
                (edge, output) -> {
                    for (String key : selectKeys(keys, edge.properties())) {
                        Object value = edge.properties().get(key);
                        if (value != null) {
                            output.accept(value);
                        }
                    }
                });
    }

    static Transform createValueMap(List<String> keys, boolean includesTokens) {
        return createProjection(
                KeyDemand.ofArguments(keys),
                (vertex, output) -> {
                    Map<Object, Object> map = includesTokens ? createTokenMap(vertex) : new LinkedHashMap<>();
                    for (String key : selectKeys(keys, vertex.properties())) {
                        List<PropertyValue> values = vertex.getValues(key);
                        if (!values.isEmpty()) {
                            map.put(
                                    key,
                                    values.stream().map(PropertyValue::value).toList());
                        }
                    }
                    output.accept(map);
                },
                (edge, output) -> output.accept(putProperties(
                        includesTokens ? createTokenMap(edge.key()) : new LinkedHashMap<>(), edge, keys)));
    }

    static Transform createElementMap(List<String> keys) {
        return (context, rows) -> {
            if (rows.getFirst().value() instanceof EdgeValue) {
                return mapEdges(context, rows, keys);
            }
            return projectVertices(context, rows, KeyDemand.ofArguments(keys), (vertex, output) -> {
                Map<Object, Object> map = createTokenMap(vertex);
                for (String key : selectKeys(keys, vertex.properties())) {
                    List<PropertyValue> values = vertex.getValues(key);
                    if (!values.isEmpty()) {
                        map.put(key, values.getLast().value());
                    }
                }
                output.accept(map);
            });
        };
    }

    private static CompletableFuture<List<Row>> mapEdges(QueryContext context, List<Row> rows, List<String> keys) {
        List<VertexValue> endpoints = new ArrayList<>(2 * rows.size());
        for (Row row : rows) {
            EdgeKey key = getEdge(row).key();
            endpoints.add(new VertexValue(key.inVertex()));
            endpoints.add(new VertexValue(key.outVertex()));
        }
        return VertexLoader.loadRecords(context, context.reader, endpoints, List.of())
                .thenApply(records -> {
                    List<Row> output = new ArrayList<>(rows.size());
                    for (Row row : rows) {
                        Map<Object, Object> map = createTokenMap(getEdge(row).key());
                        map.put(Direction.IN, createTokenMap(records.get(2 * output.size())));
                        map.put(Direction.OUT, createTokenMap(records.get(2 * output.size() + 1)));
                        output.add(row.moveTo(putProperties(map, getEdge(row), keys)));
                    }
                    return output;
                });
    }

    private static Transform createProjection(
            KeyDemand demand, Projection<VertexRecord> ofVertex, Projection<EdgeRecord> ofEdge) {
        return (context, rows) -> {
            if (!(rows.getFirst().value() instanceof EdgeValue)) {
                return projectVertices(context, rows, demand, ofVertex);
            }
            List<Row> output = new ArrayList<>(rows.size());
            for (Row row : rows) {
                ofEdge.project(getEdge(row), value -> output.add(row.moveTo(value)));
            }
            return CompletableFuture.completedFuture(output);
        };
    }

    private static CompletableFuture<List<Row>> projectVertices(
            QueryContext context, List<Row> rows, KeyDemand demand, Projection<VertexRecord> projection) {
        return VertexLoader.loadRecords(context, context.reader, VertexLoader.getVertices(rows), demand.keys())
                .thenApply(records -> {
                    List<Row> output = new ArrayList<>(rows.size());
                    for (int index = 0; index < rows.size(); index++) {
                        Row row = rows.get(index);
                        projection.project(records.get(index), value -> output.add(row.moveTo(value)));
                    }
                    return output;
                });
    }

    private static EdgeRecord getEdge(Row row) {
        return castOrDecline(row.value(), EdgeValue.class).record;
    }

    private static Collection<String> selectKeys(List<String> keys, Map<String, ?> properties) {
        return keys.isEmpty() ? properties.keySet() : keys;
    }

    private static Map<Object, Object> putProperties(Map<Object, Object> map, EdgeRecord edge, List<String> keys) {
        for (String key : selectKeys(keys, edge.properties())) {
            Object value = edge.properties().get(key);
            if (value != null) {
                map.put(key, value);
            }
        }
        return map;
    }

    private static Map<Object, Object> createTokenMap(VertexRecord vertex) {
        return createTokenMap(vertex.id().toValue(), vertex.label());
    }

    private static Map<Object, Object> createTokenMap(EdgeKey edge) {
        return createTokenMap(edge.toClientId(), edge.label());
    }

    private static Map<Object, Object> createTokenMap(Object id, String label) {
        Map<Object, Object> map = new LinkedHashMap<>();
        map.put(T.id, id);
        map.put(T.label, label);
        return map;
    }
}
