package io.stratagraph.model.query;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.value.Dates;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tests values and vertices against an {@link ExpiryRule}. */
public final class ExpiryPredicates {
    /** September 2001. Smaller numbers are usually sentinels, counts of days, or dates written as yyyymmdd. */
    private static final double MIN_EPOCH_MILLIS = 1e12;

    /** The year 2286. Larger numbers are usually microseconds or nanoseconds. */
    private static final double END_EPOCH_MILLIS = 1e13;

    private ExpiryPredicates() {}

    /** Returns whether {@code value} is a date, or epoch seconds or milliseconds of the years 2001 to 2286. */
    public static boolean isTime(@Nullable Object value) {
        return findEpochMillis(value).isPresent();
    }

    /** Returns whether {@code value} is {@linkplain #isTime a time}, and is old enough at {@code nowMillis}. */
    public static boolean isExpiredValue(ExpiryRule rule, @Nullable Object value, long nowMillis) {
        return findEpochMillis(value).orElse(Long.MAX_VALUE)
                < nowMillis - TimeUnit.SECONDS.toMillis(rule.afterSeconds());
    }

    /** Returns whether {@code rule} covers {@code vertex}, and its property has values, all of them expired. */
    public static boolean isExpiredVertex(ExpiryRule rule, VertexRecord vertex, long nowMillis) {
        List<PropertyValue> values = vertex.getValues(rule.property());
        return rule.element() == ElementType.VERTEX
                && rule.label().equals(vertex.label())
                && !values.isEmpty()
                && values.stream().allMatch(value -> isExpiredValue(rule, value.value(), nowMillis));
    }

    private static OptionalLong findEpochMillis(@Nullable Object value) {
        if (value instanceof Number number) {
            double time = number.doubleValue();
            double millis = time < MIN_EPOCH_MILLIS ? time * 1000 : time;
            return millis >= MIN_EPOCH_MILLIS && millis < END_EPOCH_MILLIS
                    ? OptionalLong.of((long) millis)
                    : OptionalLong.empty();
        }
        return value != null && Dates.isDate(value)
                ? OptionalLong.of(Dates.toSaturatedEpochMillis(value))
                : OptionalLong.empty();
    }
}
