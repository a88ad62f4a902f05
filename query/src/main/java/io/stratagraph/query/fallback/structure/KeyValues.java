package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.query.language.SuspectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.util.ElementHelper;
import org.jspecify.annotations.Nullable;

/** Operations on the plain property maps of edges and vertex properties. Such a map is never changed in place. */
final class KeyValues {
    private KeyValues() {}

    /** Returns {@code value} for a write: a deep copy if it is a collection or a map, which a step such as {@code aggregate()} may modify later. */
    static Object copyValue(Object value) {
        SuspectMap.checkAbsent(value);
        return value instanceof Collection || value instanceof Map
                ? CanonicalValues.mapScalars(value, UnaryOperator.identity())
                : value;
    }

    /** Returns the properties among alternating keys and values. A null value is an absent property. */
    static Map<String, Object> collectProperties(@Nullable Object[] keyValues) {
        if (keyValues.length == 0) {
            return Map.of();
        }
        Map<String, Object> properties = new LinkedHashMap<>();
        for (int index = 0; index < keyValues.length; index += 2) {
            if (keyValues[index] instanceof String key) {
                Object value = keyValues[index + 1];
                ElementHelper.validateProperty(key, value);
                properties.compute(key, (_, _) -> value == null ? null : copyValue(value));
            }
        }
        return properties;
    }

    /** Returns a copy of {@code properties} in which {@code key} has {@code value}, or is absent if that is null. */
    static Map<String, Object> withProperty(Map<String, Object> properties, String key, @Nullable Object value) {
        ElementHelper.validateProperty(key, value);
        Map<String, Object> copy = new LinkedHashMap<>(properties);
        copy.compute(key, (_, _) -> value == null ? null : copyValue(value));
        return copy;
    }

    /** Returns the properties of {@code owner} that have one of {@code keys}, or all if that is empty. */
    @SuppressWarnings("unchecked")
    static <V> Iterator<Property<V>> selectProperties(
            Element owner, Map<String, Object> properties, @Nullable String[] keys) {
        List<Property<V>> selected = new ArrayList<>(keys.length == 0 ? properties.size() : keys.length);
        properties.forEach((key, value) -> {
            if (keys.length == 0 || Arrays.asList(keys).contains(key)) {
                selected.add(new StoredProperty<>(owner, key, (V) value));
            }
        });
        return selected.iterator();
    }
}
