package io.stratagraph.storage.partition.state;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of a partition's replicated state that a split changes, in its source and in its targets. It stores nothing until then.
 *
 * <p>Invariant: an activated target has exactly the graph of the frozen source in its slots, and the claims that the source has expired
 * meanwhile. A write of a claim that expires is never marked as known free, so it replaces such a one.
 *
 * <p>The freeze and the activation count as one common commit, so a recovery notices if only one of the two partitions has lost its step.
 */
public final class SplitState {
    /** The ordinal is stored. */
    public enum Phase {
        /** Neither a source nor an incomplete target. */
        IDLE,
        /** A target that is not activated. */
        IMPORTING,
        COPYING,
        FROZEN,
        RETIRED,
        /** Retired, and refuses all reads of its graph. */
        GRAPH_DELETED
    }

    private record Stored(
            Phase phase,
            List<Integer> targets,
            long beginEpoch,
            long snapshotTimestamp,
            long nextSequence,
            @Nullable Version feedStart) {}

    private static final Codec<Stored> CODEC = Codecs.forType(Stored.class).withFormatVersion("split state", 1);

    private final PartitionState state;
    private final byte[] key;
    private final byte[] graphPrefix;
    private Phase phase;

    /** Of a source: its targets, and the recovery epoch in which it began. */
    private List<Integer> targets;

    private long beginEpoch;

    /** Of a partition that a split has created: the lowest readable snapshot, the batches applied, and the first start of its feed log. */
    private long snapshotTimestamp;

    private long nextSequence;
    private @Nullable Version feedStart;

    /** The vertices whose mutations in the next batch of records {@link ImportedRows} has applied already. */
    private Set<ElementId> skippedVertices = Set.of();

    private boolean isChanged;

    /** {@code state} must have its graph. */
    SplitState(PartitionState state, PartitionKeys keys, KeyValueReader store) {
        this.state = state;
        this.key = keys.getPrefix(Section.SPLIT);
        this.graphPrefix = keys.getGraphPrefix();
        byte[] value = store.get(key);
        Stored stored = value == null ? new Stored(Phase.IDLE, List.of(), 0, 0, 0, null) : CODEC.fromBytes(value);
        phase = stored.phase;
        targets = stored.targets;
        beginEpoch = stored.beginEpoch;
        snapshotTimestamp = stored.snapshotTimestamp;
        nextSequence = stored.nextSequence;
        feedStart = stored.feedStart;
        if (snapshotTimestamp > 0) {
            state.getGraph().collectHistory(snapshotTimestamp);
        }
        if (phase == Phase.GRAPH_DELETED) {
            state.getGraph().discard();
        }
        state.getGraph().setDerivesIntents(phase != Phase.IMPORTING);
    }

    public Phase getPhase() {
        return phase;
    }

    /** Returns whether the partition has targets that are incoming or have replaced it. */
    public boolean isSource() {
        return phase == Phase.COPYING || isFrozen();
    }

    /** Returns whether no further transaction can prepare, and the lease is final. */
    public boolean isFrozen() {
        return phase == Phase.FROZEN || isRetired();
    }

    public boolean isRetired() {
        return phase == Phase.RETIRED || phase == Phase.GRAPH_DELETED;
    }

    public List<Integer> getTargets() {
        return targets;
    }

    public long getBeginEpoch() {
        return beginEpoch;
    }

    /** Returns the sequence of the next batch of the transfer with {@code transferTimestamp}, or 0 unless this is its target. */
    public long getNextSequence(long transferTimestamp) {
        return transferTimestamp == snapshotTimestamp ? nextSequence : 0;
    }

    /** Returns whether the feed log has every commit since the split that created the partition. */
    public boolean continuesFeedOfSource() {
        FeedLog log = state.getFeedLog();
        return log.isOn() && log.getStart().equals(feedStart);
    }

    void applyStep(SplitStep step) {
        isChanged = true;
        switch (step) {
            case SplitStep.Begin begin
            when phase == Phase.IDLE -> {
                phase = Phase.COPYING;
                targets = begin.targets();
                beginEpoch = state.getEpochState().getEpoch();
                if (!state.getFeedLog().isOn()) {
                    state.getFeedLog().turnOn(state.getHighestCommitTimestamp());
                }
            }
            case SplitStep.Freeze freeze
            when phase == Phase.COPYING -> {
                state.apply(new Command.ExtendLease(freeze.leaseTimestamp()));
                phase = Phase.FROZEN;
                targets.forEach(target -> recordHandover(target, getHandoverId(target)));
            }
            case SplitStep.Unfreeze _
            when phase == Phase.FROZEN -> {
                phase = Phase.COPYING;
                targets.forEach(target -> recordHandover(target, -getHandoverId(target)));
            }
            case SplitStep.Cancel _ when isSource() && phase != Phase.GRAPH_DELETED -> endTransfer(Phase.IDLE);
            case SplitStep.Retire _ when phase == Phase.FROZEN -> endTransfer(Phase.RETIRED);
            case SplitStep.DeleteGraph _
            when phase == Phase.RETIRED -> {
                phase = Phase.GRAPH_DELETED;
                state.getGraph().discard();
            }
            case SplitStep.Import(ImportBatch batch) -> applyBatch(batch);
            default -> {}
        }
    }

    /** Only a partition that the cluster map requires takes part in a recovery, so an incomplete target has lost the end of its log. */
    void onSuspended() {
        if (phase == Phase.IMPORTING) {
            endImport();
            isChanged = true;
            state.getEpochState().requireRepair();
        }
    }

    void writeChanges(WriteBatch batch) {
        if (isChanged) {
            isChanged = false;
            batch.put(
                    key,
                    CODEC.toBytes(new Stored(phase, targets, beginEpoch, snapshotTimestamp, nextSequence, feedStart)));
            if (phase == Phase.GRAPH_DELETED) {
                batch.deleteRange(graphPrefix, KeyPrefixes.getPrefixEnd(graphPrefix));
            }
        }
    }

    private void endTransfer(Phase nextPhase) {
        phase = nextPhase;
        if (state.getSchema().feed() == null) {
            state.getFeedLog().turnOff();
        }
    }

    /** Returns whether applying {@code batch} now has an effect. */
    boolean acceptsBatch(ImportBatch batch) {
        return batch.step() instanceof ImportBatch.Open
                ? snapshotTimestamp == 0 && state.getEpochState().getEpoch() == Recovery.FIRST_EPOCH
                : phase == Phase.IMPORTING && batch.sequence() == getNextSequence(batch.snapshotTimestamp());
    }

    void skipVertices(Set<ElementId> vertices) {
        skippedVertices = vertices;
    }

    /** Returns the mutations of {@code commit}, of the next batch of records, that are not applied yet. */
    List<Mutation> listRemainingMutations(ImportBatch.Commit commit) {
        return skippedVertices.isEmpty()
                ? commit.mutations()
                : commit.mutations().stream()
                        .filter(mutation -> !skippedVertices.contains(ImportedRows.findVertex(mutation)))
                        .toList();
    }

    private void applyBatch(ImportBatch batch) {
        if (acceptsBatch(batch)) {
            applyNextBatch(batch);
        }
        if (batch.step() instanceof ImportBatch.Records) {
            skippedVertices = Set.of();
        }
    }

    private void applyNextBatch(ImportBatch batch) {
        nextSequence++;
        switch (batch.step()) {
            case ImportBatch.Open open -> {
                phase = Phase.IMPORTING;
                // The index replicas have the postings of the copy from the source.
                state.getGraph().setDerivesIntents(false);
                snapshotTimestamp = batch.snapshotTimestamp();
                state.getGraph().collectHistory(snapshotTimestamp);
                state.getEpochState().beginCounting();
                state.apply(new Command.RaiseFeatureVersion(open.featureVersion()));
                state.apply(new Command.NarrowSlots(open.slots()));
                state.apply(new Command.SetSchema(open.schema()));
            }
            case ImportBatch.Records records ->
                records.commits()
                        .forEach(commit ->
                                state.getGraph().apply(commit.version(), listRemainingMutations(commit), _ -> {}));
            case ImportBatch.Activate activate -> applyActivation(activate);
        }
    }

    private void endImport() {
        phase = Phase.IDLE;
        state.getGraph().setDerivesIntents(true);
    }

    private void applyActivation(ImportBatch.Activate activate) {
        endImport();
        state.raiseHighestCommitTimestamp(activate.highestCommitTimestamp());
        state.apply(new Command.ExtendLease(Math.max(activate.leaseTimestamp(), activate.highestCommitTimestamp())));
        state.getEpochState().adoptEpoch(activate.epoch());
        recordHandover(activate.source(), getHandoverId(state.getPartition()));
        if (state.getSchema().feed() != null) {
            feedStart = activate.feedStart();
            state.getFeedLog().continueFrom(feedStart, activate.feedEpochEnds());
        }
    }

    private void recordHandover(int otherPartition, long id) {
        state.getEpochState().recordCommit(id, new int[] {otherPartition});
    }

    private static long getHandoverId(int target) {
        return Slots.hash(target);
    }
}
