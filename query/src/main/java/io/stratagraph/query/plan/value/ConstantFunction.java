package io.stratagraph.query.plan.value;

import org.jspecify.annotations.Nullable;

/** Maps every value to {@code constant}. It is no lambda, so that a cached plan can replace the constant. */
public record ConstantFunction(@Nullable Object constant) implements ValueFunction {
    @Override
    public @Nullable Object apply(@Nullable Object value) {
        return constant;
    }
}
