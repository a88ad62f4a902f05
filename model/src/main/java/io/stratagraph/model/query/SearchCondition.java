package io.stratagraph.model.query;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition.AdjacencyRange.Bound;
import io.stratagraph.model.graph.VertexRecord;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A search by index or scan that a transaction relied on. It is valid while no element has come to match it since the start
 * timestamp. That its hits still match is the concern of their own read conditions.
 *
 * @param labels the accepted labels; empty accepts all
 * @param bound how far an ordered search was read; null if to its end
 * @param termFilter the condition of a term search; null for other searches
 * @param testsEveryKey whether the condition stands for searches whose filters it lacks, so that a write of any key may add a match
 */
public record SearchCondition(
        boolean findsEdges,
        List<String> labels,
        List<PropertyFilter> filters,
        @Nullable Bound bound,
        @Nullable TermFilter termFilter,
        boolean testsEveryKey) {
    public SearchCondition(
            boolean findsEdges,
            List<String> labels,
            List<PropertyFilter> filters,
            @Nullable Bound bound,
            @Nullable TermFilter termFilter) {
        this(findsEdges, labels, filters, bound, termFilter, false);
    }

    public SearchCondition(
            boolean findsEdges, List<String> labels, List<PropertyFilter> filters, @Nullable Bound bound) {
        this(findsEdges, labels, filters, bound, null);
    }

    public boolean acceptsLabel(String label) {
        return labels.isEmpty() || labels.contains(label);
    }

    public boolean matches(VertexRecord vertex) {
        return !findsEdges
                && acceptsLabel(vertex.label())
                && testProperties((key, test) -> containsPassingValue(vertex.getValues(key), test));
    }

    public boolean matches(EdgeRecord edge) {
        return findsEdges
                && acceptsLabel(edge.key().label())
                && testProperties((key, test) -> {
                    Object value = edge.properties().get(key);
                    return value != null && test.test(value);
                });
    }

    /** Returns whether writing {@code values} to {@code key} could make a vertex match, given the right label and other keys. */
    public boolean mayGainMatch(String key, List<PropertyValue> values) {
        return !findsEdges
                && testsKey(key)
                && testProperties((tested, test) -> !tested.equals(key) || containsPassingValue(values, test));
    }

    public boolean testsKey(String key) {
        return testsEveryKey || !testProperties((tested, _) -> !tested.equals(key));
    }

    /** Returns whether {@code hasPassingValue} holds for the key and the value test of each filter, and of the bound. */
    public boolean testProperties(BiPredicate<String, Predicate<Object>> hasPassingValue) {
        for (PropertyFilter filter : filters) {
            if (!hasPassingValue.test(filter.key(), filter::testValue)) {
                return false;
            }
        }
        if (termFilter != null && !hasPassingValue.test(termFilter.getKey(), termFilter::testValue)) {
            return false;
        }
        Bound limit = bound;
        return limit == null || hasPassingValue.test(limit.key(), value -> EdgeRanges.isWithinBound(value, limit));
    }

    public static boolean containsPassingValue(List<PropertyValue> values, Predicate<Object> test) {
        for (PropertyValue property : values) {
            if (test.test(property.value())) {
                return true;
            }
        }
        return false;
    }
}
