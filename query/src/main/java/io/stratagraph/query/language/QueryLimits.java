package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;

/** The fixed limits of one request; docs/queries.md lists them. */
public final class QueryLimits {
    /** Bytes of one WebSocket message or HTTP body. */
    public static final int MAX_REQUEST_BYTES = 16 << 20;
    /** Depth of nested traversals, predicates and collections. */
    public static final int MAX_NESTING_DEPTH = 64;
    /** Steps and modulators of one request, child traversals included. */
    public static final int MAX_STEP_COUNT = 20_000;
    /** Branches of one {@code union}, {@code choose} or {@code branch} on the fallback. Several such steps share the cube of it. */
    public static final int MAX_FALLBACK_BRANCH_COUNT = 500;

    /** Items of all range literals of one script. */
    public static final int MAX_RANGE_ITEMS = 100_000;
    /** Values in one request; those of a binding count at each use. */
    public static final int MAX_VALUE_COUNT = 1_000_000;
    /** Digits of one number, and the magnitude of a decimal's exponent. */
    public static final int MAX_NUMBER_DIGITS = 10_000;

    private QueryLimits() {}

    /** Returns the refusal of a request that needs more than {@code limit} of {@code subject}. */
    public static StratagraphException newLimitError(String subject, long limit) {
        return StratagraphException.invalidRequest("the request exceeds the limit of " + limit + " " + subject);
    }

    public static void checkValueCount(int valueCount) {
        if (valueCount > MAX_VALUE_COUNT) {
            throw newLimitError("values", MAX_VALUE_COUNT);
        }
    }

    public static void checkDepth(int depth) {
        if (depth > MAX_NESTING_DEPTH) {
            throw newLimitError("nesting levels", MAX_NESTING_DEPTH);
        }
    }
}
