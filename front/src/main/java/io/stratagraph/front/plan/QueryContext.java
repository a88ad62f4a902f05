package io.stratagraph.front.plan;

import io.stratagraph.front.transaction.GraphReader;
import io.stratagraph.front.transaction.GraphTransaction;
import java.util.random.RandomGenerator;

/** The state that all operators of one run of a plan share. */
final class QueryContext {
    /**
     * Bounds the rows that a run creates, and so its memory and its time on the event loop. A larger query runs on the
     * general path, which streams, merges equal traversers and has its own threads.
     */
    static final int MAX_ROW_COUNT = 100_000;

    final GraphTransaction transaction;
    final GraphReader reader;
    final RandomGenerator random;
    private final boolean tracksPaths;
    private long rowCount;

    QueryContext(GraphTransaction transaction, RandomGenerator random, boolean tracksPaths) {
        this.transaction = transaction;
        this.reader = transaction.getReader();
        this.random = random;
        this.tracksPaths = tracksPaths;
    }

    /** Returns a row of {@code group} that has an empty path, and a value that no step accepts. */
    Row createStartRow(int group) {
        return new Row(this, group, tracksPaths ? PathNode.EMPTY : null);
    }

    void chargeRows(int count) {
        checkRows(count);
        rowCount += count;
    }

    /** Declines unless the budget has room for {@code count} more rows. For a step that multiplies its input. */
    void checkRows(long count) {
        DeclinedException.declineUnless(rowCount + count <= MAX_ROW_COUNT, "The query has too many rows");
    }
}
