package io.stratagraph.model.query;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.value.Dates;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tests values and vertices against an {@link ExpiryRule}. */
public final class ExpiryPredicates {
    private ExpiryPredicates() {}

    /** Returns whether {@code value} is a date or finite epoch milliseconds, and is old enough at {@code nowMillis}. */
    public static boolean isExpiredValue(ExpiryRule rule, @Nullable Object value, long nowMillis) {
        long cutoffMillis = nowMillis - TimeUnit.SECONDS.toMillis(rule.afterSeconds());
        if (value instanceof Number millis) {
            // Times within 285,000 years of 1970 are exact as doubles.
            return Double.isFinite(millis.doubleValue()) && millis.doubleValue() < (double) cutoffMillis;
        }
        return value != null && Dates.isDate(value) && Dates.toSaturatedEpochMillis(value) < cutoffMillis;
    }

    /** Returns whether {@code rule} covers {@code vertex}, and its property has values, all of them expired. */
    public static boolean isExpiredVertex(ExpiryRule rule, VertexRecord vertex, long nowMillis) {
        List<PropertyValue> values = vertex.getValues(rule.property());
        return rule.element() == ExpiryRule.Element.VERTEX
                && rule.label().equals(vertex.label())
                && !values.isEmpty()
                && values.stream().allMatch(value -> isExpiredValue(rule, value.value(), nowMillis));
    }
}
