package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.codec.ByteWriter;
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
 * read, so its response has every write of interest that can commit at or below its closed timestamp.
 */
public final class ChangeStream {
    /** An event is kept for one to two periods, and a reader for two periods after its last sync. */
    private static final long ROTATION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int MAX_INITIAL_RESPONSE_BYTES = 512;

    private record Stream(StreamLog log, StreamReaders readers, StreamMethods.ListLayout layout) {}

    private final LeaderTerm term;

    /** No earlier leader of this history has closed a higher timestamp. A reader that has one may have cached writes that were lost. */
    private final long inheritedLease;

    private @Nullable Stream stream;
    private long lastRotationNanos;

    ChangeStream(LeaderTerm term) {
        this.term = term;
        this.inheritedLease = term.state.getLeaseTimestamp();
    }

    /** Serves one cursor of {@code request}. */
    public StreamMethods.Result sync(StreamMethods.SyncRequest request, StreamMethods.Cursor cursor) {
        if (!term.state.getEpochState().servesEpoch(request.epoch())
                || !term.state.getOwnedSlots().equals(cursor.slots())) {
            return new StreamMethods.NotLeader(term.getLeaderHint());
        }
        NameDictionary names = term.state.getGraph().getNames();
        StreamMethods.ListLayout currentLayout = new StreamMethods.ListLayout(
                term.state.getSchema().edgeOrders(), term.state.getGraph().listMigratingLabels());
        if (stream == null || !currentLayout.equals(stream.layout)) {
            stream = new Stream(
                    new StreamLog(new ChangeEvents(names::encode)),
                    new StreamReaders(term.context.loop().getRandom()),
                    currentLayout);
            lastRotationNanos = term.getNanos();
        }
        term.clock.admitRead(request.timestamp());
        StreamReaders.Reader reader = stream.readers.acceptCursor(request, cursor, term.getNanos());
        long endPosition = stream.log.getEndPosition();
        long position = reader.advancePosition(cursor, endPosition);
        boolean isRestart = cursor.streamId() != reader.streamId || !stream.log.holdsPosition(cursor.position());
        long startPosition = isRestart ? endPosition : position;
        long closedTimestamp = term.clock.getClosedTimestamp();
        ByteWriter events = new ByteWriter(Math.clamp(endPosition - startPosition, 0, MAX_INITIAL_RESPONSE_BYTES));
        stream.log.selectEvents(
                startPosition, reader.interest, new ChangeEvents.Writer(events, startPosition, closedTimestamp));
        StreamMethods.ResumePoint resumePoint = cursor.resumePoint();
        return new StreamMethods.Events(
                reader.streamId,
                isRestart,
                startPosition,
                endPosition,
                events.toByteArray(),
                closedTimestamp,
                term.locks.getOldestWriteTimestamp(),
                term.locks.getNewestTimestamp(),
                isRestart || names.getSize() != cursor.nameCount() ? names.listNames() : null,
                isRestart ? currentLayout : null,
                isRestart
                                && resumePoint != null
                                && (reader.hasFollowedStream || resumePoint.closedTimestamp() <= inheritedLease)
                                && stream.readers.tryResetInterest(reader, request, resumePoint.tests())
                        ? new MissedWriteFinder(term, resumePoint).findMissedWrites()
                        : null);
    }

    void onLocked(PreparedTransaction transaction) {
        if (stream != null && !transaction.getMutations().isEmpty()) {
            stream.log.appendLocked(
                    transaction.getId(),
                    transaction.getMinCommitTimestamp(),
                    transaction.getMutations(),
                    transaction.getRecord().getByteCount(),
                    stream.readers::passesTest);
        }
    }

    /** A decision to commit is final, so readers learn it before it is applied. */
    void onCommitDecided(PendingTransaction transaction) {
        appendReleased(transaction.prepared, transaction.getCommitTimestamp());
    }

    /** Requires that the outcome of {@code transaction} was just applied. */
    void onUnlocked(PendingTransaction transaction) {
        if (stream != null && !transaction.isCommitted()) {
            TransactionStatus status =
                    term.state.findStatus(transaction.prepared.getRecord().key());
            appendReleased(
                    transaction.prepared,
                    status instanceof TransactionStatus.Committed committed
                            ? committed.commitTimestamp()
                            : ChangeEvents.ABORTED);
        }
    }

    /** Discards old events, which may hold erased values, and the whole log once it has no reader. */
    void trimLog() {
        if (stream == null) {
            return;
        }
        long nowNanos = term.getNanos();
        stream.readers.removeReadersSilentSince(nowNanos - 2 * ROTATION_PERIOD_NANOS);
        if (stream.readers.isEmpty()) {
            stream = null;
        } else if (nowNanos - lastRotationNanos >= ROTATION_PERIOD_NANOS) {
            lastRotationNanos = nowNanos;
            stream.log.rotateSegments();
        }
    }

    private void appendReleased(PreparedTransaction transaction, long commitTimestamp) {
        if (stream != null && !transaction.getMutations().isEmpty()) {
            stream.log.appendReleased(transaction.getId(), commitTimestamp, transaction.getMutations());
        }
    }
}
