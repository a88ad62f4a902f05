package io.stratagraph.storage.partition.state;

import io.stratagraph.protocol.cluster.CommitDigests;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.cluster.RecoveryMethods.Status;
import io.stratagraph.protocol.cluster.RecoveryMethods.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a partition's replicated state that makes a loss of committed entries visible. Performs no I/O.
 *
 * <p>Invariant: while two partitions have no pending transaction and have lost none, their commit digests for each
 * other are equal. Every transaction that only one of them applied therefore shows, whatever disks were restored.
 *
 * <p>Invariant: the intent records up to the {@link EpochEnd} of an epoch are those that were served in that epoch.
 */
public final class EpochState {
    /** Follows "Partition=N" in the refusal of a request from an earlier recovery epoch. */
    public static final String ENDED_EPOCH_CAUSE = "serves no snapshot from before a majority of replicas restarted";

    /** An index replica that has missed more epochs rebuilds. */
    private static final int MAX_EPOCH_END_COUNT = 16;

    /** What the partition had of {@code epoch} when it stopped serving it. */
    record EpochEnd(long epoch, long intentLogEnd, int nextIndexId) {}

    /** The form in the {@link PartitionHeader}. */
    public record Stored(
            long epoch,
            Status status,
            long raftEpoch,
            boolean needsRepair,
            long[] commitDigests,
            List<EpochEnd> epochEnds) {
        static final Stored INITIAL =
                new Stored(Recovery.FIRST_EPOCH, Status.SERVING, 0, false, new long[0], List.of());
    }

    private final List<EpochEnd> epochEnds;
    private long epoch;
    private Status status;

    /** Changes when the operator accepts data loss. */
    private long raftEpoch;

    private boolean needsRepair;

    /** Not counting in the first epoch, whose log entries replicas may have applied in release 0.1.0. */
    private final CommitDigests commitDigests;

    EpochState(Stored stored) {
        epoch = stored.epoch();
        status = stored.status();
        raftEpoch = stored.raftEpoch();
        needsRepair = stored.needsRepair();
        commitDigests = new CommitDigests(stored.commitDigests().clone());
        epochEnds = new ArrayList<>(stored.epochEnds());
    }

    public Stored toStored() {
        return new Stored(epoch, status, raftEpoch, needsRepair, commitDigests.toArray(), List.copyOf(epochEnds));
    }

    public long getEpoch() {
        return epoch;
    }

    /** Returns the last epoch in which the partition has served pulls. */
    public long getServedEpoch() {
        return isOpen() || epochEnds.isEmpty() ? epoch : epochEnds.getLast().epoch();
    }

    public Status getStatus() {
        return status;
    }

    /** Returns whether the partition serves reads, prepares and pulls of {@code requestEpoch}. */
    public boolean servesEpoch(long requestEpoch) {
        return requestEpoch == epoch && isOpen();
    }

    /** Returns whether the partition serves a later epoch than {@code requestEpoch}. */
    public boolean servesEpochAfter(long requestEpoch) {
        return requestEpoch < epoch && isOpen();
    }

    public boolean isOpen() {
        return status == Status.SERVING || status == Status.REPAIRING;
    }

    /**
     * Returns whether the partition still has everything that an index replica may have seen, which reached {@code
     * position} in {@code positionEpoch} and has indexes with ids below {@code nextIndexId}.
     */
    public boolean containsPosition(long positionEpoch, long position, int nextIndexId) {
        return positionEpoch == epoch
                || epochEnds.stream()
                        .anyMatch(end -> end.epoch() == positionEpoch
                                && position <= end.intentLogEnd()
                                && nextIndexId <= end.nextIndexId());
    }

    void recordCommit(long transactionId, int[] participants) {
        for (int participant : participants) {
            commitDigests.addCommit(participant, transactionId);
        }
    }

    void applyRestart(long newRaftEpoch, long intentLogEnd, int nextIndexId) {
        endEpoch(intentLogEnd, nextIndexId);
        status = Status.RESTARTED;
        needsRepair |= newRaftEpoch != raftEpoch;
        raftEpoch = newRaftEpoch;
    }

    /** Has the effect of a restart at which the intent log ended at {@code intentLogEnd}. */
    void applyLoss(long intentLogEnd, int nextIndexId) {
        applyRestart(raftEpoch, intentLogEnd, nextIndexId);
    }

    /** After a restart only a higher epoch is accepted, so no step rests on a report from before the restart. */
    public boolean acceptsStep(Step step) {
        return switch (step.status()) {
            case SUSPENDED -> step.epoch() > epoch;
            case REPAIRING -> step.epoch() == epoch && status == Status.SUSPENDED;
            case SERVING -> step.epoch() == epoch && (status == Status.SUSPENDED || status == Status.REPAIRING);
            case RESTARTED -> false;
        };
    }

    /** Applies a step that {@link #acceptsStep} accepts. */
    void applyStep(Step step, long intentLogEnd, int nextIndexId, long highestCommitTimestamp) {
        if (step.status() == Status.SUSPENDED) {
            endEpoch(intentLogEnd, nextIndexId);
        } else if (step.status() == Status.REPAIRING) {
            needsRepair = true;
            // The repair's own commits raise that timestamp, by which a later attempt tells the intact partition.
            commitDigests.keepRepairTimestamp(step.partitionCount(), highestCommitTimestamp);
        } else if (status == Status.REPAIRING) {
            needsRepair = false;
            commitDigests.resetDigests(step.partitionCount(), epoch);
        } else if (!commitDigests.isCounting()) {
            needsRepair = false;
            commitDigests.beginCounting(step.partitionCount(), epoch);
        }
        epoch = step.epoch();
        status = step.status();
    }

    private void endEpoch(long intentLogEnd, int nextIndexId) {
        if (isOpen()) {
            epochEnds.add(new EpochEnd(epoch, intentLogEnd, nextIndexId));
        }
        if (epochEnds.size() > MAX_EPOCH_END_COUNT) {
            epochEnds.removeFirst();
        }
    }

    /** Begins the digests of a partition that a split creates. Every other partition has a seed of 0 for it. */
    void beginCounting() {
        commitDigests.beginCounting(-1, epoch);
    }

    /** Makes a target serve the epoch of its source. Its elections so far have lost nothing, since its copy is complete. */
    void adoptEpoch(long sourceEpoch) {
        epoch = sourceEpoch;
        status = Status.SERVING;
        needsRepair = false;
    }

    void requireRepair() {
        needsRepair = true;
    }
}
