package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A replica's progress through one partition's intent log. Performs no I/O.
 *
 * <p>Invariant: each record is applied once and in position order, whoever delivers it, however often and in whatever
 * order. A batch that arrives early waits for the gap before it, or is dropped and pulled later.
 *
 * <p>Invariant: every write to the partition with a commit timestamp up to {@link #getFreshTimestamp} is applied or in
 * {@link #getPendingWrites}.
 */
final class PartitionFollower {
    private static final int MAX_EARLY_RECORD_COUNT = 8192;

    /** Receives the records in log order. */
    @FunctionalInterface
    interface Applier {
        void apply(int partitionId, long position, IntentRecord record);
    }

    /** What one pull at {@code timestamp} captured. The three hold only together. */
    private record Barrier(long timestamp, long logEnd, List<IntentRecord> pendingWrites) {
        static final Barrier NONE = new Barrier(0, 0, List.of());
    }

    private final int partitionId;
    private final Applier applier;
    /** By first position. */
    private final TreeMap<Long, List<IntentRecord>> earlyBatches = new TreeMap<>();

    private int earlyRecordCount;
    private long appliedPosition;
    private long knownLogEnd;

    /** The last recovery epoch in which the partition accepted {@code appliedPosition}. */
    private long epoch;
    /** {@code passedBarrier.logEnd <= appliedPosition}. */
    private Barrier passedBarrier = Barrier.NONE;

    private @Nullable Barrier awaitedBarrier;

    PartitionFollower(int partitionId, Checkpoint.Position position, Applier applier) {
        this.partitionId = partitionId;
        this.epoch = position.epoch();
        this.appliedPosition = position.value();
        this.applier = applier;
    }

    int getPartitionId() {
        return partitionId;
    }

    long getEpoch() {
        return epoch;
    }

    void setEpoch(long newEpoch) {
        epoch = newEpoch;
    }

    long getAppliedPosition() {
        return appliedPosition;
    }

    /** Returns the number of records that are known to exist and are not applied. */
    long getLag() {
        return Math.max(0, knownLogEnd - appliedPosition);
    }

    long getFreshTimestamp() {
        return passedBarrier.timestamp();
    }

    List<IntentRecord> getPendingWrites() {
        return passedBarrier.pendingWrites();
    }

    /** Returns whether becoming fresh at {@code timestamp} takes a new pull at it, and not only more records. */
    boolean needsBarrier(long timestamp) {
        return timestamp > passedBarrier.timestamp() && awaitedBarrier == null;
    }

    /** Accepts consecutive records from any source. */
    void deliver(long firstPosition, List<IntentRecord> records) {
        if (firstPosition > appliedPosition + 1) {
            if (earlyRecordCount + records.size() <= MAX_EARLY_RECORD_COUNT
                    && !records.isEmpty()
                    && earlyBatches.putIfAbsent(firstPosition, records) == null) {
                earlyRecordCount += records.size();
            }
            return;
        }
        applyNewRecords(firstPosition, records);
        while (!earlyBatches.isEmpty() && earlyBatches.firstKey() <= appliedPosition + 1) {
            Map.Entry<Long, List<IntentRecord>> batch = earlyBatches.pollFirstEntry();
            earlyRecordCount -= batch.getValue().size();
            applyNewRecords(batch.getKey(), batch.getValue());
        }
        passAwaitedBarrier();
    }

    /** Records what a pull at {@code readTimestamp}, which may be none, reported besides its records. */
    void observeLogEnd(long readTimestamp, long logEnd, List<IntentRecord> pendingWrites) {
        knownLogEnd = Math.max(knownLogEnd, logEnd);
        if (needsBarrier(readTimestamp)) {
            awaitedBarrier = new Barrier(readTimestamp, logEnd, pendingWrites);
            passAwaitedBarrier();
        }
    }

    /** Continues after {@code position}. The caller must discard every index in the same step. */
    void restartAfter(long position) {
        appliedPosition = position;
        knownLogEnd = position;
        earlyBatches.clear();
        earlyRecordCount = 0;
        passedBarrier = Barrier.NONE;
        awaitedBarrier = null;
    }

    private void applyNewRecords(long firstPosition, List<IntentRecord> records) {
        for (long offset = appliedPosition + 1 - firstPosition; offset < records.size(); offset++) {
            applier.apply(partitionId, ++appliedPosition, records.get((int) offset));
        }
    }

    private void passAwaitedBarrier() {
        if (awaitedBarrier != null && awaitedBarrier.logEnd() <= appliedPosition) {
            passedBarrier = awaitedBarrier;
            awaitedBarrier = null;
        }
    }
}
