package io.stratagraph.query.plan.value;

import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.EncodedProperties;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/** The steps that read the label or the properties of an element. For all of them, no key means all keys. */
public enum PropertyView {
    LABEL,
    /** {@code by(key)}, which rejects a multi-property and also reads the entry of a map. */
    VALUE,
    VALUES,
    VALUE_MAP,
    /** {@code valueMap(true)}. */
    TOKEN_VALUE_MAP,
    ELEMENT_MAP;

    /** Passes the step's results for {@code vertex} to {@code output}. */
    public void projectVertex(VertexRecord vertex, List<String> keys, Consumer<Object> output) {
        switch (this) {
            case LABEL -> output.accept(vertex.label());
            case VALUE, VALUES -> {
                for (String key : selectKeys(keys, vertex.properties())) {
                    List<PropertyValue> values = vertex.getValues(key);
                    if (this == VALUE && values.size() > 1) {
                        throw EvaluationException.convert(Vertex.Exceptions.multiplePropertiesExistForProvidedKey(key));
                    }
                    values.forEach(value -> output.accept(value.value()));
                }
            }
            case VALUE_MAP, TOKEN_VALUE_MAP, ELEMENT_MAP ->
                output.accept(
                        vertex.properties() instanceof EncodedProperties properties
                                ? new VertexMap(
                                        this,
                                        vertex.id(),
                                        vertex.label(),
                                        keys.isEmpty() ? properties : properties.selectKeys(keys))
                                : createMap(vertex, keys));
        }
    }

    /**
     * Passes the step's results for {@code edge} to {@code output}.
     *
     * @param endpoints from which {@link #ELEMENT_MAP} takes the target and then the source
     */
    public void projectEdge(
            EdgeRecord edge, List<String> keys, Iterator<VertexRecord> endpoints, Consumer<Object> output) {
        EdgeKey edgeKey = edge.key();
        switch (this) {
            case LABEL -> output.accept(edgeKey.label());
            case VALUE, VALUES -> forEachProperty(edge, keys, (_, value) -> output.accept(value));
            case VALUE_MAP, TOKEN_VALUE_MAP, ELEMENT_MAP -> {
                Map<Object, Object> map = this == VALUE_MAP
                        ? new LinkedHashMap<>()
                        : createTokenMap(edgeKey.toClientId(), edgeKey.label());
                if (this == ELEMENT_MAP) {
                    map.put(Direction.IN, createTokenMap(endpoints.next()));
                    map.put(Direction.OUT, createTokenMap(endpoints.next()));
                }
                forEachProperty(edge, keys, map::put);
                output.accept(map);
            }
        }
    }

    Map<Object, Object> createMap(VertexRecord vertex, List<String> keys) {
        Map<Object, Object> map = this == VALUE_MAP ? new LinkedHashMap<>() : createTokenMap(vertex);
        for (String key : selectKeys(keys, vertex.properties())) {
            List<PropertyValue> values = vertex.getValues(key);
            if (!values.isEmpty()) {
                map.put(key, this == ELEMENT_MAP ? values.getLast().value() : listValues(values));
            }
        }
        return map;
    }

    private static List<Object> listValues(List<PropertyValue> values) {
        return values.size() == 1
                ? Collections.singletonList(values.getFirst().value())
                : values.stream().map(PropertyValue::value).toList();
    }

    private static void forEachProperty(EdgeRecord edge, List<String> keys, BiConsumer<String, Object> action) {
        for (String key : selectKeys(keys, edge.properties())) {
            Object value = edge.properties().get(key);
            if (value != null) {
                action.accept(key, value);
            }
        }
    }

    private static Collection<String> selectKeys(List<String> keys, Map<String, ?> properties) {
        return keys.isEmpty() ? properties.keySet() : keys;
    }

    private static Map<Object, Object> createTokenMap(VertexRecord vertex) {
        return createTokenMap(vertex.id().toValue(), vertex.label());
    }

    private static Map<Object, Object> createTokenMap(Object id, String label) {
        Map<Object, Object> map = new LinkedHashMap<>();
        map.put(T.id, id);
        map.put(T.label, label);
        return map;
    }
}
