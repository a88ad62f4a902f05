package io.stratagraph.front.load;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.protocol.load.LoadRow;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/** Computes an element after a row is applied to it. Performs no I/O. A row that is already applied changes nothing. */
record RowMerger(boolean replacesSingleValues) {
    /** The values of a set property, which grow in place. */
    private record ValueSet(List<PropertyValue> values, Set<Object> valueKeys) {
        static ValueSet copyOf(List<PropertyValue> values) {
            return new ValueSet(
                    new ArrayList<>(values),
                    values.stream()
                            .map(value -> createValueKey(value.value()))
                            .collect(Collectors.toCollection(HashSet::new)));
        }

        void addIfAbsent(Object value) {
            if (valueKeys.add(createValueKey(value))) {
                values.add(PropertyValue.of(value));
            }
        }
    }

    /** Applies {@code rows}, which have one id, in time linear in their values and the current ones. */
    VertexRecord mergeVertex(@Nullable VertexRecord current, LoadRow.VertexRow... rows) {
        ElementId id = rows[0].id();
        String label =
                current == null ? Objects.requireNonNullElse(rows[0].label(), Vertex.DEFAULT_LABEL) : current.label();
        Map<String, List<PropertyValue>> properties =
                new LinkedHashMap<>(current == null ? Map.of() : current.properties());
        Map<String, ValueSet> sets = new HashMap<>();
        for (LoadRow.VertexRow row : rows) {
            if (row.label() != null && !label.equals(row.label())) {
                throw StratagraphException.constraintViolation(
                        "The vertex with id=%s already has label=%s, not %s".formatted(id, label, row.label()));
            }
            for (LoadRow.Property property : row.properties()) {
                List<PropertyValue> values =
                        mergeValues(properties.getOrDefault(property.key(), List.of()), sets, property, id);
                if (!values.isEmpty()) {
                    properties.put(property.key(), values);
                }
            }
            row.wholeProperties().forEach((key, values) -> {
                if (values.isEmpty()) {
                    throw StratagraphException.invalidRequest(
                            "The property=%s of id=%s has no value".formatted(key, id));
                }
                sets.remove(key);
                List<PropertyValue> currentValues = properties.put(key, values);
                if (currentValues != null && !currentValues.equals(values)) {
                    requireReplacementAllowed(key, id);
                }
            });
        }
        return new VertexRecord(id, label, properties);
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
            if (currentValue != null && !keepsSingleValue(currentValue, value)) {
                requireReplacementAllowed(key, row.key().localId());
                properties.put(key, value);
            }
        });
        return new EdgeRecord(row.key(), properties);
    }

    private List<PropertyValue> mergeValues(
            List<PropertyValue> currentValues, Map<String, ValueSet> sets, LoadRow.Property property, Object id) {
        if (currentValues.isEmpty() && property.values().size() == 1) {
            return List.of(PropertyValue.of(property.values().getFirst()));
        }
        if (!property.isSingle()) {
            ValueSet set = sets.computeIfAbsent(property.key(), _ -> ValueSet.copyOf(currentValues));
            property.values().forEach(set::addIfAbsent);
            return set.values();
        }
        if (!replacesSingleValues && currentValues.size() > 1) {
            // The row may have been loaded before another write added a value.
            ValueSet set = sets.computeIfAbsent(property.key(), _ -> ValueSet.copyOf(currentValues));
            if (property.values().stream().allMatch(value -> set.valueKeys().contains(createValueKey(value)))) {
                return currentValues;
            }
        }
        sets.remove(property.key());
        List<PropertyValue> values = currentValues;
        for (Object value : property.values()) {
            if (values.size() != 1 || !keepsSingleValue(values.getFirst().value(), value)) {
                if (!values.isEmpty() && !replacesSingleValues) {
                    throw StratagraphException.constraintViolation(
                            ("The property=%s of id=%s already has another value. To replace it, pass --default-cardinality single --update-single;"
                                            + " to keep both, give the column the cardinality (set) or pass --default-cardinality set")
                                    .formatted(property.key(), id));
                }
                values = List.of(PropertyValue.of(value));
            }
        }
        return values;
    }

    /** A replacement also changes the type of an equal number. */
    private boolean keepsSingleValue(Object currentValue, Object value) {
        return currentValue.equals(value)
                || (!replacesSingleValues && createValueKey(currentValue).equals(createValueKey(value)));
    }

    /** Unlike Gremlin's equality, that of the keys rounds no number and holds for NaN, so a resent row with one changes nothing. */
    private static Object createValueKey(Object value) {
        return switch (value) {
            case Float _, Double _ -> {
                double number = ((Number) value).doubleValue();
                yield Double.isFinite(number) ? new BigDecimal(number).stripTrailingZeros() : Double.valueOf(number);
            }
            case Number number -> new BigDecimal(number.toString()).stripTrailingZeros();
            default -> CanonicalValues.canonicalize(value);
        };
    }

    private void requireReplacementAllowed(String key, Object id) {
        if (!replacesSingleValues) {
            throw StratagraphException.constraintViolation(
                    "The single-valued property=%s of id=%s already has another value; --update-single replaces it"
                            .formatted(key, id));
        }
    }
}
