package io.stratagraph.transaction.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The memory of packed entries: a queue of <b>segments</b>, to whose newest one a single thread appends. A removed segment is reused only
 * after the {@link ReadSections} that could see it, so a reader needs neither a lock nor a copy. Without that reuse, each young collection
 * would copy all that was appended since the last.
 *
 * <p>A <b>location</b> is a positive int: the low 16 bits of the segment's number, above the offset in units of {@link #ALIGNMENT}.
 */
final class EntryLog {
    /** Keeps the segments fewer than their numbers can distinguish. */
    static final long MAX_CAPACITY_BYTES = 6L << 30;

    static final int ALIGNMENT = 8;

    /** A segment starts with its number. */
    static final int FIRST_OFFSET = ALIGNMENT;

    private static final int OFFSET_BITS = 15;
    private static final int NUMBER_MASK = 0xFFFF;
    private static final int MIN_SEGMENT_BYTES = 4 << 10;
    private static final int MAX_SEGMENT_BYTES = ALIGNMENT << OFFSET_BITS;

    /** A new segment has a power of two up to this fraction of the log's size. */
    private static final int GROWTH_DIVISOR = 32;

    private static final VarHandle SEGMENT = MethodHandles.arrayElementVarHandle(byte[][].class);

    private static final int MAX_RETIRED_COUNT = 4;

    private record RetiredSegment(byte[] segment, long[] openSections) {}

    private final ReadSections sections;
    private final Queue<RetiredSegment> retiredSegments = new ArrayDeque<>();

    /** Indexed by the low bits of the number. */
    private volatile byte[] @Nullable [] segments = new byte[4][];

    private final Queue<byte[]> queue = new ArrayDeque<>();
    private byte[] newestSegment = Fields.EMPTY;
    private int newestOffset;
    private int nextNumber;
    private long byteCount;

    EntryLog(ReadSections sections) {
        this.sections = sections;
    }

    static int getOffset(int location) {
        return (location & ((1 << OFFSET_BITS) - 1)) * ALIGNMENT;
    }

    static int getLocation(byte[] segment, int offset) {
        return getNumber(segment) << OFFSET_BITS | offset / ALIGNMENT;
    }

    /** Returns the segment of {@code location} without reading it; if that has been removed, null or another one. Thread-safe. */
    byte @Nullable [] peekSegment(int location) {
        byte[] @Nullable [] array = segments;
        return (byte[]) SEGMENT.getAcquire(array, (location >>> OFFSET_BITS) & (array.length - 1));
    }

    static boolean holdsLocation(byte[] segment, int location) {
        return getNumber(segment) == location >>> OFFSET_BITS;
    }

    /** Returns the location of {@code size} bytes that are 0. {@code size} must be a multiple of {@link #ALIGNMENT}. */
    int allocate(int size) {
        if (newestOffset + size > newestSegment.length) {
            int preferredSize = Math.clamp(byteCount / GROWTH_DIVISOR, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
            addSegment(
                    Math.max(Integer.highestOneBit(preferredSize), 2 * Integer.highestOneBit(FIRST_OFFSET + size - 1)));
        }
        int location = getLocation(newestSegment, newestOffset);
        newestOffset += size;
        return location;
    }

    /** Returns the oldest segment, which from now on receives no entry. The log must not be empty. */
    byte[] sealOldestSegment() {
        if (queue.size() == 1) {
            newestSegment = Fields.EMPTY;
        }
        return queue.element();
    }

    void removeOldestSegment() {
        byte[] segment = queue.remove();
        byteCount -= segment.length;
        SEGMENT.setRelease(segments, getNumber(segment) & (segments.length - 1), null);
        if (retiredSegments.size() == MAX_RETIRED_COUNT) {
            retiredSegments.remove();
        }
        retiredSegments.add(new RetiredSegment(segment, sections.captureOpenSections()));
    }

    /** Leaves the removed segments to the collector, with the erased values in them. */
    void discardRetiredSegments() {
        retiredSegments.clear();
    }

    int getSegmentCount() {
        return queue.size();
    }

    long getByteCount() {
        return byteCount;
    }

    private void addSegment(int size) {
        if (queue.size() == segments.length) {
            byte[] @Nullable [] grown = new byte[2 * segments.length][];
            queue.forEach(segment -> grown[getNumber(segment) & (grown.length - 1)] = segment);
            segments = grown;
        }
        newestSegment = takeSegment(size);
        newestOffset = FIRST_OFFSET;
        Fields.setShort(newestSegment, 0, nextNumber);
        SEGMENT.setRelease(segments, nextNumber & (segments.length - 1), newestSegment);
        nextNumber = (nextNumber + 1) & NUMBER_MASK;
        queue.add(newestSegment);
        byteCount += newestSegment.length;
    }

    /** Returns an array of at least {@code size} bytes that are 0. */
    private byte[] takeSegment(int size) {
        while (!retiredSegments.isEmpty() && sections.haveEnded(retiredSegments.element().openSections)) {
            byte[] segment = retiredSegments.remove().segment;
            if (segment.length >= size) {
                Arrays.fill(segment, (byte) 0);
                return segment;
            }
        }
        return new byte[size];
    }

    private static int getNumber(byte[] segment) {
        return Fields.readShort(segment, 0);
    }
}
