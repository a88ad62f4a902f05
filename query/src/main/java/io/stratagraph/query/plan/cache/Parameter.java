package io.stratagraph.query.plan.cache;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * A binding whose value the compiler only copies into the plan. Its two <b>probes</b> are values of its type that no other
 * parameter has: the plans for the first and for the second probes differ exactly where they hold parameters.
 *
 * @param index distinct among the parameters of a script
 */
record Parameter(String name, Class<?> type, int index) {
    private static final int FIRST_PROBE_NUMBER = 1_234_567_000;

    private static final Map<Class<?>, IntFunction<Object>> PROBE_FACTORIES = Map.of(
            String.class, number -> "probe" + number,
            Integer.class, number -> number,
            Long.class, number -> (long) number,
            Double.class, number -> (double) number,
            UUID.class, number -> new UUID(0, number),
            Date.class, number -> Date.from(Instant.ofEpochMilli(number)),
            OffsetDateTime.class, number -> Instant.ofEpochMilli(number).atOffset(ZoneOffset.UTC));

    static boolean supportsType(Class<?> type) {
        return PROBE_FACTORIES.containsKey(type);
    }

    /** {@code probeIndex} is 0 or 1. */
    Object createProbe(int probeIndex) {
        return Objects.requireNonNull(PROBE_FACTORIES.get(type)).apply(FIRST_PROBE_NUMBER + 2 * index + probeIndex);
    }
}
