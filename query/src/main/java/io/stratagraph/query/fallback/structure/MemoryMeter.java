package io.stratagraph.query.fallback.structure;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Keeps the reservation of one fallback query above what it holds. Confined to the query's thread.
 *
 * <p>TinkerPop's steps don't report what they keep or release. So the query reports estimates of what it allocates, and
 * whenever those could have used up the reservation's headroom, {@link RetainedSize} measures what it still holds. The headroom
 * is a fraction of that size, so the total cost of measuring is linear in the allocations.
 *
 * <p>That cost is still several times a query's own. So until its first measurement, a query instead reserves a multiple
 * of its estimates, for as long as the pool has memory to spare.
 */
public final class MemoryMeter {
    /** What the owner must have reserved before the query starts. */
    public static final long INITIAL_BYTES = 32 << 10;

    /** A short query allocates less, and is never measured. */
    private static final long MIN_HEADROOM_BYTES = 512 << 10;

    private static final int HEADROOM_DIVISOR = 4;
    private static final long MAX_SMALL_ALLOCATION_BYTES = 4 << 10;
    private static final double MIN_RETENTION_RATIO = 1.0 / 8;

    /** The reservation per estimated byte before the first measurement. */
    private static final int UNMEASURED_MARGIN = 2;

    private static final int UNMEASURED_GROWTH = 3;
    private static final long MAX_UNMEASURED_BYTES = 16 << 20;

    private final LongConsumer reserver;
    private final LongPredicate spareReserver;
    private final List<Object> roots = new ArrayList<>();
    private long measuredBytes;
    private double headroomBytes = MIN_HEADROOM_BYTES;

    private boolean hasReservedHeadroom;
    private boolean hasMeasured;

    /** The sum of the estimates since the last measurement. */
    private long allocatedBytes;

    /** The expected growth per estimated byte of small allocations. */
    private double retentionRatio = 1;

    /**
     * @param reserver sets the query's reservation to its argument, or throws
     * @param spareReserver does the same if the pool has that much to spare, and otherwise returns false
     */
    public MemoryMeter(LongConsumer reserver, LongPredicate spareReserver) {
        this.spareReserver = spareReserver;
        this.reserver = reserver;
    }

    /** Counts what {@code root} refers to from now on. */
    public void addRoot(Object root) {
        roots.add(root);
    }

    /** Records {@code byteCount} that the query is about to allocate, or to which no root refers yet. */
    void recordAllocation(long byteCount, Runnable progressListener) {
        headroomBytes -= byteCount > MAX_SMALL_ALLOCATION_BYTES ? (double) byteCount : byteCount * retentionRatio;
        if (headroomBytes < 0 && !tryPostponeMeasurement(allocatedBytes + byteCount)) {
            hasMeasured = true;
            long previousBytes = measuredBytes;
            measuredBytes = RetainedSize.measureBytes(roots, progressListener);
            double observedRatio =
                    (double) (measuredBytes - previousBytes) / Math.max(allocatedBytes, MIN_HEADROOM_BYTES);
            retentionRatio = Math.max(observedRatio, Math.max(retentionRatio / 2, MIN_RETENTION_RATIO));
            long newHeadroomBytes = Math.max(MIN_HEADROOM_BYTES, measuredBytes / HEADROOM_DIVISOR);
            reserver.accept(measuredBytes + byteCount + newHeadroomBytes);
            headroomBytes = (double) newHeadroomBytes;
            allocatedBytes = 0;
            hasReservedHeadroom = true;
        } else if (!hasReservedHeadroom && allocatedBytes + byteCount > INITIAL_BYTES) {
            reserver.accept(MIN_HEADROOM_BYTES);
            hasReservedHeadroom = true;
        }
        allocatedBytes += byteCount;
    }

    private boolean tryPostponeMeasurement(long estimatedBytes) {
        if (hasMeasured
                || estimatedBytes > MAX_UNMEASURED_BYTES
                || !spareReserver.test(UNMEASURED_MARGIN * UNMEASURED_GROWTH * estimatedBytes)) {
            return false;
        }
        headroomBytes = (double) ((UNMEASURED_GROWTH - 1) * estimatedBytes);
        hasReservedHeadroom = true;
        return true;
    }
}
