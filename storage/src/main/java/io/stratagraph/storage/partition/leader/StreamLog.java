package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.StreamMethods;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;

/**
 * The recent events of one change stream, each encoded once for all readers. Its size does not depend on the readers: one that
 * falls behind {@code startPosition} must start again. Performs no I/O.
 */
final class StreamLog {
    /** The log holds two segments. A transaction may extend one to twice this size. */
    static final int SEGMENT_BYTES = 1 << 20;

    /** Encoding more keys would delay the loop, so a larger transaction restarts all readers. */
    static final int MAX_MUTATION_COUNT = 16_384;

    /** What {@link #findStartPosition} returns for a cursor that cannot be continued. */
    static final long NO_POSITION = -1;

    /** A larger transaction invalidates its keys instead of updating them. */
    private static final int MAX_INCLUDED_RECORD_BYTES = 32 << 10;

    private static final int MAX_READER_COUNT = 1_024;

    final long id;

    /** The end of the last response to each reader, least recent first. Losing one only repeats events. */
    private final Long2LongLinkedOpenHashMap sentPositions = new Long2LongLinkedOpenHashMap();

    private final ChangeEvents encoder;
    private ByteWriter olderSegment = new ByteWriter();
    private ByteWriter newerSegment = new ByteWriter();

    /** The position of the first byte of {@code olderSegment}. */
    private long startPosition;

    StreamLog(long id, ChangeEvents encoder) {
        this.id = id;
        this.encoder = encoder;
    }

    long getEndPosition() {
        return startPosition + olderSegment.getSize() + newerSegment.getSize();
    }

    void appendLocked(long transactionId, long minCommitTimestamp, List<Mutation> mutations, int recordBytes) {
        if (mutations.size() > MAX_MUTATION_COUNT) {
            restartReaders();
            return;
        }
        boolean includesChanges = recordBytes <= MAX_INCLUDED_RECORD_BYTES;
        encoder.writeLocked(newerSegment, transactionId, minCommitTimestamp, mutations, includesChanges);
        limitSize();
    }

    void appendReleased(long transactionId, long commitTimestamp) {
        ChangeEvents.writeReleased(newerSegment, transactionId, commitTimestamp);
        limitSize();
    }

    /** Discards the older segment, and starts a new one. */
    void rotateSegments() {
        startPosition += olderSegment.getSize();
        olderSegment = newerSegment;
        newerSegment = new ByteWriter();
    }

    /** Returns where the response to {@code cursor} starts, or {@link #NO_POSITION}, and records that it reaches the end. */
    long findStartPosition(long readerId, StreamMethods.Cursor cursor) {
        long sentPosition = sentPositions.putAndMoveToLast(readerId, getEndPosition());
        if (sentPositions.size() > MAX_READER_COUNT) {
            sentPositions.removeFirstLong();
        }
        if (cursor.streamId() != id || cursor.position() < startPosition) {
            return NO_POSITION;
        }
        return cursor.isPipelined() ? Math.max(cursor.position(), sentPosition) : cursor.position();
    }

    /** Returns the events from {@code position} on, which the log must hold. */
    byte[] copyEvents(long position) {
        byte[] events = new byte[(int) (getEndPosition() - position)];
        int newerCount = Math.min(events.length, newerSegment.getSize());
        int olderCount = events.length - newerCount;
        System.arraycopy(olderSegment.getBuffer(), olderSegment.getSize() - olderCount, events, 0, olderCount);
        System.arraycopy(newerSegment.getBuffer(), newerSegment.getSize() - newerCount, events, olderCount, newerCount);
        return events;
    }

    private void limitSize() {
        if (newerSegment.getSize() > 2 * SEGMENT_BYTES) {
            restartReaders();
        } else if (newerSegment.getSize() >= SEGMENT_BYTES) {
            rotateSegments();
        }
    }

    /** Skips a position, so that even a reader at the end notices the omitted event. */
    private void restartReaders() {
        rotateSegments();
        rotateSegments();
        startPosition++;
    }
}
