package io.stratagraph.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.model.codec.typed.ValueCodec;
import java.time.Duration;

/** The limits of one transaction. A request past one of them fails whole as {@code INVALID_REQUEST}. */
public final class TransactionLimits {
    /** Counts each added, changed or removed vertex, vertex property and edge, the edges of dropped vertices too. */
    public static final int MAX_WRITE_COUNT = 100_000;

    /** Bounds the names and values that a transaction writes. */
    public static final int MAX_WRITE_BYTES = 16 << 20;

    public static final int MAX_VALUE_BYTES = 1 << 20;

    /** Bounds the vertex ids in the postings of the indexed texts that a transaction writes. No id of up to 128 bytes reaches it. */
    public static final long MAX_POSTING_BYTES = 1100L << 20;

    /** Applies to labels, property keys and idempotency keys, in characters. */
    public static final int MAX_NAME_LENGTH = 1024;

    /** Bounds the keys and adjacency ranges that a write transaction reads. */
    public static final int MAX_READ_CONDITION_COUNT = 500_000;

    /** How long an idempotency key and its result are kept, at least. */
    public static final Duration IDEMPOTENCY_RETENTION = Duration.ofHours(24);

    private TransactionLimits() {}

    /** Checks {@code name} and returns its length. */
    static int measureName(String kind, String name) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            throw StratagraphException.invalidRequest(
                    "The %s has length=%d, outside 1..%d".formatted(kind, name.length(), MAX_NAME_LENGTH));
        }
        return UnicodeText.requireWellFormed(name).length();
    }

    /** Checks that {@code value} can be stored, and returns its approximate encoded size. */
    static int measureValue(String key, Object value, int maxBytes) {
        if (value instanceof Long || value instanceof Integer || value instanceof Double || value instanceof Boolean) {
            return Long.BYTES;
        }
        return value instanceof String text && text.length() <= MAX_NAME_LENGTH
                ? UnicodeText.requireWellFormed(text).length()
                : encodeValue(key, value, maxBytes).length;
    }

    /** Returns {@code value} as a later read returns it. */
    public static Object convertToStoredForm(String key, Object value) {
        return ValueCodec.INSTANCE.fromBytes(encodeValue(key, value, MAX_VALUE_BYTES));
    }

    private static byte[] encodeValue(String key, Object value, int maxBytes) {
        byte[] encoded = ValueCodec.tryEncodeValue(value, maxBytes);
        if (encoded == null) {
            throw StratagraphException.invalidRequest(
                    "The value of key=%s has a size above maxValueBytes=%d".formatted(key, maxBytes));
        }
        return encoded;
    }
}
