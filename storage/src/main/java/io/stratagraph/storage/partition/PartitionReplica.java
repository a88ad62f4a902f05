package io.stratagraph.storage.partition;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.raft.KeyValueSnapshots;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.UnanimousElection;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import io.stratagraph.storage.partition.read.FollowerReads;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.EntryPreloader;
import io.stratagraph.storage.partition.state.OutcomeTable;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.storage.partition.state.PartitionState;
import io.stratagraph.storage.partition.state.StateWriter;
import io.stratagraph.storage.partition.state.TimestampSamples;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one partition: connects its {@link PartitionState} to Raft and to the state store.
 *
 * <p>Invariant: {@code durableAppliedIndex <= written index <= applied index}. The store holds the exact state of the
 * written index, and Raft keeps the log after the durable one.
 */
final class PartitionReplica implements StateMachine {
    /** A follower that serves no reads needs history only for the requests that are running when it takes over. */
    private static final long FOLLOWER_HISTORY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Loaded(
            PartitionState state, StateWriter writer, EntryPreloader preloader, TimestampSamples commitSamples) {}

    private final PartitionContext context;
    private final PartitionKeys keys;
    private final KeyValueSnapshots snapshots;
    private final Runnable checkpointRequester;
    private final RaftGroup group;
    private final FollowerReads followerReads;

    /** Null while a snapshot is being installed, and after the replica is closed. */
    private @Nullable Loaded loaded;

    /** Completes when no write of an unloaded state is in flight. */
    private CompletableFuture<Void> unloaded = CompletableFuture.completedFuture(null);

    private @Nullable PartitionLeader leader;
    private long durableAppliedIndex;

    /** Counted by the request handlers, for balancing leaders by load. */
    long requestCount;

    private int installCount;
    private boolean isClosed;

    PartitionReplica(
            PartitionContext context,
            RaftHost host,
            int partition,
            List<String> initialVoters,
            Runnable checkpointRequester) {
        this.context = context;
        this.keys = new PartitionKeys(partition);
        this.checkpointRequester = checkpointRequester;
        this.followerReads = new FollowerReads(context);
        this.snapshots = KeyValueSnapshots.open(context.loop(), context.store(), keys.getPrefix());
        load();
        this.group = host.openGroup(partition, initialVoters, this);
        if (context.view().getMap().replicaCount() == 1) {
            group.allowSoleVoter();
        }
    }

    RaftGroup getGroup() {
        return group;
    }

    /** Returns whether the replica has rejoined its group, and its partition waits for no recovery epoch. */
    boolean isReady() {
        return group.hasRejoined()
                && loaded != null
                && loaded.state.getEpochState().getStatus() == RecoveryMethods.Status.SERVING;
    }

    @Nullable
    PartitionLeader getLeader() {
        return leader;
    }

    /** Returns the service for reads, as the leader or as a follower, or null if the replica is neither. */
    @Nullable
    ReadService findReadService() {
        if (leader != null) {
            return leader.reads;
        }
        return loaded == null ? null : followerReads.findService(loaded.state, group);
    }

    /** Returns how long reads have been waiting for this replica to catch up with its leader. */
    long getReadLagNanos() {
        return followerReads.getLagNanos();
    }

    @Nullable
    PartitionState getState() {
        return loaded == null ? null : loaded.state;
    }

    /** Counts the applied commits, which it writes back first. The replica must be loaded. */
    CompletableFuture<LabelCounts> readLabelCounts() {
        GraphStore graph = Objects.requireNonNull(loaded).state.getGraph();
        return loaded.writer
                .writeThrottled()
                .exceptionally(_ -> {
                    throw StratagraphException.retryable(
                            "The replica of partition=%d was closed".formatted(keys.partition()));
                })
                .thenCompose(_ -> graph.readLabelCounts());
    }

    @Override
    public boolean prepareToApply(long index, byte[] entry, Runnable onReady) {
        return entry.length == 0
                || Objects.requireNonNull(loaded)
                        .preloader
                        .prepareEntry(index, () -> getCommands(index, entry), onReady);
    }

    @Override
    public void apply(long index, long term, byte[] entry) {
        PartitionState state = Objects.requireNonNull(loaded).state;
        state.setAppliedIndex(index);
        state.recordTerm(term);
        if (entry.length == 0) {
            return;
        }
        loaded.preloader.applyEntry(index, commands -> {
            if (leader != null) {
                leader.applyEntry(index);
            } else {
                commands.forEach(state::apply);
            }
        });
    }

    private List<Command> getCommands(long index, byte[] entry) {
        List<Command> proposed = leader == null ? null : leader.findProposed(index);
        return proposed != null ? proposed : Command.Entries.decode(entry);
    }

    @Override
    public void onUnanimousElection(long index, UnanimousElection election) {
        Objects.requireNonNull(loaded).state.applyUnanimousElection(election);
    }

    @Override
    public void onBatchApplied() {
        if (loaded != null) {
            loaded.writer.markChanged();
            followerReads.onEntriesApplied();
        }
    }

    @Override
    public boolean isReadyToApply() {
        // A snapshot holds the state as of openSnapshot, so nothing is applied until that state has been captured.
        return loaded != null && !loaded.writer.isCapturePending();
    }

    /** A restart record returns with a snapshot of its machine's memory, so records alone must not make a majority. */
    @Override
    public boolean defersResume() {
        return true;
    }

    /** A metadata partition that has lost a split assigns the ids of its targets again. */
    @Override
    public boolean mayReuseGroupId() {
        return context.view().getMap().slots().hasState(keys.partition(), SlotTable.State.INCOMING);
    }

    @Override
    public boolean resumesBesideActiveVoter() {
        return true;
    }

    @Override
    public Optional<Duration> findDeactivationDelay() {
        return loaded != null && loaded.state.getFeatureVersion().hasDeactivation()
                ? Optional.of(DEACTIVATION_DELAY)
                : Optional.empty();
    }

    @Override
    public void onLeaderReady(long term) {
        followerReads.closeGate("it leads now");
        leader = new PartitionLeader(context, Objects.requireNonNull(loaded).state, group);
        leader.start();
    }

    @Override
    public void onStepDown() {
        PartitionLeader previous = leader;
        leader = null;
        if (previous != null) {
            previous.close();
        }
    }

    /** Collects what has left the retention windows. Called about once a second. */
    void runMaintenance(OutcomeTable.ResolutionOracle oracle) {
        if (loaded == null) {
            return;
        }
        PartitionState state = loaded.state;
        boolean servesReads = followerReads.pollUsage() || leader != null;
        state.getGraph().setLeader(servesReads);
        long historyNanos = context.options().historyWindow().toNanos();
        state.getGraph()
                .collectHistory(loaded.commitSamples.addAndGetDelayed(
                        state.getHighestCommitTimestamp(),
                        context.loop().getNanos(),
                        servesReads ? historyNanos : Math.min(historyNanos, FOLLOWER_HISTORY_NANOS)));
        if (state.getOutcomes().collect(state.getLowWatermark(), oracle)
                || state.getGraph().getDirtyBytes() > 0
                || state.getGraph().getCountedPercent() < 100) {
            loaded.writer.markChanged();
        }
        if (leader != null) {
            leader.runMaintenance();
        }
    }

    @Override
    public long getDurableAppliedIndex() {
        return durableAppliedIndex;
    }

    @Override
    public void requestCheckpoint() {
        checkpointRequester.run();
    }

    /** Returns how many written entries a crash would lose from the store. */
    long getUnflushedEntryCount() {
        return loaded == null ? 0 : loaded.writer.getWrittenIndex() - durableAppliedIndex;
    }

    /** Returns the action that follows a flush of the store which begins now. */
    Runnable beginCheckpoint() {
        Loaded checkpointed = loaded;
        long index = checkpointed == null ? 0 : checkpointed.writer.getWrittenIndex();
        return () -> {
            if (Objects.equals(loaded, checkpointed)) {
                durableAppliedIndex = Math.max(durableAppliedIndex, index);
            }
        };
    }

    @Override
    public SnapshotSource openSnapshot() {
        CompletableFuture<SnapshotSource> source =
                Objects.requireNonNull(loaded).writer.writeNow().thenApply(_ -> snapshots.openSource());
        return new SnapshotSource() {
            @Override
            public CompletableFuture<byte[]> readChunk() {
                return source.thenCompose(SnapshotSource::readChunk);
            }

            @Override
            public void close() {
                source.thenAccept(SnapshotSource::close);
            }
        };
    }

    @Override
    public SnapshotSink installSnapshot(long index) {
        int installNumber = ++installCount;
        durableAppliedIndex = 0;
        CompletableFuture<SnapshotSink> sink = unload().thenCompose(_ -> isCurrentInstall(installNumber)
                ? CompletableFuture.completedFuture(snapshots.openSink(() -> finishInstall(installNumber, index)))
                : new CompletableFuture<>());
        return new SnapshotSink() {
            @Override
            public CompletableFuture<Void> writeChunk(byte[] chunk) {
                return sink.thenCompose(opened -> opened.writeChunk(chunk));
            }

            @Override
            public CompletableFuture<Void> finish() {
                return sink.thenCompose(SnapshotSink::finish);
            }
        };
    }

    private boolean isCurrentInstall(int installNumber) {
        return installNumber == installCount && !isClosed;
    }

    private void finishInstall(int installNumber, long index) {
        if (!isCurrentInstall(installNumber)) {
            return;
        }
        load();
        if (durableAppliedIndex != index) {
            throw new IllegalStateException("The snapshot of partition=%d has appliedIndex=%d instead of index=%d"
                    .formatted(keys.partition(), durableAppliedIndex, index));
        }
    }

    /** Stops the replica. The future completes when it no longer writes to the store. */
    CompletableFuture<Void> close() {
        isClosed = true;
        return unload();
    }

    /** Stops the replica and deletes its state. A snapshot install in progress writes nothing afterwards. */
    CompletableFuture<Void> deleteState() {
        return close().thenRun(snapshots::deleteState);
    }

    private void load() {
        PartitionState state = new PartitionState(keys, context);
        StateWriter writer = new StateWriter(context, state);
        loaded = new Loaded(state, writer, new EntryPreloader(context.loop(), state, writer), new TimestampSamples());
        durableAppliedIndex = state.getAppliedIndex();
    }

    private CompletableFuture<Void> unload() {
        onStepDown();
        followerReads.closeGate("its state is discarded");
        Loaded previous = loaded;
        loaded = null;
        if (previous != null) {
            unloaded = previous.writer.stop().thenRun(previous.state::close);
        }
        return unloaded;
    }
}
