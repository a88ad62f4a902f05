package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.index.PullRequest;
import io.stratagraph.protocol.index.PullResponse;
import java.util.ArrayDeque;
import java.util.Deque;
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
 * the shard's {@link PendingPostings}. A pull lists only the writes above that timestamp, so those of earlier pulls stay there
 * until a later one reports that all of them are resolved.
 */
final class PartitionFollower {
    private static final int MAX_EARLY_BYTES = 512 << 10;

    /** The held pending writes are listed anew once they exceed this multiple of the last complete list, plus the slack. */
    private static final int MAX_PENDING_MULTIPLE = 3;

    private static final int PENDING_SLACK_COUNT = 256;

    /** Receives the records in log order. */
    @FunctionalInterface
    interface Applier {
        void apply(int partitionId, long position, IntentRecord record);
    }

    /**
     * What one pull at {@code timestamp} captured. The components hold only together; see {@link PullResponse.Intents}.
     *
     * @param knownTimestamp as in the pull's request
     */
    record Barrier(
            long knownTimestamp,
            long timestamp,
            long schemaVersion,
            long logEnd,
            List<IntentRecord> pendingWrites,
            long retainedTimestamp) {
        static final Barrier NONE = new Barrier(0, 0, 0, 0, List.of(), 0);
    }

    private final int partitionId;
    private final Applier applier;
    private final PendingPostings pendingPostings;

    /** The passed barriers whose writes are in {@link #pendingPostings}, oldest first. */
    private final Deque<Barrier> heldBarriers = new ArrayDeque<>();

    private int heldWriteCount;
    private int completeListSize;
    /** By first position. */
    private final TreeMap<Long, List<IntentRecord>> earlyBatches = new TreeMap<>();

    private long earlyBytes;
    private long appliedPosition;
    private long knownLogEnd;

    /** The last recovery epoch in which the partition accepted {@code appliedPosition}. */
    private long epoch;
    /** {@code passedBarrier.logEnd <= appliedPosition}. */
    private Barrier passedBarrier = Barrier.NONE;

    private @Nullable Barrier awaitedBarrier;

    PartitionFollower(int partitionId, Checkpoint.Position position, Applier applier, PendingPostings pendingPostings) {
        this.pendingPostings = pendingPostings;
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

    /** Returns this partition's part of the next pull. One unresolved write keeps all later ones held, until a complete list replaces them. */
    PullRequest.Partition createPull(long durablePosition) {
        boolean needsCompleteList = heldWriteCount > MAX_PENDING_MULTIPLE * completeListSize + PENDING_SLACK_COUNT;
        return new PullRequest.Partition(
                partitionId,
                epoch,
                appliedPosition,
                Math.min(appliedPosition, durablePosition),
                needsCompleteList ? PullRequest.NO_TIMESTAMP : passedBarrier.timestamp,
                passedBarrier.schemaVersion);
    }

    /** Returns whether becoming fresh at {@code timestamp} takes a new pull at it, and not only more records. */
    boolean needsBarrier(long timestamp) {
        return timestamp > passedBarrier.timestamp() && awaitedBarrier == null;
    }

    /** Accepts consecutive records from any source. */
    void deliver(long firstPosition, List<IntentRecord> records) {
        if (firstPosition > appliedPosition + 1) {
            if (earlyBytes + sumBytes(records) <= MAX_EARLY_BYTES
                    && !records.isEmpty()
                    && earlyBatches.putIfAbsent(firstPosition, records) == null) {
                earlyBytes += sumBytes(records);
            }
            return;
        }
        applyNewRecords(firstPosition, records);
        while (!earlyBatches.isEmpty() && earlyBatches.firstKey() <= appliedPosition + 1) {
            Map.Entry<Long, List<IntentRecord>> batch = earlyBatches.pollFirstEntry();
            earlyBytes -= sumBytes(batch.getValue());
            applyNewRecords(batch.getKey(), batch.getValue());
        }
        passAwaitedBarrier();
    }

    /** Records what a pull reported besides its records. Its timestamp may be none, and its known writes may have been discarded. */
    void observeBarrier(Barrier barrier) {
        knownLogEnd = Math.max(knownLogEnd, barrier.logEnd);
        if (needsBarrier(barrier.timestamp) && barrier.knownTimestamp <= passedBarrier.timestamp) {
            awaitedBarrier = barrier;
            passAwaitedBarrier();
        }
    }

    /** Continues after {@code position}. The caller must discard every index in the same step. */
    void restartAfter(long position) {
        appliedPosition = position;
        knownLogEnd = position;
        earlyBatches.clear();
        earlyBytes = 0;
        passedBarrier = Barrier.NONE;
        awaitedBarrier = null;
        releaseWrites();
    }

    /** Removes all of the partition's pending writes from the shard. */
    void releaseWrites() {
        releaseWritesBelow(Long.MAX_VALUE);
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
            releaseWritesBelow(passedBarrier.retainedTimestamp);
            List<IntentRecord> writes = passedBarrier.pendingWrites;
            if (heldBarriers.isEmpty()) {
                completeListSize = writes.size();
            }
            if (!writes.isEmpty()) {
                heldBarriers.addLast(passedBarrier);
                heldWriteCount += writes.size();
                pendingPostings.addRecords(writes);
            }
        }
    }

    private void releaseWritesBelow(long timestamp) {
        while (!heldBarriers.isEmpty() && heldBarriers.getFirst().timestamp < timestamp) {
            List<IntentRecord> writes = heldBarriers.removeFirst().pendingWrites;
            heldWriteCount -= writes.size();
            pendingPostings.removeRecords(writes);
        }
    }

    private static long sumBytes(List<IntentRecord> records) {
        return records.stream().mapToLong(IntentRecord::estimateByteCount).sum();
    }
}
