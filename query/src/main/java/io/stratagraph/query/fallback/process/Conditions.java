package io.stratagraph.query.fallback.process;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.language.PropertyFilters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * The part of some {@code has()} conditions that storage can evaluate. Every element that passes the conditions passes
 * this part.
 *
 * @param ids the only ids that can pass, or null if any can
 * @param labels the only labels that can pass; empty if any can
 * @param exact whether the converse holds too
 */
record Conditions(@Nullable List<Object> ids, List<String> labels, List<PropertyFilter> filters, boolean exact) {

    static Conditions translate(List<HasContainer> containers) {
        List<Object> ids = null;
        List<String> labels = List.of();
        List<PropertyFilter> filters = new ArrayList<>();
        boolean exact = true;
        for (HasContainer container : containers) {
            String key = container.getKey();
            List<Object> values = key != null && Graph.Hidden.isHidden(key)
                    ? PropertyFilters.tryEnumerate(container.getPredicate())
                    : null;
            PropertyFilter filter = key != null && !Graph.Hidden.isHidden(key)
                    ? PropertyFilters.tryTranslate(key, container.getPredicate())
                    : null;
            if (filter != null) {
                filters.add(filter);
            } else if (values != null && ids == null && T.id.getAccessor().equals(key)) {
                ids = values;
            } else if (values != null
                    && labels.isEmpty()
                    && T.label.getAccessor().equals(key)
                    && areLabels(values)) {
                labels = values.stream().map(String.class::cast).distinct().toList();
            } else {
                exact = false;
            }
        }
        return new Conditions(ids, labels, filters, exact);
    }

    private static boolean areLabels(List<Object> values) {
        return !values.isEmpty() && values.stream().allMatch(String.class::isInstance);
    }

    /** Returns the one id that can pass, or null if there are none or several. */
    @Nullable
    ElementId getRequiredId() {
        return ids != null && ids.size() == 1 ? ElementId.tryConvert(ids.getFirst()) : null;
    }

    /** Returns {@code ids} without the repetitions of one id. */
    List<Object> getDistinctIds() {
        return ids == null
                ? List.of()
                : ids.stream()
                        .map(TransactionGraph::tryConvertId)
                        .filter(Objects::nonNull)
                        .distinct()
                        .map(ElementId::toValue)
                        .toList();
    }

    VertexQuery toQuery() {
        return new VertexQuery(labels, filters, true, null);
    }
}
