package io.stratagraph.storage.partition.read;

import io.stratagraph.storage.partition.lock.LockTable;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.WaitList;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one replica's applied state is complete for a read. That is so once {@link #admitTimestamp} has returned true
 * and {@link #getLocks} has no write that could change the result. From then on, the set of such writes can only shrink.
 */
public interface ReadGate {
    /** Registers a read, and returns whether every write that can commit at or below it is applied or in {@link #getLocks}. */
    boolean admitTimestamp(long readTimestamp);

    LockTable getLocks();

    /** Resumes {@code read} when more timestamps are admitted, after its deadline, or when the gate closes. */
    void waitForTimestamp(WaitList.Waiter read);

    /** Resumes {@code read} when {@code blocker} is known to have committed, when its outcome is applied, after its deadline, or when the gate closes. */
    void waitForTransaction(PendingTransaction blocker, WaitList.Waiter read);

    /** Returns true once the gate admits no further read. */
    boolean isClosed();

    boolean isLeader();

    @Nullable
    String getLeaderHint();
}
