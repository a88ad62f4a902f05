package io.stratagraph.raft.wal;

import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Supplies segment files whose blocks are already written, because a sync that only overwrites needs no file system
 * journal commit. Sizes double up to the maximum, so an idle node uses little disk; full-size files are recycled.
 */
final class SegmentAllocator {
    private static final int FIRST_SEGMENT_BYTES = 256 << 10;
    private static final int MAX_RECYCLED_FILES = 2;

    private final Disk disk;
    private final int maxSegmentBytes;
    private final ArrayDeque<Segment> recycled = new ArrayDeque<>();

    /** The files created since the last {@link #retireFiles}. A recycled file keeps old entries wherever it is not overwritten. */
    private final Set<DiskFile> recyclableFiles = new HashSet<>();

    private long nextSequence;
    private int nextSegmentBytes;

    SegmentAllocator(Disk disk, int maxSegmentBytes, long nextSequence) {
        this.disk = disk;
        this.maxSegmentBytes = maxSegmentBytes;
        this.nextSequence = nextSequence;
        this.nextSegmentBytes = Math.min(FIRST_SEGMENT_BYTES, maxSegmentBytes);
    }

    /** Returns an empty segment whose file name is durable. */
    CompletableFuture<Segment> allocate() {
        long sequence = nextSequence++;
        String name = Segment.formatFileName(sequence);
        Segment old = recycled.poll();
        if (old != null) {
            return disk.rename(old.getFileName(), name).thenApply(ignored -> new Segment(sequence, old.file));
        }
        DiskFile file = disk.open(name);
        recyclableFiles.add(file);
        int size = nextSegmentBytes;
        nextSegmentBytes = (int) Math.min(2L * size, maxSegmentBytes);
        return file.preallocate(size)
                .thenCompose(ignored -> file.sync())
                .thenApply(ignored -> new Segment(sequence, file));
    }

    /** Takes back a segment that no durable manifest lists. */
    void release(Segment segment) {
        long size = segment.file.getSize();
        if (recyclableFiles.contains(segment.file)
                && recycled.size() < MAX_RECYCLED_FILES
                && size >= maxSegmentBytes
                && size <= 2L * maxSegmentBytes) {
            recycled.add(segment);
        } else {
            recyclableFiles.remove(segment.file);
            segment.file.close();
            disk.delete(segment.getFileName());
        }
    }

    /** Deletes the recycled files, recycles none that exists now, and starts again with a small size. */
    void retireFiles() {
        recyclableFiles.clear();
        while (!recycled.isEmpty()) {
            release(recycled.remove());
        }
        nextSegmentBytes = Math.min(FIRST_SEGMENT_BYTES, maxSegmentBytes);
    }

    void close() {
        recycled.forEach(segment -> segment.file.close());
    }
}
