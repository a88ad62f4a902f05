package io.stratagraph.verification.differential;

import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.GremlinValues;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;

/**
 * Prints results so that two graphs with the same content give the same text. Generated edge and property ids are left
 * out, and everything without a defined order is sorted.
 *
 * @param distinguishesIntegerTypes false for a query that may return either of two equal numbers, such as 1 and 1L
 * @param distinguishesRepresentations false to print equal dates, zeros and decimals alike
 */
public record CanonicalForm(boolean distinguishesIntegerTypes, boolean distinguishesRepresentations) {
    public CanonicalForm(boolean distinguishesIntegerTypes) {
        this(distinguishesIntegerTypes, true);
    }

    public List<String> formatResults(List<?> results) {
        return sortItems(results.stream());
    }

    private String formatValue(Object value) {
        return switch (value) {
            case Vertex vertex ->
                "v[" + formatValue(vertex.id()) + " " + vertex.label() + formatProperties(vertex) + "]";
            case Edge edge ->
                "e[%s %s:%s -%s-> %s:%s %s]"
                        .formatted(
                                formatEdgeId(edge.id()),
                                edge.outVertex().id(),
                                edge.outVertex().label(),
                                edge.label(),
                                edge.inVertex().id(),
                                edge.inVertex().label(),
                                formatProperties(edge));
            case VertexProperty<?> property ->
                property.key() + "=" + formatValue(property.value()) + formatProperties(property);
            case Property<?> property -> property.key() + "=" + formatValue(property.value());
            case Path path -> "path" + formatValue(path.objects()) + path.labels();
            case List<?> list -> list.stream().map(this::formatValue).toList().toString();
            case Set<?> set -> "set" + sortItems(set.stream());
            case Map<?, ?> map -> formatMap(map);
            case Map.Entry<?, ?> entry -> formatValue(entry.getKey()) + ":" + formatValue(entry.getValue());
            case Enum<?> token -> token.name();
            case Number number when GremlinValues.isIntegral(number) && !distinguishesIntegerTypes -> number.toString();
            default -> {
                Object scalar = distinguishesRepresentations ? value : CanonicalValues.canonicalize(value);
                yield scalar.getClass().getSimpleName() + "(" + scalar + ")";
            }
        };
    }

    private String formatMap(Map<?, ?> map) {
        Map<Object, Object> entries = new LinkedHashMap<>(map);
        // GraphBinary serializes an entry as a map of size 1.
        entries.replaceAll((_, value) -> value instanceof Map.Entry<?, ?> entry
                ? Collections.singletonMap(entry.getKey(), entry.getValue())
                : value);
        if (entries.containsKey(Direction.OUT)) {
            entries.put(T.id, formatEdgeId(entries.get(T.id)));
        }
        return "map" + sortItems(entries.entrySet().stream());
    }

    private List<String> formatProperties(Element element) {
        return sortItems(IteratorUtils.stream(element.properties()));
    }

    private static String formatEdgeId(Object id) {
        return id.toString().startsWith(RandomData.SUPPLIED_EDGE_ID_PREFIX) ? id.toString() : "generated";
    }

    private List<String> sortItems(Stream<?> items) {
        return items.map(this::formatValue).sorted().toList();
    }
}
