package io.stratagraph.query.plan;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.query.language.PropertyFilters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The literal id, label and properties of an element that a step adds or searches for. */
public record ElementTemplate(
        @Nullable ElementId id, @Nullable String label, Map<String, Object> properties) {
    /** Returns the test of the label and the properties. */
    public ElementFilter createFilter() {
        List<PropertyFilter> filters = new ArrayList<>(properties.size());
        properties.forEach(
                (key, value) -> filters.add(Objects.requireNonNull(PropertyFilters.tryTranslate(key, value))));
        return ElementFilter.ofPushdown(label == null ? List.of() : List.of(label), filters);
    }
}
