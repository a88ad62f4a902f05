package io.stratagraph.front.plan;

import org.jspecify.annotations.Nullable;

/**
 * Abandons the fast path, at compile time or at run time. Nothing has been applied or sent, so the caller runs the same
 * query on the general path, which also produces TinkerPop's error if the query is wrong. Carries no stack trace.
 */
final class DeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DeclinedException(String reason) {
        super(reason, null, false, false);
    }

    /** Returns {@code value} as a {@code type}, and declines if it is null or of another type. */
    static <T> T castOrDecline(@Nullable Object value, Class<T> type) {
        if (!type.isInstance(value) || value == null) {
            throw new DeclinedException("Expected a value of type " + type.getSimpleName());
        }
        return type.cast(value);
    }

    static void declineUnless(boolean condition, String reason) {
        if (!condition) {
            throw new DeclinedException(reason);
        }
    }
}
