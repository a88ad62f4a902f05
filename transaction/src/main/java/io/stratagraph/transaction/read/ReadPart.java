package io.stratagraph.transaction.read;

import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.work.RequestContext;
import java.util.concurrent.CompletableFuture;

/** The share of a read that one partition serves. */
abstract class ReadPart {
    /** Whether the part has met an unavailable partition, first at {@code waitStartNanos}. */
    private boolean isWaiting;

    private long waitStartNanos;

    abstract int getPartition();

    abstract long getTimestamp();

    abstract RequestContext getContext();

    /** Returns the storage node's estimated work, in cached keys. */
    abstract int getCost();

    /** Returns the future of the whole read, which the failure of any part completes. */
    abstract CompletableFuture<?> getRead();

    /** Stores a result that is no refusal. Returns whether it was the read's last; the caller then calls {@link #continueRead}. */
    abstract boolean acceptResult(ReadResult result);

    abstract void continueRead();

    final void fail(Throwable error) {
        getRead().completeExceptionally(error);
    }

    /** Returns the time since the first call of this method, which is made when the partition is found unavailable. */
    final long measureWaitNanos(long nowNanos) {
        if (!isWaiting) {
            isWaiting = true;
            waitStartNanos = nowNanos;
        }
        return nowNanos - waitStartNanos;
    }
}
