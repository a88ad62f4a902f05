package io.stratagraph.front.plan;

import io.stratagraph.front.plan.PathSteps.PathValue;
import io.stratagraph.front.query.DetachedElements;
import io.stratagraph.front.transaction.GraphReader;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.VertexRecord;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Date;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.MutablePath;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of the final rows into the objects of a response, in two passes over the same structure: the
 * first collects the vertices to read in one batch, and the second consumes their records in the same order.
 *
 * <p>These reads add no read condition. Returning a vertex therefore keeps a write to it blind.
 */
final class Results {
    private final QueryContext context;
    private final boolean withProperties;
    private final List<VertexValue> vertices = new ArrayList<>();
    private final List<VertexValue> endpoints = new ArrayList<>();
    private boolean hasPath;

    private Results(QueryContext context, boolean withProperties) {
        this.context = context;
        this.withProperties = withProperties;
    }

    static CompletableFuture<List<Object>> convertRows(QueryContext context, List<Row> rows, boolean withProperties) {
        Results results = new Results(context, withProperties);
        List<Object> values = new ArrayList<>(rows.size());
        for (Row row : rows) {
            results.collectVertices(row.value());
            values.add(row.value());
        }
        return results.convertValues(values);
    }

    /** Returns {@code value} if it is a property value without parts, and declines otherwise. */
    static Object requireScalar(@Nullable Object value) {
        return switch (value) {
            case String _, Number _, Boolean _, OffsetDateTime _, Date _, UUID _, Character _, Duration _ ->
                DeclinedException.castOrDecline(value, Object.class);
            case null, default -> throw new DeclinedException("Expected a scalar value");
        };
    }

    private CompletableFuture<List<Object>> convertValues(List<Object> values) {
        if (vertices.isEmpty() && endpoints.isEmpty() && !hasPath) {
            return CompletableFuture.completedFuture(values);
        }
        GraphReader reader = context.transaction.getPrefetchReader();
        return VertexLoader.loadRecords(context, reader, vertices, withProperties ? null : List.of())
                .thenCombine(VertexLoader.loadRecords(context, reader, endpoints, List.of()), (records, labels) -> {
                    Converter converter = new Converter(records.iterator(), labels.iterator());
                    values.replaceAll(converter::convertValue);
                    return values;
                });
    }

    private void collectVertices(@Nullable Object value) {
        switch (value) {
            case VertexValue vertex -> vertices.add(vertex);
            case EdgeValue edge -> {
                EdgeKey key = edge.record.key();
                endpoints.add(new VertexValue(key.outVertex()));
                endpoints.add(new VertexValue(key.inVertex()));
            }
            case PathValue path -> {
                hasPath = true;
                collectVertices(path.objects());
            }
            case List<?> items -> {
                context.chargeRows(items.size());
                items.forEach(this::collectVertices);
            }
            case Map<?, ?> map ->
                map.forEach((key, item) -> {
                    collectVertices(key);
                    collectVertices(item);
                });
            case QueryContext _ -> throw new DeclinedException("The traversal has no start step");
            case null, default -> {}
        }
    }

    private final class Converter {
        private final Iterator<VertexRecord> records;
        private final Iterator<VertexRecord> endpointRecords;

        Converter(Iterator<VertexRecord> records, Iterator<VertexRecord> endpointRecords) {
            this.records = records;
            this.endpointRecords = endpointRecords;
        }

        Object convertValue(Object value) {
            return switch (value) {
                case VertexValue _ -> DetachedElements.toVertex(records.next(), withProperties);
                case EdgeValue edge ->
                    DetachedElements.toEdge(
                            edge.record,
                            endpointRecords.next().label(),
                            endpointRecords.next().label(),
                            withProperties);
                case PathValue path -> convertPath(path);
                case List<?> items -> items.stream().map(this::convertItem).toList();
                case Map<?, ?> map -> {
                    Map<@Nullable Object, @Nullable Object> converted = new LinkedHashMap<>();
                    map.forEach((key, item) -> converted.put(convertItem(key), convertItem(item)));
                    yield converted;
                }
                default -> value;
            };
        }

        private @Nullable Object convertItem(@Nullable Object item) {
            return item == null ? null : convertValue(item);
        }

        private Path convertPath(PathValue value) {
            Path path = MutablePath.make();
            for (int index = 0; index < value.objects().size(); index++) {
                path.extend(
                        convertValue(value.objects().get(index)),
                        new LinkedHashSet<>(value.labels().get(index)));
            }
            return path;
        }
    }
}
