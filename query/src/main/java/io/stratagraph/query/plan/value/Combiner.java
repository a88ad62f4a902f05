package io.stratagraph.query.plan.value;

import org.jspecify.annotations.Nullable;

/** Maps the results of several child traversals to one, or to {@link Values#ABSENT}. It must not keep the array. */
@FunctionalInterface
public interface Combiner {
    @Nullable
    Object combine(@Nullable Object[] operands);

    /** Returns whether it can fail for operands of which each succeeds beside other operands. */
    default boolean mayFailForCombination() {
        return false;
    }

    /** Returns whether it can fail for some numbers and succeed for others. */
    default boolean mayFailForNumbers() {
        return false;
    }

    /** A combiner that {@link #mayFailForCombination}. */
    @FunctionalInterface
    interface Fallible extends Combiner {
        @Override
        default boolean mayFailForCombination() {
            return true;
        }
    }
}
