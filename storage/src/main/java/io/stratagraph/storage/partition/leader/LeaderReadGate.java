package io.stratagraph.storage.partition.leader;

import io.stratagraph.storage.partition.lock.LockTable;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.WaitList;
import io.stratagraph.storage.partition.read.ReadGate;
import org.jspecify.annotations.Nullable;

/**
 * Admits a leader's reads. A read raises {@code maxTimestamp}, so that later prepares commit above it. It then waits for the
 * lease and for the writes to its own keys that were already pending.
 */
record LeaderReadGate(LeaderTerm term) implements ReadGate {
    @Override
    public boolean admitTimestamp(long readTimestamp) {
        return term.clock.admitRead(readTimestamp);
    }

    @Override
    public LockTable getLocks() {
        return term.locks;
    }

    @Override
    public void waitForTimestamp(WaitList.Waiter read) {
        term.waitForClock(read);
    }

    @Override
    public void waitForTransaction(PendingTransaction blocker, WaitList.Waiter read) {
        term.waitForTransaction(blocker, read);
    }

    @Override
    public boolean isClosed() {
        return term.isEnded();
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public @Nullable String getLeaderHint() {
        return term.getLeaderHint();
    }
}
