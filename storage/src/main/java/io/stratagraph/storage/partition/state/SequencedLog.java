package io.stratagraph.storage.partition.state;

import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.partition.state.LogSegments.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records of a partition, at dense positions from 1 that are the same on every replica.
 *
 * <p>The state store holds them as {@link LogSegments segments}. Those that are not completely written, and a few before
 * them, are also in memory, so a reader that keeps up causes no read. Too many unwritten ones are {@linkplain #captureSpill spilled}.
 */
public class SequencedLog<T> {
    public static final int CHUNK_SIZE = LogSegments.CHUNK_SIZE;

    /** A segment ends with the record that takes it to this size. */
    private static final int FULL_SEGMENT_BYTES = 128 << 10;

    /** The segments of a write-back beyond this size go to the store in batches of their own. */
    private static final int MAX_BATCH_BYTES = 2 << 20;

    private static final int MAX_CACHED_SEGMENT_COUNT = 4;
    private static final int MAX_CACHED_BYTES = 1 << 20;

    /** The records after position {@code start}, through {@code end}. Those of a spilled segment are read from the store. */
    private record EncodedSegment<T>(long start, long end, RecordFormat.Packed<T> records, boolean isSpilled) {}

    /** {@code write} may run on another thread, and {@code onWritten} follows it. The log must not change in between. */
    record Spill(Runnable write, Runnable onWritten) {}

    private final RecordFormat<T> format;
    private final LogSegments<T> stored;

    /** The full segments in memory, without a gap between them or before {@link #partialSegment}. */
    private final List<EncodedSegment<T>> fullSegments = new ArrayList<>();

    /** The records of the last of {@link #fullSegments}. */
    private List<T> lastFullRecords = List.of();

    private Segment<T> partialSegment;

    /** Below {@link #FULL_SEGMENT_BYTES}. */
    private long partialBytes;

    /** {@code capturedEnd <= getEnd()}: the end at the last {@link #captureChanges}. */
    private long capturedEnd;

    /** The memory of the full segments that were added since the last {@link #captureChanges}, and of those that it is writing. */
    private long uncapturedBytes;

    private long capturedBytes;

    /** {@code trimmedPosition <= getEnd()}. Records through it are no longer served. */
    private long trimmedPosition;

    /** The trimmed position at the last {@link #captureChanges}. The store has the content of no record through it. */
    private long capturedTrimmedPosition;

    /** No chunk above this number has several segments. */
    private long lastSplitChunk;

    /** The end that readers see while the records of one commit are being appended, or {@link Long#MAX_VALUE}. */
    private long heldEnd = Long.MAX_VALUE;

    /** The stored segment within which the last read ended, if any, so that the next read does not decode it again. */
    private @Nullable Segment<T> openSegment;

    SequencedLog(RecordFormat<T> format, PartitionKeys keys, KeyValueStore store, long trimmedPosition, long end) {
        this.format = format;
        this.stored = new LogSegments<>(format, keys, store);
        this.trimmedPosition = trimmedPosition;
        this.capturedTrimmedPosition = trimmedPosition;
        this.lastSplitChunk = end / CHUNK_SIZE;
        this.capturedEnd = end;
        this.partialSegment = new Segment<>(end, new ArrayList<>());
        if (end % CHUNK_SIZE != 0 && stored.findSegment(end - 1) == null) {
            throw stored.createMissingRecordError(end, trimmedPosition);
        }
        stored.deleteAfter(end);
    }

    /** Returns the position of the last visible record, or 0. */
    public long getEnd() {
        return Math.min(heldEnd, getAppendedEnd());
    }

    long getAppendedEnd() {
        return partialSegment.getEnd();
    }

    /** Hides the records that are appended until {@link #releaseEnd}. No changes may be captured meanwhile. */
    void holdEnd() {
        heldEnd = getEnd();
    }

    void releaseEnd() {
        heldEnd = Long.MAX_VALUE;
    }

    public long getTrimmedPosition() {
        return trimmedPosition;
    }

    long getUnwrittenBytes() {
        return uncapturedBytes + capturedBytes;
    }

    void append(T record) {
        if (partialSegment.records().isEmpty() && getAppendedEnd() % CHUNK_SIZE != 0) {
            lastSplitChunk = getAppendedEnd() / CHUNK_SIZE;
        }
        partialSegment.records().add(record);
        partialBytes += format.estimateByteCount(record);
        if (getAppendedEnd() % CHUNK_SIZE == 0 || partialBytes >= FULL_SEGMENT_BYTES) {
            fullSegments.add(encodePartialSegment());
            uncapturedBytes += fullSegments.getLast().records.byteCount();
            lastFullRecords = partialSegment.records();
            partialSegment = new Segment<>(getAppendedEnd(), new ArrayList<>());
            partialBytes = 0;
        }
    }

    void trim(long position) {
        trimmedPosition = Math.clamp(position, trimmedPosition, getAppendedEnd());
    }

    /** Returns whether {@link #readAfter} accepts {@code position}. */
    public boolean isInMemory(long position) {
        return position >= getMemoryStart();
    }

    /** Returns the records that follow {@code position}, through the one with which they reach {@code maxByteCount}. */
    public List<T> readAfter(long position, int maxByteCount) {
        List<T> records = new ArrayList<>();
        copyFromMemory(position, maxByteCount, records);
        return records;
    }

    /**
     * Like {@link #readAfter}, for a {@code position} that is not {@linkplain #isInMemory in memory} and at least the trimmed
     * position. The result is empty if that position is trimmed meanwhile.
     */
    public CompletableFuture<List<T>> loadAfter(long position, int maxByteCount, GraphEngine engine) {
        record Page<T>(
                List<T> records,
                long remainingBytes,
                @Nullable Segment<T> lastSegment) {}
        long storedEnd = getMemoryStart();
        Segment<T> known = openSegment;
        return engine.readStateStore(() -> {
                    List<T> records = new ArrayList<>();
                    long remainingBytes = maxByteCount;
                    Segment<T> segment;
                    do {
                        long next = position + records.size();
                        segment = known != null && known.hasRecordAfter(next) ? known : stored.findSegment(next);
                        if (segment != null) {
                            remainingBytes = stored.copyRecords(segment, next, remainingBytes, records);
                        }
                    } while (segment != null && remainingBytes > 0 && position + records.size() < storedEnd);
                    return new Page<>(records, remainingBytes, segment);
                })
                .thenApply(page -> {
                    if (position < trimmedPosition) {
                        return List.of();
                    }
                    long end = position + page.records.size();
                    if (page.lastSegment == null) {
                        throw stored.createMissingRecordError(end + 1, trimmedPosition);
                    }
                    openSegment = page.lastSegment.hasRecordAfter(end) ? page.lastSegment : null;
                    if (isInMemory(end)) {
                        copyFromMemory(end, page.remainingBytes, page.records);
                    }
                    return page.records;
                });
    }

    private long getMemoryStart() {
        return fullSegments.isEmpty() ? partialSegment.start() : fullSegments.getFirst().start;
    }

    private void copyFromMemory(long position, long maxByteCount, List<T> target) {
        long remainingBytes = maxByteCount;
        long maxSize = target.size() + Math.max(0, getEnd() - position);
        for (int index = countSegmentsThrough(position);
                index < fullSegments.size() && remainingBytes > 0 && target.size() < maxSize;
                index++) {
            EncodedSegment<T> encoded = fullSegments.get(index);
            List<T> records = index == fullSegments.size() - 1
                    ? lastFullRecords
                    : encoded.records.unpacker().get();
            remainingBytes =
                    stored.copyRecords(new Segment<>(encoded.start, records), position, remainingBytes, target);
        }
        stored.copyRecords(partialSegment, position, remainingBytes, target);
        if (target.size() > maxSize) {
            target.subList((int) maxSize, target.size()).clear();
        }
    }

    /** Returns the number of {@link #fullSegments} that end at or before {@code position}. */
    private int countSegmentsThrough(long position) {
        int count = fullSegments.size();
        while (count > 0 && fullSegments.get(count - 1).end > position) {
            count--;
        }
        return count;
    }

    private EncodedSegment<T> encodePartialSegment() {
        return new EncodedSegment<>(
                partialSegment.start(),
                getAppendedEnd(),
                format.packer().apply(List.copyOf(partialSegment.records())),
                false);
    }

    /**
     * Captures the full segments that no write-back has touched, to write them ahead of the header that publishes them. A restart before
     * that deletes them, like those of an interrupted write-back.
     */
    Spill captureSpill() {
        int firstIndex = fullSegments.size();
        while (firstIndex > 0
                && fullSegments.get(firstIndex - 1).start >= capturedEnd
                && !fullSegments.get(firstIndex - 1).isSpilled) {
            firstIndex--;
        }
        List<EncodedSegment<T>> spilled = List.copyOf(fullSegments.subList(firstIndex, fullSegments.size()));
        return new Spill(() -> writeSegments(spilled, 0, new WriteBatch(), 0), () -> {
            // A write-back may have evicted earlier segments.
            fullSegments
                    .subList(fullSegments.size() - spilled.size(), fullSegments.size())
                    .replaceAll(this::releaseRecords);
        });
    }

    private EncodedSegment<T> releaseRecords(EncodedSegment<T> segment) {
        uncapturedBytes -= segment.records.byteCount();
        long start = segment.start;
        return new EncodedSegment<>(
                start,
                segment.end,
                new RecordFormat.Packed<>(
                        0,
                        () -> Objects.requireNonNull(stored.findSegment(start)).records()),
                true);
    }

    /**
     * Captures the changes since the last call, whose own changes must have been written. The returned action may run
     * on another thread. It may itself write segments that start after the stored end of the log, which only the header in its
     * batch publishes.
     */
    Consumer<WriteBatch> captureChanges() {
        long firstDeletedChunk = capturedTrimmedPosition / CHUNK_SIZE;
        long firstKeptChunk = trimmedPosition / CHUNK_SIZE;
        boolean mayBeSplit = firstDeletedChunk <= lastSplitChunk;
        int unchangedCount = countSegmentsThrough(Math.max(capturedEnd, firstKeptChunk * CHUNK_SIZE));
        List<EncodedSegment<T>> changed = new ArrayList<>(fullSegments.subList(unchangedCount, fullSegments.size()));
        if (capturedEnd < getAppendedEnd() && !partialSegment.records().isEmpty()) {
            changed.add(encodePartialSegment());
        }
        long erasedEnd = trimmedPosition;
        changed.removeIf(segment -> segment.isSpilled && segment.start >= erasedEnd);
        boolean wasTrimmed = trimmedPosition > capturedTrimmedPosition;
        capturedTrimmedPosition = trimmedPosition;
        capturedEnd = getAppendedEnd();
        capturedBytes = uncapturedBytes;
        uncapturedBytes = 0;
        return batch -> {
            stored.deleteChunks(firstDeletedChunk, firstKeptChunk, mayBeSplit, batch);
            if (wasTrimmed) {
                stored.eraseRecords(erasedEnd, batch);
            }
            writeSegments(changed, erasedEnd, batch, batch.getByteCount() + MAX_BATCH_BYTES);
        };
    }

    /** Adds {@code segments} to {@code batch} until that has {@code maxByteCount}, and writes the others to the store. */
    private void writeSegments(List<EncodedSegment<T>> segments, long erasedEnd, WriteBatch batch, long maxByteCount) {
        WriteBatch overflow = new WriteBatch();
        for (EncodedSegment<T> segment : segments) {
            stored.putSegment(
                    new Segment<>(segment.start, segment.records.unpacker().get()),
                    erasedEnd,
                    batch.getByteCount() < maxByteCount ? batch : overflow);
            if (overflow.getByteCount() >= MAX_BATCH_BYTES) {
                stored.store().write(overflow);
                overflow = new WriteBatch();
            }
        }
        if (!overflow.isEmpty()) {
            stored.store().write(overflow);
        }
    }

    /** Evicts all but the last few of the full segments, now that the captured changes are written. */
    void markWritten() {
        capturedBytes = 0;
        int writtenCount = countSegmentsThrough(capturedEnd);
        int evictedCount = writtenCount;
        long cachedBytes = 0;
        while (evictedCount > Math.max(0, writtenCount - MAX_CACHED_SEGMENT_COUNT)) {
            cachedBytes += fullSegments.get(evictedCount - 1).records.byteCount();
            if (cachedBytes > MAX_CACHED_BYTES || fullSegments.get(evictedCount - 1).isSpilled) {
                break;
            }
            evictedCount--;
        }
        fullSegments.subList(0, evictedCount).clear();
        if (fullSegments.isEmpty()) {
            lastFullRecords = List.of();
        }
    }
}
