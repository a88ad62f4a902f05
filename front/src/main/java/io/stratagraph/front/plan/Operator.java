package io.stratagraph.front.plan;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One step of a running pipeline. Batches of rows are pushed from the first operator to the last, and demand flows the
 * other way, so that a limit stops the reads before it.
 *
 * <p>The caller makes one call at a time, waits for its future, and calls {@link #finish} exactly once, last. Rows of
 * one group stay in traversal order; rows of different groups may interleave.
 */
interface Operator {
    long UNBOUNDED = Long.MAX_VALUE;

    /** The result of a call that completed synchronously. */
    CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    /** Consumes {@code rows}. The operator may keep the list but does not modify it. */
    CompletableFuture<Void> push(List<Row> rows);

    /** Signals the end of the input. */
    CompletableFuture<Void> finish();

    /**
     * Returns 0 if no further row of {@code group} can change the outcome. Any other value only estimates how many rows
     * are useful, and sizes the next read.
     */
    long getDemand(int group);
}
