package io.stratagraph.model.schema;

import java.time.OffsetDateTime;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The rules by which an index derives keys and claims from values. Every replica derives its own intent records while it
 * applies the log, so the rules of a format never change, and an index changes its format only at a schema entry. The
 * ordinal is stored.
 */
@SuppressWarnings("JavaUtilDate") // 3.7 drivers send Date.
public enum KeyFormat {
    /** Release 0.1.0: date types, offsets, the sign of zero and spellings of an address differ; words are lower-cased. */
    LITERAL,
    /** Equal values have one key and one claim, and so have the spellings of a word. An address has one claim. */
    CANONICAL;

    /** Returns whether {@link #LITERAL} may give another claim to a value that equals {@code value}. */
    public static boolean hasSeveralLiteralClaims(IndexType type, Object value) {
        return switch (type) {
            case DATETIME, IP -> true;
            case DOUBLE -> ((Number) value).doubleValue() == 0;
            case STRING, LONG, BOOLEAN, TEXT -> false;
        };
    }

    boolean fits(IndexType type, Object value) {
        return type.fits(value)
                && (this == CANONICAL
                        || type != IndexType.LONG
                        || Double.compare(((Number) value).doubleValue(), -0.0) != 0);
    }

    /** Returns the key of {@code value}, or the {@link IndexKeys#TYPE_MISMATCH} key if it does not fit. */
    byte[] encodeKey(IndexType type, Object value) {
        if (this == CANONICAL) {
            return type.encodeKey(value);
        }
        if (!fits(type, value)) {
            return IndexKeys.encodeTag(IndexKeys.TYPE_MISMATCH);
        }
        return switch (value) {
            case Date date -> IndexKeys.encodeDate(date.getTime());
            case OffsetDateTime dateTime -> IndexKeys.encodeDateTime(dateTime.toInstant(), dateTime.getOffset());
            case Number number when type == IndexType.DOUBLE -> IndexKeys.encodeDouble(number.doubleValue());
            default -> type.encodeKey(value);
        };
    }

    /** Returns the bytes that a unique index claims for the fitting value whose key is {@code key}. */
    byte[] convertToClaim(IndexType type, byte[] key) {
        return this == CANONICAL && type == IndexType.IP
                ? IndexKeys.encodeAddress(Objects.requireNonNull(IpAddresses.parse(IndexKeys.decodeString(key))))
                : key;
    }

    /** Emits the keys that {@code value} has besides {@link #encodeKey}, possibly with repeats. */
    void encodeDerivedKeys(IndexType type, Object value, Consumer<byte[]> sink) {
        if (type == IndexType.IP && value instanceof String text) {
            byte[] address = IpAddresses.parse(text);
            if (address != null) {
                sink.accept(IndexKeys.encodeAddress(address));
            }
        } else if (type == IndexType.TEXT && value instanceof String text) {
            List<String> terms = this == CANONICAL ? Words.listTerms(text) : Words.listLowerCaseTokens(text);
            terms.forEach(term -> sink.accept(IndexKeys.encodeString(IndexKeys.WORD, term)));
        }
    }
}
