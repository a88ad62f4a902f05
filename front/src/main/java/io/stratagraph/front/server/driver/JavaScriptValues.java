package io.stratagraph.front.server.driver;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.Dates;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.time.OffsetDateTime;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.process.traversal.util.Metrics;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.jspecify.annotations.Nullable;

/** Replaces the GraphBinary types that the JavaScript driver lacks. It throws for one where no application can catch it. */
final class JavaScriptValues {
    /** A JavaScript {@code Date} is at most 100,000,000 days from 1970. The driver also adds the offset, of under a day. */
    private static final long MAX_EPOCH_SECONDS = TimeUnit.DAYS.toSeconds(99_999_999);

    private JavaScriptValues() {}

    /** Converts {@code value} itself, and none of its parts. */
    static @Nullable Object toReadableValue(@Nullable Object value) {
        return switch (value) {
            // The driver reads a byte as unsigned.
            case Byte number -> number.shortValue();
            case BigDecimal _, Character _, TemporalAmount _ -> String.valueOf(value);
            case OffsetDateTime date
            when Math.abs(date.toEpochSecond()) >= MAX_EPOCH_SECONDS -> throw createDateError();
            case Date date
            when Math.abs(Dates.toInstant(date).getEpochSecond()) >= MAX_EPOCH_SECONDS -> throw createDateError();
            // The driver reads the years 0 to 99 of an OffsetDateTime as 1900 to 1999.
            case OffsetDateTime date when date.getYear() >= 0 && date.getYear() < 100 -> WireDates.toDate(date);
            case TemporalAccessor time when !(time instanceof OffsetDateTime) -> time.toString();
            case InetAddress address -> address.getHostAddress();
            case Class<?> type -> type.getName();
            case Graph _ ->
                throw StratagraphException.invalidRequest(
                        "the JavaScript driver cannot read the result of subgraph(); return its edges");
            case Tree<?> tree ->
                tree.entrySet().stream()
                        .map(branch -> createBranch(branch.getKey(), branch.getValue()))
                        .toList();
            case TraversalMetrics profile ->
                Map.of(
                        "dur",
                        toMillis(profile.getDuration(TimeUnit.NANOSECONDS)),
                        "metrics",
                        List.copyOf(profile.getMetrics()));
            case Metrics step ->
                Map.of(
                        "id",
                        step.getId(),
                        "name",
                        step.getName(),
                        "dur",
                        toMillis(step.getDuration(TimeUnit.NANOSECONDS)),
                        "counts",
                        step.getCounts(),
                        "annotations",
                        step.getAnnotations(),
                        "metrics",
                        List.copyOf(step.getNested()));
            case null, default -> value;
        };
    }

    private static StratagraphException createDateError() {
        return StratagraphException.invalidRequest(
                "the JavaScript driver cannot read a date outside the years -271821 to 275760; return it with asString()");
    }

    private static Map<String, ?> createBranch(@Nullable Object key, Tree<?> subtree) {
        Map<String, @Nullable Object> branch = new LinkedHashMap<>();
        branch.put("key", key);
        branch.put("value", subtree);
        return branch;
    }

    private static double toMillis(long nanos) {
        return nanos / 1e6;
    }
}
