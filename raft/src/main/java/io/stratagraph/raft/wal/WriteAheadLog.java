package io.stratagraph.raft.wal;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.raft.wal.Records.Manifest;
import io.stratagraph.raft.wal.Records.SealedSegment;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log of all Raft groups of a loop. Changes collect in a buffer; {@link #startSync} writes them as one frame (see
 * {@link Frames} and {@link Records}) and syncs it. One sync is in progress at a time.
 *
 * <p>The first frame of each segment repeats the state of every group and lists the earlier segments that still hold
 * entries. Once it is durable, the other segments are dropped, in any order: a group that cannot compact its log keeps
 * only the segments that hold its own entries. A reopened log never appends to an existing segment.
 */
public final class WriteAheadLog implements AutoCloseable {
    private static final int INITIAL_BUFFER_BYTES = 16 << 10;
    private static final int MAX_IDLE_BUFFER_BYTES = 4 << 20;
    private static final int MAX_READ_BYTES = 2 << 20;

    /** Entries of other groups are read and skipped, unless the gap makes a second read cheaper. */
    private static final int MAX_READ_GAP_BYTES = 32 << 10;

    private final Runnable workListener;
    private final Consumer<Throwable> failureListener;
    private final TreeMap<Integer, GroupLog> groupLogs = new TreeMap<>();

    /** The live segments by start position. */
    private final TreeMap<Long, Segment> segments = new TreeMap<>();

    /** By end position, when each segment that was found at the start had last been written. */
    private final TreeMap<Long, Long> recoveredWriteTimes = new TreeMap<>();

    private final SegmentAllocator allocator;

    private ByteWriter buffer = new ByteWriter(INITIAL_BUFFER_BYTES);

    /** The frame of the last sync, which the file owns while {@code isSyncing}. */
    private ByteWriter syncingBuffer = new ByteWriter(INITIAL_BUFFER_BYTES);

    private List<GroupLog> dirtyLogs = new ArrayList<>();
    private List<Runnable> syncTasks = new ArrayList<>();

    /** The position at which {@code buffer} will be written, in the current segment or in the next. */
    private long framePosition;

    private @Nullable Segment current;
    private long currentCapacity;
    private @Nullable Segment spare;
    private boolean isAllocating = true;
    private boolean isSyncing;
    private boolean isClosed;

    /**
     * Replays the log on {@code disk}, or throws {@link LogDamagedException}.
     *
     * @param workListener called when {@link #canStartSync} may have become true
     * @param failureListener called when a sync or a task that waited for it fails
     */
    public WriteAheadLog(Disk disk, int maxSegmentBytes, Runnable workListener, Consumer<Throwable> failureListener) {
        this.workListener = workListener;
        this.failureListener = failureListener;
        LogRecovery recovery = new LogRecovery(disk, this::getGroupLog);
        List<Segment> recovered = recovery.replaySegments();
        for (Segment segment : recovered) {
            segments.put(segment.startPosition, segment);
            recoveredWriteTimes.put(segment.getEndPosition(), disk.getModifiedMillis(segment.getFileName()));
        }
        framePosition = recovered.isEmpty() ? 0 : recovered.getLast().getEndPosition();
        allocator = new SegmentAllocator(disk, maxSegmentBytes, recovery.getNextSequence());
        clearBuffer();
        for (GroupLog log : groupLogs.values()) {
            if (recovery.isFormat1()) {
                log.finishFormat1Replay();
            }
            log.isDirty = true;
            dirtyLogs.add(log);
        }
        acceptSpare(recovery.rewriteLastFrame().thenCompose(ignored -> {
            if (isClosed) {
                return new CompletableFuture<>();
            }
            recovery.getUnusedFileNames().forEach(disk::delete);
            return allocator.allocate();
        }));
    }

    /** Returns the log of {@code groupId}, which is empty if nothing was stored for it. */
    public GroupLog getGroupLog(int groupId) {
        return groupLogs.computeIfAbsent(groupId, id -> new GroupLog(id, this));
    }

    /** Returns the logs in ascending order of group id. */
    public Collection<GroupLog> getGroupLogs() {
        return groupLogs.values();
    }

    /** Returns the bytes in live segments. */
    public long getByteCount() {
        return segments.values().stream().mapToLong(segment -> segment.length).sum();
    }

    /** Returns the position before which segments must be dropped to leave at most {@code retainedBytes}, or 0. */
    public long findDropPosition(long retainedBytes) {
        long byteCount = 0;
        for (Segment segment : segments.descendingMap().values()) {
            byteCount += segment.length;
            if (byteCount > retainedBytes && !segment.equals(current)) {
                return segment.getEndPosition();
            }
        }
        return 0;
    }

    /** Returns the end of the last live segment that an earlier process wrote before {@code epochMillis}, or 0. */
    public long findRecoveredPosition(long epochMillis) {
        recoveredWriteTimes
                .headMap(segments.isEmpty() ? 0 : segments.firstKey(), true)
                .clear();
        return recoveredWriteTimes.descendingMap().entrySet().stream()
                .filter(entry -> entry.getValue() < epochMillis)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    /** Ends the current segment early if that drops others.  */
    public void dropUnusedSegments() {
        if (current != null
                && segments.headMap(current.startPosition).values().stream().anyMatch(this::isUnused)) {
            sealCurrentSegment();
        }
    }

    /** Returns the size of the next frame so far. */
    public int getBufferedBytes() {
        return buffer.getSize();
    }

    /** Ends the current segment early, and makes sure that each existing file is deleted, not recycled, once it is unused. */
    public void rollFiles() {
        allocator.retireFiles();
        sealCurrentSegment();
    }

    /** Returns the position before which no segment is appended to. */
    public long getSealedPosition() {
        return current == null ? framePosition : current.startPosition;
    }

    public boolean canStartSync() {
        return !dirtyLogs.isEmpty() && !isSyncing && !isClosed && (current != null || spare != null);
    }

    /** Writes and syncs all buffered changes. Requires {@link #canStartSync}. */
    public void startSync() {
        List<Segment> dropped = List.of();
        // Without a spare, the current segment grows past its preallocated size instead of stalling.
        if (spare != null && (current == null || current.length + (long) buffer.getSize() > currentCapacity)) {
            dropped = switchSegment(spare);
        }
        Segment segment = Objects.requireNonNull(current);
        CompletableFuture<Void> synced = writeFrame(segment);
        List<GroupLog> logs = dirtyLogs;
        List<Runnable> tasks = syncTasks;
        List<Segment> released = dropped;
        dirtyLogs = new ArrayList<>();
        syncTasks = new ArrayList<>();
        logs.forEach(GroupLog::onSyncStarted);
        isSyncing = true;
        reportFailure(synced.thenRun(() -> {
            if (syncingBuffer.getBuffer().length > MAX_IDLE_BUFFER_BYTES) {
                syncingBuffer = new ByteWriter(INITIAL_BUFFER_BYTES);
            }
            completeSync(logs, tasks, released);
        }));
        if (spare == null && !isAllocating && segment.length > currentCapacity / 2) {
            isAllocating = true;
            acceptSpare(allocator.allocate());
        }
    }

    @Override
    public void close() {
        isClosed = true;
        segments.values().forEach(segment -> segment.file.close());
        allocator.close();
        if (spare != null) {
            spare.file.close();
        }
    }

    public boolean isSyncing() {
        return isSyncing;
    }

    long getAppendPosition() {
        return framePosition + buffer.getSize();
    }

    /** Buffers an entry at {@link #getAppendPosition} and returns the length of its record. */
    int appendEntry(GroupLog log, long index, LogEntry entry) {
        int start = buffer.getSize();
        Records.writeEntry(buffer, log.getGroupId(), index, entry);
        markDirty(log);
        return buffer.getSize() - start;
    }

    void appendState(GroupLog log) {
        Records.writeState(buffer, log.getState());
        markDirty(log);
    }

    void runAfterSync(GroupLog log, Runnable task) {
        syncTasks.add(task);
        markDirty(log);
    }

    /** Reads one range of one segment, and returns the entries from {@code firstIndex} that it holds. */
    List<LogEntry> readEntries(int groupId, EntryIndex entries, long firstIndex, long lastIndex, int maxBytes) {
        long start = entries.getPosition(firstIndex);
        Segment segment = Objects.requireNonNull(segments.floorEntry(start)).getValue();
        long limit = Math.min(segment.getEndPosition(), start + MAX_READ_BYTES);
        long end = start;
        long endIndex = firstIndex;
        for (long byteCount = 0; endIndex <= lastIndex && byteCount < maxBytes; endIndex++) {
            long position = entries.getPosition(endIndex);
            if (position >= limit || position - end > MAX_READ_GAP_BYTES) {
                break;
            }
            end = position + entries.getLength(endIndex);
            byteCount += entries.getLength(endIndex);
        }
        byte[] bytes = new byte[(int) (end - start)];
        segment.file.read(start - segment.startPosition, bytes, 0, bytes.length);
        List<LogEntry> result = new ArrayList<>();
        for (long index = firstIndex; index < endIndex; index++) {
            long position = entries.getPosition(index);
            LogEntry entry =
                    Records.readEntry(bytes, (int) (position - start), entries.getLength(index), groupId, index);
            if (entry == null) {
                throw new LogDamagedException(
                        segment.getFileName(),
                        "is corrupt at offset=%d, in entry %d of group %d"
                                .formatted(position - segment.startPosition, index, groupId));
            }
            result.add(entry);
        }
        return result;
    }

    /** Makes {@code next} the current segment and returns the segments that its manifest omits. */
    private List<Segment> switchSegment(Segment next) {
        List<Segment> dropped =
                segments.values().stream().filter(this::isUnused).toList();
        dropped.forEach(segment -> segments.remove(segment.startPosition));
        Records.writeManifest(
                buffer,
                new Manifest(segments.values().stream()
                        .map(segment -> new SealedSegment(segment.sequence, segment.length))
                        .toList()));
        groupLogs.values().forEach(log -> Records.writeState(buffer, log.getState()));
        next.startPosition = framePosition;
        segments.put(framePosition, next);
        current = next;
        currentCapacity = next.file.getSize();
        spare = null;
        return dropped;
    }

    /** Without a spare, the next sync allocates one, and {@link #acceptSpare} repeats this. */
    private void sealCurrentSegment() {
        currentCapacity = 0;
        groupLogs.values().forEach(this::markDirty);
    }

    private boolean isUnused(Segment segment) {
        return groupLogs.values().stream().noneMatch(log -> log.hasEntriesIn(segment));
    }

    private CompletableFuture<Void> writeFrame(Segment segment) {
        Frames.writeHeader(buffer.getBuffer(), buffer.getSize(), segment.sequence, segment.length);
        while (buffer.getSize() % Frames.ALIGNMENT != 0) {
            buffer.writeByte(0);
        }
        CompletableFuture<Void> synced =
                segment.file.writeAndSync(segment.length, buffer.getBuffer(), buffer.getSize());
        segment.length = Math.addExact(segment.length, buffer.getSize());
        framePosition = segment.getEndPosition();
        ByteWriter frame = buffer;
        buffer = syncingBuffer;
        syncingBuffer = frame;
        clearBuffer();
        return synced;
    }

    private void completeSync(List<GroupLog> logs, List<Runnable> tasks, List<Segment> dropped) {
        if (isClosed) {
            dropped.forEach(segment -> segment.file.close());
            return;
        }
        isSyncing = false;
        dropped.forEach(allocator::release);
        logs.forEach(GroupLog::onSyncCompleted);
        tasks.forEach(Runnable::run);
        workListener.run();
    }

    private void acceptSpare(CompletableFuture<Segment> allocation) {
        reportFailure(allocation.thenAccept(segment -> {
            if (isClosed) {
                segment.file.close();
                return;
            }
            spare = segment;
            isAllocating = false;
            if (current != null && currentCapacity == 0) {
                sealCurrentSegment();
            }
            workListener.run();
        }));
    }

    private void reportFailure(CompletableFuture<Void> future) {
        future.whenComplete((ignored, error) -> {
            if (error != null && !isClosed) {
                failureListener.accept(Futures.unwrap(error));
            }
        });
    }

    private void markDirty(GroupLog log) {
        if (!log.isDirty) {
            log.isDirty = true;
            dirtyLogs.add(log);
            workListener.run();
        }
    }

    /** Empties the buffer and reserves the frame header. */
    private void clearBuffer() {

        buffer.truncate(0);
        buffer.writeLong(0);
        buffer.writeLong(0);
    }
}
