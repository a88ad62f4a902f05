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
    /** The year 2286 as seconds, and April 1970 as milliseconds. Reading a number as seconds can only delay its expiry. */
    private static final double MAX_EPOCH_SECONDS = 1e10;

    private ExpiryPredicates() {}

    /** Returns whether {@code value} is a date or finite epoch seconds or milliseconds, and is old enough at {@code nowMillis}. */
    public static boolean isExpiredValue(ExpiryRule rule, @Nullable Object value, long nowMillis) {
        long cutoffMillis = nowMillis - TimeUnit.SECONDS.toMillis(rule.afterSeconds());
        if (value instanceof Number number) {
            // Times within 285,000 years of 1970 are exact as doubles.
            double time = number.doubleValue();
            double millis = time > 0 && time < MAX_EPOCH_SECONDS ? time * 1000 : time;
            return Double.isFinite(millis) && millis < (double) cutoffMillis;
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
