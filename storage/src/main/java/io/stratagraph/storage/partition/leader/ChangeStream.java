package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells front servers which keys a leader locks, and with what outcome it releases them. It records nothing unless a front server
 * has synced recently, and no write waits for one.
 *
 * <p>A locked event is appended in the step that chooses the transaction's {@code minCommitTimestamp}. A sync is admitted like a
 * read, so its response has every write that can commit at or below its closed timestamp.
 */
public final class ChangeStream {
    /** An event is kept for one to two periods, and the log for two periods after the last sync. */
    private static final long ROTATION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LeaderTerm term;
    private @Nullable StreamLog log;
    private StreamMethods.@Nullable ListLayout layout;
    private long lastRotationNanos;
    private long lastSyncNanos;

    ChangeStream(LeaderTerm term) {
        this.term = term;
    }

    /** Serves one cursor of {@code request}. */
    public StreamMethods.Result sync(StreamMethods.SyncRequest request, StreamMethods.Cursor cursor) {
        if (!term.state.getEpochState().servesEpoch(request.epoch())
                || !term.state.getOwnedSlots().equals(cursor.slots())) {
            return new StreamMethods.NotLeader(term.getLeaderHint());
        }
        lastSyncNanos = term.getNanos();
        NameDictionary names = term.state.getGraph().getNames();
        StreamMethods.ListLayout currentLayout = new StreamMethods.ListLayout(
                term.state.getSchema().edgeOrders(), term.state.getGraph().listMigratingLabels());
        if (log == null || !currentLayout.equals(layout)) {
            long streamId = term.context.loop().getRandom().nextLong(StreamMethods.NO_STREAM + 1, Long.MAX_VALUE);
            log = new StreamLog(streamId, new ChangeEvents(names::encode));
            layout = currentLayout;
            lastRotationNanos = lastSyncNanos;
        }
        term.clock.admitRead(request.timestamp());
        long position = log.findStartPosition(request.readerId(), cursor);
        boolean isRestart = position == StreamLog.NO_POSITION;
        long startPosition = isRestart ? log.getEndPosition() : position;
        return new StreamMethods.Events(
                log.id,
                isRestart,
                startPosition,
                log.copyEvents(startPosition),
                term.clock.getClosedTimestamp(),
                term.locks.getOldestWriteTimestamp(),
                term.locks.getNewestTimestamp(),
                isRestart || names.getSize() != cursor.nameCount() ? names.listNames() : null,
                isRestart ? layout : null);
    }

    void onLocked(PreparedTransaction transaction) {
        if (log != null && !transaction.getMutations().isEmpty()) {
            log.appendLocked(
                    transaction.getId(),
                    transaction.getMinCommitTimestamp(),
                    transaction.getMutations(),
                    transaction.getRecord().getByteCount());
        }
    }

    /** A decision to commit is final, so readers learn it before it is applied. */
    void onCommitDecided(PendingTransaction transaction) {
        if (log != null && !transaction.prepared.getMutations().isEmpty()) {
            log.appendReleased(transaction.prepared.getId(), transaction.getCommitTimestamp());
        }
    }

    /** Requires that the outcome of {@code transaction} was just applied. */
    void onUnlocked(PendingTransaction transaction) {
        if (log != null
                && !transaction.isCommitted()
                && !transaction.prepared.getMutations().isEmpty()) {
            TransactionStatus status =
                    term.state.findStatus(transaction.prepared.getRecord().key());
            log.appendReleased(
                    transaction.prepared.getId(),
                    status instanceof TransactionStatus.Committed committed
                            ? committed.commitTimestamp()
                            : ChangeEvents.ABORTED);
        }
    }

    /** Discards old events, which may hold erased values, and the whole log once it has no reader. */
    void trimLog() {
        long nowNanos = term.getNanos();
        if (nowNanos - lastSyncNanos > 2 * ROTATION_PERIOD_NANOS) {
            log = null;
        } else if (log != null && nowNanos - lastRotationNanos >= ROTATION_PERIOD_NANOS) {
            lastRotationNanos = nowNanos;
            log.rotateSegments();
        }
    }
}
