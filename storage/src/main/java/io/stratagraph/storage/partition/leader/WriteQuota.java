package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.storage.partition.state.ApplyBudget;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionState;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * The resources of a leader's transactions, each from the arrival of its prepare until it is rejected or its outcome is applied.
 * Large transactions are the first to be refused, and cannot take what small ones need.
 */
final class WriteQuota {
    static final int MAX_VERTEX_BYTES = VertexRecord.MAX_BYTES;

    /** A transaction is large once it holds or rewrites this much. */
    private static final int LARGE_BYTES = 64 << 10;

    /** A decoded mutation or condition with its lock, apart from its values. */
    private static final int BYTES_PER_ACCESS = 160;

    final ReplicaLimits replicaLimits;
    private final MemoryPool pool;
    private final ApplyBudget applyBudget;
    private final ApplyBudget.Share applyShare;
    private final Long2ObjectMap<Reservation> reservations = new Long2ObjectOpenHashMap<>();

    /** What large transactions will rewrite. It bounds how long a small one waits behind them in the log. */
    private long queuedRewriteBytes;

    WriteQuota(PartitionContext context, PartitionState state) {
        this.pool = context.runtime().getMemoryPool();
        this.replicaLimits = new ReplicaLimits(context, state.getPartition());
        this.applyBudget = context.applyBudget();
        this.applyShare = state.getApplyShare();
    }

    /** Returns about the heap that {@code record} takes while it is held both encoded and decoded. */
    static long estimateHeldBytes(PrepareRecord record) {
        return 2L * record.getByteCount()
                + (long) BYTES_PER_ACCESS * (record.getMutationCount() + record.getConditionCount());
    }

    /** Returns the most that the stored vertices of one transaction may have together. A loop applies one such at a time. */
    long getMaxRewriteBytes() {
        return replicaLimits.getLowestLimits().maxRewriteBytes();
    }

    /** Returns the most that one transaction can hold on each replica, if that is idle. */
    long getMaxHeldBytes() {
        return replicaLimits.getLowestLimits().maxHeldBytes();
    }

    /** Returns the most that one transaction can hold in all partitions that this node leads, if that is idle. */
    long getMaxNodeBytes() {
        return ReplicaLimits.computeLimits(pool).maxHeldBytes();
    }

    Reservation openReservation(long transactionId) {
        Reservation reservation = new Reservation(transactionId);
        reservations.put(transactionId, reservation);
        return reservation;
    }

    /** Returns the bytes that committing the transaction writes. One of an earlier term is assumed to be large. */
    long getApplyBytes(long transactionId) {
        Reservation reservation = reservations.get(transactionId);
        return reservation == null ? MAX_VERTEX_BYTES : reservation.applyBytes;
    }

    void releaseReservation(long transactionId) {
        Reservation reservation = reservations.remove(transactionId);
        if (reservation != null) {
            reservation.close();
            queuedRewriteBytes -= reservation.rewriteBytes;
        }
    }

    void close() {
        reservations.values().forEach(Reservation::close);
        reservations.clear();
    }

    static long getHeadroomBytes(MemoryPool pool) {
        return pool.getLimitBytes() / 8;
    }

    /** The share of one transaction. */
    final class Reservation {
        private final MemoryAccount account = pool.openAccount(null);
        private long rewriteBytes;
        private long applyBytes;
        private final long transactionId;
        private long demandBytes;

        Reservation(long transactionId) {
            this.transactionId = transactionId;
        }

        /** Records that the share needs {@code heldBytes}, and returns what the transaction's large shares on this node need together. */
        long recordDemand(long heldBytes) {
            if (heldBytes < LARGE_BYTES) {
                return heldBytes;
            }
            long addedBytes = heldBytes - demandBytes;
            demandBytes = heldBytes;
            return pool.addDemand(transactionId, addedBytes);
        }

        private void close() {
            account.close();
            if (demandBytes > 0) {
                pool.addDemand(transactionId, -demandBytes);
            }
        }

        long getHeldBytes() {
            return account.getReservedBytes();
        }

        void setApplyBytes(long byteCount) {
            applyBytes = byteCount;
        }

        boolean tryReserveMemory(long byteCount) {
            long headroomBytes = getHeldBytes() + byteCount < LARGE_BYTES ? 0 : getHeadroomBytes(pool);
            if (!account.tryReserve(byteCount + headroomBytes)) {
                return false;
            }
            account.release(headroomBytes);
            return true;
        }

        /** Returns whether the replicas can take {@code encodedBytes} of mutations that rewrite {@code rowBytes}, and counts them if so. */
        boolean tryReserveApply(long encodedBytes, long rowBytes) {
            long largeRowBytes = rowBytes < LARGE_BYTES ? 0 : rowBytes;
            if ((encodedBytes + rowBytes < LARGE_BYTES ? applyShare.isPaused() : applyBudget.isExhausted())
                    || (largeRowBytes > 0
                            && queuedRewriteBytes > 0
                            && queuedRewriteBytes + largeRowBytes > 2L * MAX_VERTEX_BYTES)) {
                return false;
            }
            rewriteBytes = largeRowBytes;
            queuedRewriteBytes += largeRowBytes;
            return true;
        }
    }
}
