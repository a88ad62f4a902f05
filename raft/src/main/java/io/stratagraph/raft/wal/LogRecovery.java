package io.stratagraph.raft.wal;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.raft.wal.Records.GroupState;
import io.stratagraph.raft.wal.Records.Manifest;
import io.stratagraph.raft.wal.Records.SealedSegment;
import io.stratagraph.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Replays the segments on a disk. The newest segment with a valid first frame names the earlier ones and their exact
 * lengths, so only its own last frame may be torn; any other damage raises a {@link LogDamagedException}.
 */
final class LogRecovery {
    private final Disk disk;
    private final IntFunction<GroupLog> groupLogs;
    private final NavigableSet<Long> sequences;
    private final List<Segment> segments = new ArrayList<>();

    /** The last frame of the newest segment with its padding; empty if the disk has no log. */
    private byte[] lastFrame = {};

    LogRecovery(Disk disk, IntFunction<GroupLog> groupLogs) {
        this.disk = disk;
        this.groupLogs = groupLogs;
        this.sequences = listSequences(disk);
    }

    /** Returns a sequence number above that of every file. */
    long getNextSequence() {
        return sequences.isEmpty() ? 1 : sequences.last() + 1;
    }

    /** Returns the files that {@link #replaySegments} did not use. */
    List<String> getUnusedFileNames() {
        NavigableSet<Long> unused = new TreeSet<>(sequences);
        segments.forEach(segment -> unused.remove(segment.sequence));
        return unused.stream().map(Segment::formatFileName).toList();
    }

    /** Returns the last index of each group of the log on {@code disk}. The newest segment alone shows them all. */
    static Map<Integer, Long> readLastIndexes(Disk disk) {
        Map<Integer, Long> lastIndexes = new TreeMap<>();
        Records.Visitor visitor = new Records.Visitor() {
            @Override
            public void visitEntry(int groupId, long index, LogEntry entry, int offset, int length) {
                lastIndexes.put(groupId, index);
            }

            @Override
            public void visitState(GroupState state) {
                lastIndexes.put(state.groupId(), state.lastIndex());
            }
        };
        readNewestSegment(disk, (newest, content) -> {
            newest.file.close();
            for (int offset = 0; offset < newest.length; ) {
                offset = readFrame(content, offset, visitor);
            }
        });
        return lastIndexes;
    }

    /** Fills the group logs and returns the live segments, oldest first. */
    List<Segment> replaySegments() {
        readNewestSegment(disk, (newest, content) -> {
            readFirstFrame(content).forEach(this::replaySealedSegment);
            replayFrames(newest, content, true);
        });
        return segments;
    }

    boolean isFormat1() {
        return lastFrame.length > 0 && Frames.getVersion(lastFrame, 0) == Frames.FIRST_VERSION;
    }

    /**
     * Makes the last frame durable, which may have been read from the page cache only. A sync alone is not enough: if
     * the previous process's sync failed, the kernel has marked those pages as clean without writing them.
     */
    CompletableFuture<Void> rewriteLastFrame() {
        if (segments.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Segment newest = segments.getLast();
        newest.file.write((long) newest.length - lastFrame.length, lastFrame, 0, lastFrame.length);
        return newest.file.sync();
    }

    private static NavigableSet<Long> listSequences(Disk disk) {
        NavigableSet<Long> sequences = new TreeSet<>();
        disk.listFiles().forEach(name -> Segment.parseFileName(name).ifPresent(sequences::add));
        return sequences;
    }

    /** Passes the newest segment that has a valid frame, if there is one, and its content to {@code reader}. */
    private static void readNewestSegment(Disk disk, BiConsumer<Segment, byte[]> reader) {
        for (long sequence : listSequences(disk).descendingSet()) {
            Segment newest = openSegment(disk, sequence);
            byte[] content = readContent(newest);
            newest.length = measureFrames(newest, content);
            rejectFramesAfterEnd(newest, content);
            if (newest.length > 0) {
                reader.accept(newest, content);
                return;
            }
            newest.file.close();
        }
    }

    private void replaySealedSegment(SealedSegment sealed) {
        if (!sequences.contains(sealed.sequence())) {
            throw new LogDamagedException(Segment.formatFileName(sealed.sequence()), "is missing");
        }
        Segment segment = openSegment(disk, sealed.sequence());
        byte[] content = readContent(segment);
        int validLength = measureFrames(segment, content);
        if (validLength < sealed.length()) {
            throw new LogDamagedException(
                    segment.getFileName(),
                    "is corrupt at offset=%d of length=%d".formatted(validLength, sealed.length()));
        }
        segment.length = sealed.length();
        replayFrames(segment, content, false);
    }

    private void replayFrames(Segment segment, byte[] content, boolean isNewest) {
        segment.startPosition = segments.isEmpty() ? 0 : segments.getLast().getEndPosition();
        segments.add(segment);
        var visitor = new Records.Visitor() {
            // The newest segment's first frame ends with its manifest and the state of every group; earlier states are
            // outdated.
            boolean isStateComplete;

            @Override
            public void visitEntry(int groupId, long index, LogEntry entry, int offset, int length) {
                groupLogs.apply(groupId).replayEntry(index, entry, segment.startPosition + offset, length);
            }

            @Override
            public void visitManifest(Manifest manifest) {
                isStateComplete = isNewest;
            }

            @Override
            public void visitState(GroupState state) {
                if (isStateComplete && !groupLogs.apply(state.groupId()).replayState(state)) {
                    throw new LogDamagedException(
                            segment.getFileName(),
                            "refers to entries %d to %d of group %d, which no segment holds"
                                    .formatted(state.base().getIndex() + 1, state.lastIndex(), state.groupId()));
                }
            }
        };
        int lastOffset = 0;
        for (int offset = 0; offset < segment.length; offset = readFrame(content, offset, visitor)) {
            lastOffset = offset;
        }
        lastFrame = Arrays.copyOfRange(content, lastOffset, segment.length);
    }

    /** Sets the base of each group and returns the segments of the manifest. */
    private List<SealedSegment> readFirstFrame(byte[] content) {
        List<SealedSegment> sealed = new ArrayList<>();
        readFrame(content, 0, new Records.Visitor() {
            @Override
            public void visitManifest(Manifest manifest) {
                sealed.addAll(manifest.segments());
            }

            @Override
            public void visitState(GroupState state) {
                groupLogs.apply(state.groupId()).beginReplay(state.base());
            }
        });
        return sealed;
    }

    /** Decodes the verified frame at {@code offset} and returns the offset of the next one. */
    private static int readFrame(byte[] content, int offset, Records.Visitor visitor) {
        int length = Frames.getPayloadLength(content, offset);
        Records.readAll(
                new ByteReader(content, offset + Frames.HEADER_BYTES, length),
                Frames.getVersion(content, offset),
                visitor);
        return offset + Frames.align(Frames.HEADER_BYTES + length);
    }

    /** Returns the length of the leading valid frames. */
    private static int measureFrames(Segment segment, byte[] content) {
        int offset = 0;
        while (Frames.hasHeader(content, offset, segment.sequence)) {
            int version = Frames.getVersion(content, offset);
            if (version < Frames.FIRST_VERSION || version > Frames.VERSION) {
                throw new LogDamagedException(
                        segment.getFileName(),
                        "has format version=%d, but this release reads versions %d to %d"
                                .formatted(version, Frames.FIRST_VERSION, Frames.VERSION));
            }
            if (!Frames.isPayloadValid(content, offset)) {
                break;
            }
            offset += Frames.align(Frames.HEADER_BYTES + Frames.getPayloadLength(content, offset));
        }
        return offset;
    }

    private static void rejectFramesAfterEnd(Segment segment, byte[] content) {
        for (int offset = segment.length + Frames.ALIGNMENT; offset < content.length; offset += Frames.ALIGNMENT) {
            if (Frames.hasHeader(content, offset, segment.sequence)) {
                throw new LogDamagedException(
                        segment.getFileName(),
                        "is corrupt at offset=%d, before an intact frame at offset=%d"
                                .formatted(segment.length, offset));
            }
        }
    }

    private static Segment openSegment(Disk disk, long sequence) {
        return new Segment(sequence, disk.open(Segment.formatFileName(sequence)));
    }

    private static byte[] readContent(Segment segment) {
        byte[] content = new byte[Math.toIntExact(segment.file.getSize())];
        segment.file.read(0, content, 0, content.length);
        return content;
    }
}
