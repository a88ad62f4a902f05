package io.stratagraph.query.plan.compiler;

import org.jspecify.annotations.Nullable;

/**
 * Abandons the compilation of a query, which then runs on the fallback. That also produces TinkerPop's error if the query
 * is wrong. The message holds nothing of the query. Carries no stack trace.
 */
final class UnsupportedStepException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnsupportedStepException(String reason) {
        super(reason, null, false, false);
    }

    static <V> V requireType(@Nullable Object argument, Class<V> type) {
        if (argument == null || !type.isInstance(argument)) {
            throw new UnsupportedStepException("an argument is not of type " + type.getSimpleName());
        }
        return type.cast(argument);
    }

    static void requireSupport(boolean condition, String reason) {
        if (!condition) {
            throw new UnsupportedStepException(reason);
        }
    }
}
