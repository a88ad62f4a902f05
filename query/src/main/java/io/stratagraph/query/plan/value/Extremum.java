package io.stratagraph.query.plan.value;

import io.stratagraph.model.value.Dates;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.Reducer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The steps {@code min()} and {@code max()}, without {@code local}. The result is one of the inputs, and depends neither on their order nor on those that sort
 * after it, so a read in the order of an index may stop early. TinkerPop instead promotes it to the widest type of all inputs, which no
 * index records; see journal/decisions/access-paths.md. Null and NaN are the result only without another value.
 */
public enum Extremum implements BinaryOperator<@Nullable Object> {
    MIN(Reducer.MIN),
    MAX(Reducer.MAX);

    private static final List<Class<?>> TYPES_BY_PRECEDENCE = List.of(
            Integer.class,
            Long.class,
            Double.class,
            Float.class,
            Short.class,
            Byte.class,
            BigInteger.class,
            BigDecimal.class,
            OffsetDateTime.class);

    /** Orders the representations of one value. The first is the result. */
    private static final Comparator<Object> TIE_ORDER =
            Comparator.comparingInt(Extremum::getTypeRank).thenComparingLong(Extremum::getRankInType);

    @SuppressWarnings("ImmutableEnumChecker")
    private final Reducer otherTypeReducer;

    Extremum(Reducer otherTypeReducer) {
        this.otherTypeReducer = otherTypeReducer;
    }

    @Override
    public @Nullable Object apply(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        if (!(left instanceof Number && right instanceof Number) && !(Dates.isDate(left) && Dates.isDate(right))) {
            return otherTypeReducer.apply(left, right);
        }
        if (isNaN(left) != isNaN(right)) {
            return isNaN(left) ? right : left;
        }
        int order = isNaN(left) ? 0 : GremlinValues.compareForOrder(left, right);
        boolean selectsLeft = order == 0 ? TIE_ORDER.compare(left, right) <= 0 : (order < 0) == (this == MIN);
        return selectsLeft ? left : right;
    }

    /** Returns whether no other representation of {@code value} has precedence over it, so that its ties need not be read. */
    public static boolean hasHighestPrecedence(@Nullable Object value) {
        return switch (value) {
            case Integer _ -> true;
            case Long number -> number != number.intValue();
            case Double number -> !Double.isNaN(number) && number != Math.rint(number);
            case OffsetDateTime date -> date.getOffset().equals(ZoneOffset.UTC);
            case null, default -> !(value instanceof Number || Dates.isDate(value));
        };
    }

    public static boolean isNaN(@Nullable Object value) {
        return (value instanceof Double || value instanceof Float) && Double.isNaN(((Number) value).doubleValue());
    }

    private static int getTypeRank(Object value) {
        int index = TYPES_BY_PRECEDENCE.indexOf(value.getClass());
        return index < 0 ? TYPES_BY_PRECEDENCE.size() : index;
    }

    /** Positive zero precedes negative zero, a smaller scale a larger one, and UTC the other offsets. */
    private static long getRankInType(Object value) {
        return switch (value) {
            case Double _, Float _ -> Double.compare(((Number) value).doubleValue(), -0.0) == 0 ? 1 : 0;
            case BigDecimal decimal -> decimal.scale();
            case OffsetDateTime date -> Integer.toUnsignedLong(date.getOffset().getTotalSeconds());
            default -> 0;
        };
    }
}
