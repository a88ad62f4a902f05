package io.stratagraph.query.execution.batch;

import org.jspecify.annotations.Nullable;

/** One row of a {@link TraverserBatch}, for an operator that keeps it longer than its batch. */
public record Row(
        @Nullable Object value,
        int invocation,
        long bulk,
        @Nullable PathNode path,
        @Nullable Object sack) {
    /** The approximate heap size of a row and its share of the path, without the value. */
    public static final int OVERHEAD_BYTES = 96;

    public Row withBulk(long newBulk) {
        return newBulk == bulk ? this : new Row(value, invocation, newBulk, path, sack);
    }
}
