package io.stratagraph.front.server.wire;

import io.stratagraph.model.StratagraphException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/** Handles the values that the .NET driver writes or reads as other values. */
final class DotNetValues {
    private static final int MAX_DECIMAL_SCALE = 28;
    private static final int MANTISSA_BIT_COUNT = 96;
    private static final int MAX_SIGNIFICANT_DIGIT_COUNT = 20;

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

    /** Over GraphSON, the driver sends {@code within(hashSet)} like {@code within([list])}, and the members without their types. */
    static void checkMembers(P<?> predicate) {
        if (predicate.getBiPredicate() instanceof Contains
                && predicate.getValue() instanceof List<?> operands
                && operands.size() == 1
                && operands.getFirst() instanceof Collection) {
            throw StratagraphException.invalidRequest(
                    "over GraphSON, the .NET driver sends a HashSet or a LINQ query in Within() or Without() as one member; pass its ToList(), or use Eq() or Neq() to compare with one collection");
        }
    }

    /** Over GraphBinary, the driver reads a decimal with a larger scale than its type has as 0. It throws for a larger mantissa. */
    static @Nullable Object toReadableValue(@Nullable Object value) {
        if (value instanceof BigDecimal number
                && number.scale() > MAX_DECIMAL_SCALE
                && number.scale() - number.precision() <= MAX_DECIMAL_SCALE
                && number.unscaledValue().bitLength() <= MANTISSA_BIT_COUNT) {
            return number.setScale(MAX_DECIMAL_SCALE, RoundingMode.HALF_EVEN);
        }
        return value;
    }
}
