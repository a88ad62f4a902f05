package io.stratagraph.front.server.driver;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.Dates;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.process.traversal.util.Metrics;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.jspecify.annotations.Nullable;

/** Handles the values that the .NET driver changes or cannot read. */
final class DotNetValues {
    private static final int MAX_DECIMAL_SCALE = 28;
    private static final int MANTISSA_BIT_COUNT = 96;
    private static final int MAX_SIGNIFICANT_DIGIT_COUNT = 20;
    private static final MathContext DECIMAL_PRECISION = new MathContext(28, RoundingMode.HALF_EVEN);
    private static final BigDecimal DECIMAL_LIMIT = BigDecimal.TWO.pow(MANTISSA_BIT_COUNT);
    private static final int MAX_YEAR = 9999;
    private static final int MAX_OFFSET_SECONDS = 14 * 3600;
    private static final String NULL_KEY_DESCRIPTION = "a map with a null key; filter out the null first";

    private DotNetValues() {}

    /**
     * Over GraphBinary, the driver subtracts 2^96 from a mantissa of 2^95 or more. The difference is a valid mantissa too, but
     * only about one in 10^7 has as few significant digits as this accepts.
     */
    static void checkDecimal(BigDecimal number) {
        if (number.unscaledValue().bitLength() <= MANTISSA_BIT_COUNT
                && number.stripTrailingZeros().precision() > MAX_SIGNIFICANT_DIGIT_COUNT) {
            throw StratagraphException.invalidRequest(
                    "over GraphBinary, the .NET driver sends some decimals of 29 digits as other numbers, and %s may be one; use decimal.Round() to keep at most %d significant digits, or use GraphSON"
                            .formatted(number, MAX_SIGNIFICANT_DIGIT_COUNT));
        }
    }

    /** Converts {@code value} itself, and none of its parts, for GraphBinary. */
    static @Nullable Object toReadableValue(@Nullable Object value) {
        return switch (value) {
            case BigDecimal number -> roundDecimal(number);
            case Tree<?> _, TraversalMetrics _, Metrics _ -> JavaScriptValues.toReadableValue(value);
            case null, default -> value;
        };
    }

    /** The driver throws for a larger mantissa than its type has, and reads a decimal with a larger scale as 0. */
    static BigDecimal roundDecimal(BigDecimal number) {
        BigDecimal rounded = number.unscaledValue().abs().bitLength() > MANTISSA_BIT_COUNT
                ? number.round(DECIMAL_PRECISION)
                : number;
        return rounded.scale() > MAX_DECIMAL_SCALE && rounded.scale() - rounded.precision() <= MAX_DECIMAL_SCALE
                ? rounded.setScale(MAX_DECIMAL_SCALE, RoundingMode.HALF_EVEN)
                : rounded;
    }

    /** Refuses results that the driver cannot decode, because it would fail all requests on their connection. */
    static void checkResults(@Nullable List<?> results, DriverProfile driver, boolean isBinary) {
        ResultParts.forEachPart(results, part -> {
            String description = describeUnreadableValue(part, driver, isBinary);
            if (description != null) {
                throw StratagraphException.invalidRequest("the .NET driver cannot read " + description);
            }
        });
    }

    private static @Nullable String describeUnreadableValue(Object value, DriverProfile driver, boolean isBinary) {
        return switch (value) {
            case String _ -> null;
            case Graph _ -> "the result of subgraph(); return its edges";
            case Tree<?> _, TraversalMetrics _ ->
                isBinary ? null : "the result of tree() or profile() over GraphSON; use GraphBinary";
            case Map<?, ?> map when map.keySet().stream().anyMatch(Objects::isNull) -> NULL_KEY_DESCRIPTION;
            case Map.Entry<?, ?> entry when entry.getKey() == null -> NULL_KEY_DESCRIPTION;
            case BigDecimal number
            when roundDecimal(number).abs().compareTo(DECIMAL_LIMIT) >= 0 -> describeOutOfRange(value);
            case OffsetDateTime date
            when driver.readsOffsetDateTime() && !isReadableLocalTime(date) -> describeOutOfRange(value);
            case Duration duration
            when !isBinary && duration.isNegative() -> "a negative duration over GraphSON; use GraphBinary";
            default ->
                Dates.isDate(value)
                                && !isReadableLocalTime(Dates.toInstant(value).atOffset(ZoneOffset.UTC))
                        ? describeOutOfRange(value)
                        : null;
        };
    }

    private static boolean isReadableLocalTime(OffsetDateTime date) {
        int offsetSeconds = date.getOffset().getTotalSeconds();
        return date.getYear() >= 1
                && date.getYear() <= MAX_YEAR
                && Math.abs(offsetSeconds) <= MAX_OFFSET_SECONDS
                && offsetSeconds % 60 == 0;
    }

    private static String describeOutOfRange(Object value) {
        return "%s, which is outside the range of its type; convert it with asString()".formatted(value);
    }
}
