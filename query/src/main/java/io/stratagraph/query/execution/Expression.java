package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.PathNode;
import org.jspecify.annotations.Nullable;

/** Steps with at most one result, compiled for one scope, that run on one traverser without operators or batches. */
@FunctionalInterface
interface Expression {
    /** The result when a step needs a read or has several results. */
    Object NEEDS_OPERATORS = new Object();

    /** Returns the result, which may be absent, for the traverser at {@code value}. */
    @Nullable
    Object evaluate(@Nullable Object value, @Nullable PathNode path, @Nullable Object sack);

    static boolean needsOperators(@Nullable Object result) {
        return NEEDS_OPERATORS.equals(result);
    }
}
