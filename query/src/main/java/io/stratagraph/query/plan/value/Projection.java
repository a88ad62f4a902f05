package io.stratagraph.query.plan.value;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The function of {@code project}. */
public final class Projection implements Combiner {
    private final List<String> keys;
    private final String[] keyArray;

    public Projection(List<String> keys) {
        this.keys = keys;
        this.keyArray = keys.toArray(new String[0]);
    }

    /** Returns one key per operand. */
    public List<String> getKeys() {
        return keys;
    }

    @Override
    public Object combine(@Nullable Object[] operands) {
        return ProjectedMap.createMap(keyArray, operands);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Projection projection && keys.equals(projection.keys);
    }

    @Override
    public int hashCode() {
        return keys.hashCode();
    }
}
