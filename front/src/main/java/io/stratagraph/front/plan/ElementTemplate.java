package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;
import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.front.query.PropertyFilters;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** The literal id, label and properties of an element that a step adds or searches for. Each is set at most once. */
final class ElementTemplate {
    @Nullable
    ElementId id;

    @Nullable
    String label;

    final Map<String, Object> properties = new LinkedHashMap<>();

    /** Sets the token or property {@code key}, and declines if it already has another value. */
    void putEntry(@Nullable Object key, @Nullable Object value) {
        Object previous;
        Object current;
        if (key == T.id) {
            declineUnless(value instanceof String || value instanceof Long || value instanceof Integer, "Unusual id");
            previous = id;
            id = StepCursor.toVertexId(value);
            current = id;
        } else if (key == T.label) {
            previous = label;
            label = StepCursor.toKey(value);
            current = label;
        } else {
            current = Results.requireScalar(value);
            previous = properties.put(StepCursor.toKey(key), current);
        }
        declineUnless(previous == null || previous.equals(current), "An element has two values for one key");
    }

    List<String> getLabels() {
        return label == null ? List.of() : List.of(label);
    }

    List<PropertyFilter> createFilters() {
        List<PropertyFilter> filters = new ArrayList<>(properties.size());
        properties.forEach((key, value) ->
                filters.add(castOrDecline(PropertyFilters.tryTranslate(key, value), PropertyFilter.class)));
        return filters;
    }
}
