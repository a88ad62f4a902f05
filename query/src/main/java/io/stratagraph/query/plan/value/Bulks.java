package io.stratagraph.query.plan.value;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.QueryLimits;

/** Arithmetic on the number of equal traversers that one stands for. An overflow is an {@code INVALID_REQUEST}. */
public final class Bulks {
    private Bulks() {}

    public static long addBulks(long left, long right) {
        if (right > Long.MAX_VALUE - left) {
            throw createOverflowError();
        }
        return left + right;
    }

    public static long multiplyBulks(long left, long right) {
        long product = left * right;
        if (product < 0 || Math.multiplyHigh(left, right) != 0) {
            throw createOverflowError();
        }
        return product;
    }

    private static StratagraphException createOverflowError() {
        return QueryLimits.newLimitError(
                "paths through one step; a dedup() between the hops keeps one path per vertex", Long.MAX_VALUE);
    }
}
