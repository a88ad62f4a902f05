package io.stratagraph.model.schema;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.Locale;

/** The values that an index accepts, and their keys. The order of the constants is part of the stored format. */
public enum IndexType {
    STRING,
    /** Whole numbers of any Java type. */
    LONG,
    /** Numbers of any Java type that a double represents exactly. */
    DOUBLE,
    BOOLEAN,
    DATETIME,
    /** Strings that are IPv4 or IPv6 addresses; indexed as a string and as an address. */
    IP,
    /** Strings; indexed whole and by word. */
    TEXT;

    /** Gremlin compares a float with an int as two floats, which is exact only below this magnitude. */
    public static final double FLOAT_INTEGER_LIMIT = 0x1p24;
    /** Gremlin compares a double with a long as two doubles, which is exact only below this magnitude. */
    public static final double DOUBLE_INTEGER_LIMIT = 0x1p53;

    /** Returns the name in a schema file. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether a write may store {@code value} in a property with an index of this type. */
    public boolean fits(Object value) {
        return switch (this) {
            case STRING, TEXT -> value instanceof String;
            case LONG -> value instanceof Number number && isExactLong(number);
            case DOUBLE -> value instanceof Number number && isExactDouble(number);
            case BOOLEAN -> value instanceof Boolean;
            case DATETIME -> value instanceof OffsetDateTime || value instanceof Date;
            case IP -> value instanceof String text && IpAddresses.parse(text) != null;
        };
    }

    /**
     * Returns the key of {@code value}, or the {@link IndexKeys#TYPE_MISMATCH} key if it does not fit. Equal values
     * have the same key, as {@link KeyFormat#CANONICAL} requires.
     */
    @SuppressWarnings("JavaUtilDate") // 3.7 drivers send Date.
    public byte[] encodeKey(Object value) {
        if (!fits(value)) {
            return IndexKeys.encodeTag(IndexKeys.TYPE_MISMATCH);
        }
        return switch (this) {
            case STRING, TEXT, IP -> IndexKeys.encodeString(IndexKeys.STRING, (String) value);
            case LONG -> IndexKeys.encodeLong(((Number) value).longValue());
            case DOUBLE -> IndexKeys.encodeDouble(((Number) value).doubleValue() + 0.0); // -0.0 + 0.0 is 0.0.
            case BOOLEAN -> IndexKeys.encodeBoolean((Boolean) value);
            case DATETIME ->
                IndexKeys.encodeDateTime(
                        value instanceof Date date
                                ? Instant.ofEpochMilli(date.getTime())
                                : ((OffsetDateTime) value).toInstant(),
                        ZoneOffset.UTC);
        };
    }

    /** Returns whether a value has keys besides {@link #encodeKey}. */
    boolean hasDerivedKeys() {
        return this == IP || this == TEXT;
    }

    private static boolean isExactLong(Number number) {
        return switch (number) {
            case Float value -> isWholeBelow(value, FLOAT_INTEGER_LIMIT);
            case Double value -> isWholeBelow(value, DOUBLE_INTEGER_LIMIT);
            case BigInteger value -> value.bitLength() < Long.SIZE;
            case BigDecimal value -> isExactDouble(value) && isWholeBelow(value.doubleValue(), DOUBLE_INTEGER_LIMIT);
            default -> true;
        };
    }

    private static boolean isWholeBelow(double value, double limit) {
        return Math.abs(value) < limit && value == Math.rint(value);
    }

    private static boolean isExactDouble(Number number) {
        double value = number.doubleValue();
        return switch (number) {
            case Long ignored -> Math.abs(value) < DOUBLE_INTEGER_LIMIT;
            case BigInteger ignored -> Math.abs(value) < DOUBLE_INTEGER_LIMIT;
            case BigDecimal decimal ->
                Double.isFinite(value) && BigDecimal.valueOf(value).compareTo(decimal) == 0;
            default -> true;
        };
    }
}
