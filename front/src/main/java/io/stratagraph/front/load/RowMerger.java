package io.stratagraph.front.load;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.protocol.load.LoadRow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/** Computes an element after a row is applied to it. Performs no I/O. A row that is already applied changes nothing. */
record RowMerger(boolean replacesSingleValues) {
    VertexRecord mergeVertex(@Nullable VertexRecord current, LoadRow.VertexRow row) {
        String label =
                current == null ? Objects.requireNonNullElse(row.label(), Vertex.DEFAULT_LABEL) : current.label();
        if (row.label() != null && !label.equals(row.label())) {
            throw StratagraphException.constraintViolation(
                    "The vertex with id=%s already has label=%s, not %s".formatted(row.id(), label, row.label()));
        }
        Map<String, List<PropertyValue>> properties =
                new LinkedHashMap<>(current == null ? Map.of() : current.properties());
        for (LoadRow.Property property : row.properties()) {
            List<PropertyValue> values = properties.getOrDefault(property.key(), List.of());
            for (Object value : property.values()) {
                values = addValue(values, value, property, row.id());
            }
            if (!values.isEmpty()) {
                properties.put(property.key(), values);
            }
        }
        row.wholeProperties().forEach((key, values) -> {
            if (values.isEmpty()) {
                throw StratagraphException.invalidRequest(
                        "The property=%s of id=%s has no value".formatted(key, row.id()));
            }
            List<PropertyValue> currentValues = properties.put(key, values);
            if (currentValues != null && !currentValues.equals(values)) {
                requireReplacementAllowed(key, row.id());
            }
        });
        return new VertexRecord(row.id(), label, properties);
    }

    EdgeRecord mergeEdge(@Nullable EdgeRecord current, EdgeRecord row) {
        if (current == null) {
            return row;
        }
        if (!current.key().equals(row.key())) {
            throw StratagraphException.constraintViolation(
                    "An edge with id=%s already exists, with label=%s from=%s to=%s"
                            .formatted(
                                    row.key().localId(),
                                    current.key().label(),
                                    current.key().outVertex(),
                                    current.key().inVertex()));
        }
        Map<String, Object> properties = new LinkedHashMap<>(current.properties());
        row.properties().forEach((key, value) -> {
            Object currentValue = properties.putIfAbsent(key, value);
            if (currentValue != null && !isSameValue(currentValue, value)) {
                requireReplacementAllowed(key, row.key().localId());
                properties.put(key, value);
            }
        });
        return new EdgeRecord(row.key(), properties);
    }

    private List<PropertyValue> addValue(
            List<PropertyValue> values, Object value, LoadRow.Property property, Object id) {
        if (values.isEmpty()) {
            return List.of(PropertyValue.of(value));
        }
        boolean isPresent = values.stream().anyMatch(existing -> isSameValue(existing.value(), value));
        if (isPresent && (values.size() == 1 || !property.isSingle())) {
            return values;
        }
        if (property.isSingle()) {
            requireReplacementAllowed(property.key(), id);
            return List.of(PropertyValue.of(value));
        }
        List<PropertyValue> extendedValues = new ArrayList<>(values);
        extendedValues.add(PropertyValue.of(value));
        return extendedValues;
    }

    /** Unlike Gremlin's equality, this holds for NaN, so a resent row with one changes nothing. */
    private static boolean isSameValue(Object left, Object right) {
        return left.equals(right) || GremlinValues.areEqual(left, right);
    }

    private void requireReplacementAllowed(String key, Object id) {
        if (!replacesSingleValues) {
            throw StratagraphException.constraintViolation(
                    "The single-valued property=%s of id=%s already has another value; --update-single replaces it"
                            .formatted(key, id));
        }
    }
}
