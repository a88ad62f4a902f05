package io.stratagraph.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy on the heap of what the state store holds for one index, which spares a search the seek through every sorted
 * run of the store. Immutable, so the write-back thread can derive the next copy while the event loop searches this one.
 * The two share all but a few segments of the base, so a copy may take most of the heap.
 *
 * <p>Invariant: {@code overlay} applied to {@code base} equals the store after the last completed write-back. While the
 * base is being read, the overlay collects every write-back, so it does not matter which of them a segment of the base saw.
 *
 * @param base null until it has been read; its leaves are the segments
 */
record ResidentPostings(PackedChanges overlay, @Nullable ChangeBuffer base) {
    static final ResidentPostings LOADING = new ResidentPostings(PackedChanges.EMPTY, null);

    /** G1 gives an array of this size whole regions, which on a small heap have 1 MiB, and so may waste as much again. */
    private static final int HUMONGOUS_BYTES = 512 << 10;

    /** A segment is split when it has twice this many bytes of postings, which is below {@link #HUMONGOUS_BYTES}. */
    static final int SEGMENT_BYTES = 224 << 10;

    /** Each write-back copies the overlay, and a segment when it is no longer this many times larger than its changes. */
    private static final int BASE_TO_OVERLAY_RATIO = 16;

    /** Bounds the segments that one write-back copies, which are on the heap twice until it ends. */
    private static final long MAX_MERGED_BYTES = 32 << 20;

    ResidentPostings applyChanges(ChangeBuffer changes) {
        if (changes.size() == 0) {
            return this;
        }
        PackedChanges merged = PackedChanges.merge(changes.pack(), overlay, false);
        return base == null ? new ResidentPostings(merged, null) : mergeSegments(merged, base.getLeaves());
    }

    /** Returns the layers that replace the store, or null while the base is being read. */
    @Nullable
    List<ChangeBuffer> getLayers() {
        return base == null ? null : List.of(ChangeBuffer.wrap(List.of(overlay)), base);
    }

    long getByteCount() {
        return estimateHeapBytes(overlay)
                + (base == null
                        ? 0
                        : base.getLeaves().stream()
                                .mapToLong(ResidentPostings::estimateHeapBytes)
                                .sum());
    }

    /** Includes the copy of its first posting by which {@code segment} is found. */
    static long estimateHeapBytes(PackedChanges segment) {
        long postingBytes = segment.getPostingBytes();
        long copiedBytes = postingBytes / Math.max(1, segment.size());
        return segment.getAllocatedBytes() + estimateWaste(postingBytes) + copiedBytes + estimateWaste(copiedBytes);
    }

    private static long estimateWaste(long arrayBytes) {
        return arrayBytes < HUMONGOUS_BYTES ? 0 : arrayBytes;
    }

    /** Moves entries of {@code overlay} into those {@code segments} that have many of them. */
    private static ResidentPostings mergeSegments(PackedChanges overlay, List<PackedChanges> segments) {
        List<PackedChanges> newSegments = new ArrayList<>();
        List<PackedChanges> overlayParts = new ArrayList<>();
        long mergedBytes = 0;
        int unmergedStart = 0;
        int start = 0;
        for (int index = 0; index < segments.size(); index++) {
            PackedChanges segment = segments.get(index);
            int end = index + 1 == segments.size()
                    ? overlay.size()
                    : overlay.countBelow(segments.get(index + 1).copyPosting(0));
            if (end - start > segment.size() / BASE_TO_OVERLAY_RATIO && mergedBytes < MAX_MERGED_BYTES) {
                mergedBytes += segment.getAllocatedBytes();
                addSegments(newSegments, PackedChanges.merge(overlay.copyRange(start, end), segment, true));
                overlayParts.add(overlay.copyRange(unmergedStart, start));
                unmergedStart = end;
            } else {
                newSegments.add(segment);
            }
            start = end;
        }
        if (overlayParts.isEmpty()) {
            return new ResidentPostings(overlay, ChangeBuffer.wrap(segments));
        }
        overlayParts.add(overlay.copyRange(unmergedStart, overlay.size()));
        return new ResidentPostings(PackedChanges.concatenate(overlayParts), ChangeBuffer.wrap(newSegments));
    }

    private static void addSegments(List<PackedChanges> segments, PackedChanges postings) {
        if (postings.getPostingBytes() < 2 * SEGMENT_BYTES || postings.size() == 1) {
            segments.add(postings.copyRange(0, postings.size()));
        } else {
            addSegments(segments, postings.copyRange(0, postings.size() / 2));
            addSegments(segments, postings.copyRange(postings.size() / 2, postings.size()));
        }
    }
}
