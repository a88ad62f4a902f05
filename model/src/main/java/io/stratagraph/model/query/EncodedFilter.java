package io.stratagraph.model.query;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.value.Dates;
import io.stratagraph.model.value.GremlinValues;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A {@link PropertyFilter} for encoded values. If its predicates amount to one interval of integers, doubles or instants, a value of that type is
 * tested without creating an object. Any other is decoded. Immutable.
 */
public final class EncodedFilter {
    /** The epoch nanoseconds of an instant with fewer epoch seconds fit a {@code long}. */
    private static final long MAX_EPOCH_SECONDS = 9_000_000_000L;

    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    private final PropertyFilter filter;

    /** The types of value for which the intervals below are exact. */
    private boolean coversIntegers = true;

    private boolean coversDoubles = true;
    private boolean coversInstants = true;

    /** Inclusive; integers, or epoch nanoseconds. */
    private long min = Long.MIN_VALUE;

    private long max = Long.MAX_VALUE;

    /** Inclusive. NaN passes nothing. */
    private double minDouble = Double.NEGATIVE_INFINITY;

    private double maxDouble = Double.POSITIVE_INFINITY;

    /** The only tag that passes, if the filter is equality with a boolean, and otherwise -1. */
    private int booleanTag = -1;

    public EncodedFilter(PropertyFilter filter) {
        this.filter = filter;
        List<ValuePredicate> predicates = filter.predicates();
        coversDoubles = !predicates.isEmpty();
        for (int index = 0; index < predicates.size(); index++) {
            Operator operator = predicates.get(index).operator();
            Object operand = predicates.get(index).operand();
            if (predicates.size() == 1 && operator == Operator.EQ && operand instanceof Boolean flag) {
                booleanTag = flag ? ValueCodec.TRUE : ValueCodec.FALSE;
            }
            addPredicate(operator, operand);
        }
    }

    public static EncodedFilter[] compileFilters(List<PropertyFilter> filters) {
        EncodedFilter[] compiled = new EncodedFilter[filters.size()];
        for (int index = 0; index < compiled.length; index++) {
            compiled[index] = new EncodedFilter(filters.get(index));
        }
        return compiled;
    }

    /** Tests the {@link ValueCodec} form of a value at {@code offset}. */
    public boolean testValue(byte[] bytes, int offset) {
        int tag = bytes[offset];
        if (booleanTag >= 0) {
            return tag == booleanTag;
        }
        if (coversIntegers && (tag == ValueCodec.LONG || tag == ValueCodec.INT)) {
            return isInInterval(openPayload(bytes, offset).readSignedVarLong());
        }
        if (coversDoubles && tag == ValueCodec.DOUBLE) {
            double value = openPayload(bytes, offset).readDouble();
            return value >= minDouble && value <= maxDouble;
        }
        if (coversInstants && tag == ValueCodec.DATE_TIME) {
            ByteReader payload = openPayload(bytes, offset);
            long seconds = payload.readSignedVarLong();
            if (Math.abs(seconds) < MAX_EPOCH_SECONDS) {
                return isInInterval(seconds * NANOS_PER_SECOND + payload.readVarInt());
            }
        }
        return filter.testValue(ValueCodec.INSTANCE.decode(new ByteReader(bytes, offset, bytes.length - offset)));
    }

    /** Tests the encoded list of a vertex's {@link PropertyValue}s at {@code offset}, and decodes no more of it than needed. */
    public boolean testValues(byte[] bytes, int offset) {
        if (bytes[offset] == 1) {
            // The only value follows its flags.
            return testValue(bytes, offset + 2);
        }
        return filter.testEncodedValues(new ByteReader(bytes, offset, bytes.length - offset));
    }

    private boolean isInInterval(long value) {
        return value >= min && value <= max;
    }

    private static ByteReader openPayload(byte[] bytes, int offset) {
        return new ByteReader(bytes, offset + 1, bytes.length - offset - 1);
    }

    private void addPredicate(Operator operator, Object operand) {
        boolean isLowerBound = operator == Operator.GT || operator == Operator.GTE || operator == Operator.EQ;
        boolean isUpperBound = operator == Operator.LT || operator == Operator.LTE || operator == Operator.EQ;
        boolean isStrict = operator == Operator.GT || operator == Operator.LT;
        boolean isBound = isLowerBound || isUpperBound;
        boolean isIntegral = GremlinValues.isIntegral(operand);
        Instant instant = operand instanceof OffsetDateTime date
                ? date.toInstant()
                : operand instanceof Date date ? Dates.toInstant(date) : Instant.MAX;
        coversIntegers &= isBound && isIntegral;
        coversDoubles &= isBound && operator != Operator.EQ && (isIntegral || operand instanceof Double);
        coversInstants &= isBound && Math.abs(instant.getEpochSecond()) < MAX_EPOCH_SECONDS;
        if (coversIntegers || coversInstants) {
            long bound = coversIntegers
                    ? ((Number) operand).longValue()
                    : instant.getEpochSecond() * NANOS_PER_SECOND + instant.getNano();
            restrictIntegers(isLowerBound, isUpperBound, isStrict, bound);
        }
        if (coversDoubles) {
            restrictDoubles(isLowerBound, isStrict, ((Number) operand).doubleValue());
        }
    }

    private void restrictIntegers(boolean isLowerBound, boolean isUpperBound, boolean isStrict, long bound) {
        if (isStrict && bound == (isLowerBound ? Long.MAX_VALUE : Long.MIN_VALUE)) {
            min = Long.MAX_VALUE;
            max = Long.MIN_VALUE;
            return;
        }
        min = isLowerBound ? Math.max(min, isStrict ? bound + 1 : bound) : min;
        max = isUpperBound ? Math.min(max, isStrict ? bound - 1 : bound) : max;
    }

    /** {@link Math#max} and {@link Math#min} keep a NaN. */
    private void restrictDoubles(boolean isLowerBound, boolean isStrict, double bound) {
        if (isStrict && bound == (isLowerBound ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY)) {
            minDouble = Double.NaN;
        } else if (isLowerBound) {
            minDouble = Math.max(minDouble, isStrict ? Math.nextUp(bound) : bound);
        } else {
            maxDouble = Math.min(maxDouble, isStrict ? Math.nextDown(bound) : bound);
        }
    }
}
