package io.stratagraph.query.plan.value;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The function of {@code project}, and of {@code select} with several keys. */
public final class Projection implements Combiner {
    private final List<String> keys;
    private final String[] keyArray;

    private final boolean requiresAll;

    public Projection(List<String> keys, boolean requiresAll) {
        this.requiresAll = requiresAll;
        this.keys = keys;
        this.keyArray = keys.toArray(new String[0]);
    }

    /** Returns one key per operand. */
    public List<String> getKeys() {
        return keys;
    }

    /** Returns whether an absent operand drops the row, instead of its entry. */
    public boolean requiresAll() {
        return requiresAll;
    }

    @Override
    public Object combine(@Nullable Object[] operands) {
        return requiresAll && !Values.areAllPresent(operands)
                ? Values.ABSENT
                : ProjectedMap.createMap(keyArray, operands);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Projection projection
                && keys.equals(projection.keys)
                && requiresAll == projection.requiresAll;
    }

    @Override
    public int hashCode() {
        return keys.hashCode();
    }
}
