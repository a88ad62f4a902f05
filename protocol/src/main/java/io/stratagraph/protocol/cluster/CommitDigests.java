package io.stratagraph.protocol.cluster;

import io.stratagraph.model.SlotTable;
import java.util.Arrays;

/**
 * One partition's digest of its common commits with each other partition: a seed plus their transaction ids. The seed is the epoch in
 * which counting began, or 0 if one of the two was created later. Until a repair has finished, it also keeps the <b>repair
 * timestamp</b>, the highest commit timestamp from before the repair's first attempt. All is held in the array that the partition's
 * header and {@link RecoveryMethods.Report} carry:
 *
 * <pre>
 * empty                                                    counting has not begun
 * digest... [repairTimestamp]                              dense: indexed by partition id
 * MARKER seed idLimit repairTimestamp id... digest...      sparse: in id order; an absent id below idLimit has the seed
 * </pre>
 *
 * <p>The sparse layout arises only under a slot table that is not dense. A dense array starts with the marker no more probably than two
 * different digests are equal.
 */
public final class CommitDigests {
    private static final long MARKER = Long.MIN_VALUE;
    private static final long NO_TIMESTAMP = -1;
    private static final int SEED_INDEX = 1;
    private static final int ID_LIMIT_INDEX = 2;
    private static final int TIMESTAMP_INDEX = 3;
    private static final int FIRST_ID_INDEX = 4;

    private long[] values;

    /** Uses {@code values} without a copy. */
    public CommitDigests(long[] values) {
        this.values = values;
    }

    /** Returns the {@code partitionCount} of a recovery step: the next partition id, negated unless {@code slots} is dense. */
    public static int encodePartitionCount(SlotTable slots) {
        return slots.isDense() ? slots.getNextPartitionId() : -slots.getNextPartitionId();
    }

    public long[] toArray() {
        return values.clone();
    }

    public boolean isCounting() {
        return values.length > 0;
    }

    /** Under a sparse table the others may be counting already, with a seed of 0 for this one. */
    public void beginCounting(int partitionCount, long epoch) {
        resetDigests(partitionCount, partitionCount < 0 ? 0 : epoch);
    }

    /** Begins to count from {@code seed}, as all partitions do together after a repair, and discards the repair timestamp. */
    public void resetDigests(int partitionCount, long seed) {
        if (partitionCount < 0) {
            values = new long[] {MARKER, seed, -partitionCount, NO_TIMESTAMP};
        } else {
            values = new long[partitionCount];
            Arrays.fill(values, seed);
        }
    }

    public long getDigest(int partition) {
        if (!isSparse()) {
            return partition < values.length ? values[partition] : 0;
        }
        int index = searchId(partition);
        return index < 0 ? getSeed(partition) : values[index + getIdCount()];
    }

    /** Has no effect until counting has begun. */
    public void addCommit(int partition, long transactionId) {
        if (!isSparse() && partition < values.length) {
            values[partition] += transactionId;
        } else if (isCounting()) {
            convertToSparse();
            int index = searchId(partition);
            if (index < 0) {
                index = -index - 1;
                insertValue(index + getIdCount(), getSeed(partition));
                insertValue(index, partition);
            }
            values[index + getIdCount()] += transactionId;
        }
    }

    /** Keeps {@code timestamp} unless an earlier attempt has kept one. */
    public void keepRepairTimestamp(int partitionCount, long timestamp) {
        if (isSparse() || partitionCount < 0) {
            convertToSparse();
            if (values[TIMESTAMP_INDEX] == NO_TIMESTAMP) {
                values[TIMESTAMP_INDEX] = timestamp;
            }
        } else if (values.length <= partitionCount) {
            values = Arrays.copyOf(values, partitionCount + 1);
            values[partitionCount] = timestamp;
        }
    }

    /** Returns {@code defaultTimestamp} if no repair is unfinished. {@code groupCount} counts the partitions of all states. */
    public long getRepairTimestamp(int groupCount, long defaultTimestamp) {
        if (isSparse()) {
            return values[TIMESTAMP_INDEX] == NO_TIMESTAMP ? defaultTimestamp : values[TIMESTAMP_INDEX];
        }
        return values.length > groupCount ? values[groupCount] : defaultTimestamp;
    }

    private boolean isSparse() {
        return isCounting() && values[0] == MARKER;
    }

    private long getSeed(int partition) {
        return partition < values[ID_LIMIT_INDEX] ? values[SEED_INDEX] : 0;
    }

    private int getIdCount() {
        return (values.length - FIRST_ID_INDEX) / 2;
    }

    private int searchId(int partition) {
        return Arrays.binarySearch(values, FIRST_ID_INDEX, FIRST_ID_INDEX + getIdCount(), partition);
    }

    /** Every id that had the seed gets an entry, so the limit is 0. */
    private void convertToSparse() {
        if (!isSparse()) {
            long[] sparse = new long[FIRST_ID_INDEX + 2 * values.length];
            sparse[0] = MARKER;
            sparse[TIMESTAMP_INDEX] = NO_TIMESTAMP;
            for (int partition = 0; partition < values.length; partition++) {
                sparse[FIRST_ID_INDEX + partition] = partition;
            }
            System.arraycopy(values, 0, sparse, FIRST_ID_INDEX + values.length, values.length);
            values = sparse;
        }
    }

    private void insertValue(int index, long value) {
        values = Arrays.copyOf(values, values.length + 1);
        System.arraycopy(values, index, values, index + 1, values.length - 1 - index);
        values[index] = value;
    }
}
