package io.stratagraph.transaction.read;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A column with one object per key. */
public abstract sealed class DecodedValues<V extends @Nullable Object> extends ResultColumn<V>
        permits AdjacencyPages, ClaimValues, VertexRecords {
    private final @Nullable Object[] values;

    DecodedValues(int keyCount) {
        values = new Object[keyCount];
    }

    final void setValue(int index, @Nullable V value) {
        values[index] = value;
    }

    @Override
    final void discardValues() {
        Arrays.fill(values, null);
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // A complete read has set every value.
    public final V get(int index) {
        return (V) values[index];
    }

    @Override
    public final int size() {
        return values.length;
    }
}
