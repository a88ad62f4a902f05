package io.stratagraph.query.plan.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.query.language.StepArguments;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A literal or a binding whose value the compiler only copies into the plan. Its two <b>probes</b> are values of its type that no other
 * parameter has: the plans for the first and for the second probes differ exactly where they hold parameters.
 *
 * @param index distinct among the parameters of a request
 */
record Parameter(Class<?> type, int index) {
    /** A longer string may exceed the size of an id. A character takes at most 3 bytes of UTF-8. */
    private static final int MAX_STRING_LENGTH = ElementId.MAX_STRING_BYTES / 3;

    private static final int FIRST_PROBE_NUMBER = 1_234_567_000;

    /** In a script and in JSON, only its size makes a number a {@code Long}. */
    private static final long LONG_PROBE_OFFSET = 10_000_000_000L;

    private static final Map<Class<?>, IntFunction<Object>> PROBE_FACTORIES = Map.of(
            String.class, number -> "probe" + number,
            Integer.class, number -> number,
            Long.class, number -> LONG_PROBE_OFFSET + number,
            Double.class, number -> (double) number,
            UUID.class, number -> new UUID(0, number),
            Date.class, number -> Date.from(Instant.ofEpochMilli(number)),
            OffsetDateTime.class, number -> Instant.ofEpochMilli(number).atOffset(ZoneOffset.UTC));

    static boolean supportsType(Class<?> type) {
        return PROBE_FACTORIES.containsKey(type);
    }

    /** Returns whether {@code value} has a type with probes, and passes every check that depends on more than its type. */
    static boolean supportsValue(Object value) {
        return supportsType(value.getClass()) && isUnrestricted(value);
    }

    /** Returns whether the compiler treats {@code value} exactly like a probe. */
    boolean acceptsValue(@Nullable Object value) {
        return value != null && value.getClass() == type && isUnrestricted(value);
    }

    private static boolean isUnrestricted(Object value) {
        return !(value instanceof String text)
                || (text.length() <= MAX_STRING_LENGTH
                        && UnicodeText.findUnpairedSurrogate(text) < 0
                        && !StepArguments.isFullTextHint(text));
    }

    /** {@code probeIndex} is 0 or 1. */
    Object createProbe(int probeIndex) {
        return Objects.requireNonNull(PROBE_FACTORIES.get(type)).apply(FIRST_PROBE_NUMBER + 2 * index + probeIndex);
    }
}
