package io.stratagraph.query.plan.value;

import org.jspecify.annotations.Nullable;

/** Maps the results of several child traversals to one, or to {@link Values#ABSENT}. It must not keep the array. */
@FunctionalInterface
public interface Combiner {
    @Nullable
    Object combine(@Nullable Object[] operands);
}
