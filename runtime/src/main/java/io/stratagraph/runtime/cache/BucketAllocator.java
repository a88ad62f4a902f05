package io.stratagraph.runtime.cache;

import io.stratagraph.runtime.EventLoop;

/** Allocates the {@link CacheBucket}s of one table from large arrays, each of which is created when it is first needed. */
final class BucketAllocator {
    /** The most buckets that an id can name. */
    static final int MAX_BUCKET_COUNT = 1 << 29;

    private static final int MIN_SEGMENT_BITS = 15;
    private static final int MAX_SEGMENT_BITS = 25;
    /** An id is the number of the segment, followed by this many bits for the bucket in it. */
    private static final int BUCKET_BITS = 15;
    /** A large array starts on a cache line, with a compact header of 12 bytes. After these bytes, each bucket does too. */
    private static final int PADDING_BYTES = 52;
    /** Keeps a segment with its object header within a power of two, which is the size of a G1 region. */
    private static final int ARRAY_HEADER_BYTES = 32;

    private final EventLoop loop;
    private final byte[][] segments;
    private final int bucketsPerSegment;
    private final int maxBucketCount;
    /** {@code allocatedCount <= maxBucketCount}. */
    private int allocatedCount;

    BucketAllocator(EventLoop loop, int maxBucketCount) {
        this.loop = loop;
        this.maxBucketCount = maxBucketCount;
        // Segments are few and large. Every access reads its array's length, and the page-aligned headers of many
        // arrays would evict each other from the processor's cache.
        int segmentBits = Math.clamp(
                59 - Long.numberOfLeadingZeros((long) maxBucketCount * CacheBucket.LENGTH),
                MIN_SEGMENT_BITS,
                MAX_SEGMENT_BITS);
        bucketsPerSegment = ((1 << segmentBits) - ARRAY_HEADER_BYTES - PADDING_BYTES) / CacheBucket.LENGTH;
        segments = new byte[Math.ceilDiv(maxBucketCount, bucketsPerSegment)][];
    }

    CacheBucket getBucket(int id) {
        return new CacheBucket(
                segments[id >>> BUCKET_BITS], PADDING_BYTES + (id & ((1 << BUCKET_BITS) - 1)) * CacheBucket.LENGTH);
    }

    /** Returns the id of an empty bucket. */
    int allocateBucket() {
        if (allocatedCount == maxBucketCount) {
            throw new IllegalStateException("All maxBucketCount=%d buckets are in use".formatted(maxBucketCount));
        }
        int segmentIndex = allocatedCount / bucketsPerSegment;
        int bucketIndex = allocatedCount++ % bucketsPerSegment;
        if (segments[segmentIndex] == null) {
            segments[segmentIndex] = createSegment(segmentIndex);
        }
        int nextIndex = segmentIndex + 1;
        if (bucketIndex == bucketsPerSegment / 2 && nextIndex < segments.length) {
            // Creating a segment takes milliseconds.
            loop.runInBackground(() -> createSegment(nextIndex)).thenAccept(segment -> {
                if (segments[nextIndex] == null) {
                    segments[nextIndex] = segment;
                }
            });
        }
        return segmentIndex << BUCKET_BITS | bucketIndex;
    }

    private byte[] createSegment(int index) {
        int bucketCount = Math.min(bucketsPerSegment, maxBucketCount - index * bucketsPerSegment);
        return new byte[PADDING_BYTES + bucketCount * CacheBucket.LENGTH];
    }
}
