package io.stratagraph.storage.partition.state;

import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.SharedMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that applying log entries takes on one loop, whatever the number of its replicas. An entry waits for the
 * budget and never fails: write-back, which frees the budget, needs none of it.
 */
public final class ApplyBudget {
    /** Each replica has this much for itself. It is above the size at which a write-back starts at once. */
    private static final long OWN_DIRTY_BYTES = 2 * StateWriter.WRITE_THRESHOLD_BYTES;

    /** More would only lengthen a write-back. */
    private static final long MAX_SHARED_DIRTY_BYTES = 64 << 20;

    private final long limitBytes;
    private final SharedMemory temporaryMemory;
    private final List<Share> waitingShares = new ArrayList<>();

    /** The sum of {@link Share#excessBytes}. It exceeds {@code limitBytes} by at most one run of entries per replica. */
    private long sharedDirtyBytes;

    /** The one replica that may hold the rows of a large entry. */
    private @Nullable Share largeEntryOwner;

    public ApplyBudget(MemoryPool pool) {
        temporaryMemory = pool.getTemporaryMemory();
        limitBytes = Math.min(pool.getLimitBytes() / 2, MAX_SHARED_DIRTY_BYTES);
    }

    /** Returns whether the state store is so far behind that large entries wait. */
    public boolean isExhausted() {
        return sharedDirtyBytes > limitBytes;
    }

    Share openShare() {
        return new Share();
    }

    private void resumeWaitingShares() {
        if (!waitingShares.isEmpty()) {
            List<Share> resumed = List.copyOf(waitingShares);
            waitingShares.clear();
            resumed.forEach(Share::resumeApplying);
        }
    }

    /** One replica's use of the budget. */
    public final class Share implements AutoCloseable {
        /** The dirty bytes above {@link #OWN_DIRTY_BYTES}. */
        private long excessBytes;

        private long temporaryBytes;
        private @Nullable Runnable onReady;

        /** Returns whether even the small entries of this replica wait for the state store. */
        public boolean isPaused() {
            return excessBytes > 0 && isExhausted();
        }

        /** Returns whether the next entry may be applied. If not, {@code readyListener} runs when it is worth asking again. */
        boolean tryBeginEntry(boolean isLarge, Runnable readyListener) {
            if (equals(largeEntryOwner) || (!isLarge && !isPaused())) {
                return true;
            }
            if (isLarge && largeEntryOwner == null && !isExhausted()) {
                largeEntryOwner = this;
                return true;
            }
            if (onReady == null) {
                waitingShares.add(this);
            }
            onReady = readyListener;
            return false;
        }

        /** Reserves {@code byteCount} of the node's memory until {@link #endEntry}. An entry that needs all of it runs alone. */
        boolean tryReserveCopies(long byteCount) {
            long neededBytes = Math.min(byteCount, temporaryMemory.getTotalBytes());
            boolean isReserved = temporaryMemory.tryBorrow(neededBytes);
            temporaryBytes += isReserved ? neededBytes : 0;
            return isReserved;
        }

        void endEntry(long dirtyBytes) {
            if (temporaryBytes > 0) {
                temporaryMemory.returnBytes(temporaryBytes);
                temporaryBytes = 0;
            }
            setDirtyBytes(dirtyBytes);
            if (equals(largeEntryOwner)) {
                largeEntryOwner = null;
                resumeWaitingShares();
            }
        }

        void setDirtyBytes(long dirtyBytes) {
            long growthBytes = Math.max(0, dirtyBytes - OWN_DIRTY_BYTES) - excessBytes;
            excessBytes += growthBytes;
            sharedDirtyBytes += growthBytes;
            if (growthBytes < 0) {
                resumeWaitingShares();
            }
        }

        @Override
        public void close() {
            waitingShares.remove(this);
            endEntry(0);
        }

        private void resumeApplying() {
            Runnable listener = Objects.requireNonNull(onReady);
            onReady = null;
            listener.run();
        }
    }
}
