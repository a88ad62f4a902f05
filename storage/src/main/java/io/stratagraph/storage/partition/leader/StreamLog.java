package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.InterestSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The recent events of one change stream, each change encoded once for all readers. Its size does not depend on the readers: one that
 * falls behind {@code startPosition} must start again. Performs no I/O.
 *
 * <pre>
 * record = type | transaction id | timestamp | (key | length | change)* | NO_KEY
 * </pre>
 *
 * A release repeats the keys of its lock without their changes, so the same test selects both.
 */
final class StreamLog {
    /** The log holds two segments. A transaction may extend one to twice this size. */
    static final int SEGMENT_BYTES = 1 << 20;

    /** Encoding more keys would delay the loop, so a larger transaction restarts all readers. */
    static final int MAX_MUTATION_COUNT = 16_384;

    /** A larger transaction invalidates its keys instead of updating them. */
    private static final int MAX_INCLUDED_RECORD_BYTES = 32 << 10;

    /** Every reader receives the release of a larger transaction. */
    private static final int MAX_RELEASED_KEY_COUNT = 16;

    private final ChangeEvents encoder;
    private final ByteWriter change = new ByteWriter();
    private ByteWriter olderSegment = new ByteWriter();
    private ByteWriter newerSegment = new ByteWriter();

    /** The position of the first byte of {@code olderSegment}. */
    private long startPosition;

    StreamLog(ChangeEvents encoder) {
        this.encoder = encoder;
    }

    boolean holdsPosition(long position) {
        return position >= startPosition;
    }

    long getEndPosition() {
        return startPosition + olderSegment.getSize() + newerSegment.getSize();
    }

    /** Every reader receives the mutations that {@code isForAll} accepts. */
    void appendLocked(
            long transactionId,
            long minCommitTimestamp,
            List<Mutation> mutations,
            int recordBytes,
            Predicate<Mutation> isForAll) {
        if (mutations.size() > MAX_MUTATION_COUNT) {
            restartReaders();
            return;
        }
        beginRecord(ChangeEvents.LOCKED, transactionId, minCommitTimestamp);
        for (Mutation mutation : mutations) {
            long key = ChangeEvents.computeKey(mutation);
            if (key != InterestSet.NO_KEY) {
                change.truncate(0);
                encoder.writeChange(change, mutation, recordBytes <= MAX_INCLUDED_RECORD_BYTES);
                appendKey(isForAll.test(mutation) ? InterestSet.KEY_FOR_ALL : key, change.getSize());
            }
        }
        endRecord();
    }

    void appendReleased(long transactionId, long commitTimestamp, List<Mutation> mutations) {
        beginRecord(ChangeEvents.RELEASED, transactionId, commitTimestamp);
        if (mutations.size() > MAX_RELEASED_KEY_COUNT) {
            appendKey(InterestSet.KEY_FOR_ALL, 0);
        } else {
            for (Mutation mutation : mutations) {
                long key = ChangeEvents.computeKey(mutation);
                if (key != InterestSet.NO_KEY) {
                    appendKey(key, 0);
                }
            }
        }
        endRecord();
    }

    /** Discards the older segment, and starts a new one. */
    void rotateSegments() {
        startPosition += olderSegment.getSize();
        olderSegment = newerSegment;
        newerSegment = new ByteWriter();
    }

    /** Writes the changes of {@code interest} from {@code position} on, which the log must hold, and their releases. */
    void selectEvents(long position, InterestSet interest, ChangeEvents.Writer writer) {
        selectEvents(olderSegment, startPosition, position, interest, writer);
        selectEvents(newerSegment, startPosition + olderSegment.getSize(), position, interest, writer);
    }

    private static void selectEvents(
            ByteWriter segment, long segmentPosition, long position, InterestSet interest, ChangeEvents.Writer writer) {
        int offset = Math.clamp(position - segmentPosition, 0, segment.getSize());
        ByteReader reader = new ByteReader(segment.getBuffer(), offset, segment.getSize() - offset);
        while (reader.hasRemaining()) {
            long recordPosition = segmentPosition + reader.getPosition();
            int type = reader.readByte();
            long transactionId = reader.readLong();
            long timestamp = reader.readLong();
            boolean isSelected = false;
            for (long key = reader.readLong(); key != InterestSet.NO_KEY; key = reader.readLong()) {
                int length = reader.readVarInt();
                int changeOffset = reader.skip(length);
                if (interest.mayContain(key)) {
                    if (!isSelected) {
                        writer.beginEvent(type, recordPosition, transactionId, timestamp);
                        isSelected = true;
                    }
                    writer.addChange(reader.getBuffer(), changeOffset, length);
                }
            }
            if (isSelected) {
                writer.endEvent(type);
            }
        }
    }

    private void beginRecord(int type, long transactionId, long timestamp) {
        newerSegment.writeByte(type);
        newerSegment.writeLong(transactionId);
        newerSegment.writeLong(timestamp);
    }

    /** Appends {@code key} with the first {@code length} bytes of {@code change}. */
    private void appendKey(long key, int length) {
        newerSegment.writeLong(key);
        newerSegment.writeVarInt(length);
        newerSegment.writeRaw(change.getBuffer(), 0, length);
    }

    private void endRecord() {
        newerSegment.writeLong(InterestSet.NO_KEY);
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
