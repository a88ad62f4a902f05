package io.stratagraph.query.plan.value;

import org.jspecify.annotations.Nullable;

/** Maps the value of a traverser to a result, or to {@link Values#ABSENT}. */
@FunctionalInterface
public interface ValueFunction {
    @Nullable
    Object apply(@Nullable Object value);
}
