package io.stratagraph.storage.metadata;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.raft.KeyValueSnapshots;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.UnanimousElection;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of the metadata partition: its Raft state machine. */
final class MetadataReplica implements StateMachine {
    private static final byte HISTORY_KEY_SUFFIX = 1;

    private final NodeRuntime runtime;
    private final Duration rebuildDelay;
    private final ClusterView view;
    private final KeyValueStore store;
    private final StoredMap storedMap;
    private final byte[] stateKey;
    private final KeyValueSnapshots snapshots;
    private final RecordedHistory history;
    private final TrackedClock clock;
    private final RaftGroup group;
    private final CompletableFuture<Void> deletionRequest = new CompletableFuture<>();

    private MetadataState state = MetadataState.EMPTY;

    /** {@code durableAppliedIndex <= state.appliedIndex()}. */
    private long durableAppliedIndex;

    private boolean checkpointInFlight;
    private boolean isDeleted;
    private @Nullable MetadataLeader leader;

    /** Opens the replica, whose state lies under {@code keyPrefix} in {@code store}. */
    MetadataReplica(
            NodeRuntime runtime,
            ClusterView view,
            RaftHost host,
            KeyValueStore store,
            byte[] keyPrefix,
            StoredMap storedMap,
            List<String> initialVoters,
            Duration rebuildDelay) {
        this.runtime = runtime;
        this.rebuildDelay = rebuildDelay;
        this.view = view;
        this.store = store;
        this.storedMap = storedMap;
        this.stateKey = Arrays.copyOf(keyPrefix, keyPrefix.length + 1);
        byte[] historyKey = stateKey.clone();
        historyKey[keyPrefix.length] = HISTORY_KEY_SUFFIX;
        this.history = new RecordedHistory(historyKey);
        this.clock = new TrackedClock(runtime, () -> isDeleted ? ClusterMap.EMPTY : state.map());
        this.snapshots = KeyValueSnapshots.open(runtime.getLoop(), store, keyPrefix);
        loadState();
        this.group = host.openGroup(ClusterMap.METADATA_PARTITION, initialVoters, this);
        ClusterMap map = storedMap.getMap();
        if ((map.isPlaced() ? map.replicaCount() : view.getConfig().shape().replicaCount()) == 1) {
            group.allowSoleVoter();
        }
        new RunningVoterProbe(runtime, view, group).probeVoters();
    }

    RaftGroup getGroup() {
        return group;
    }

    @Nullable
    MetadataLeader getLeader() {
        return leader;
    }

    ClusterMap getMap() {
        return state.map();
    }

    /** Completes when a {@link MetadataCommand.DeleteGroup} is applied. */
    CompletableFuture<Void> getDeletionRequest() {
        return deletionRequest;
    }

    void deleteState() {
        isDeleted = true;
        snapshots.deleteState();
    }

    private void loadState() {
        byte[] stored = store.get(stateKey);
        state = stored == null ? MetadataState.EMPTY : MetadataState.fromBytes(stored);
        durableAppliedIndex = state.appliedIndex();
        history.loadHistory(store);
        if (RecordedHistory.isRequired(state.map())) {
            runtime.getLoop().execute(clock::startPolling);
        }
    }

    private void writeState() {
        WriteBatch batch = new WriteBatch().put(stateKey, state.toBytes());
        history.addChanges(batch);
        store.write(batch);
    }

    @Override
    public long getDurableAppliedIndex() {
        return durableAppliedIndex;
    }

    @Override
    public void requestCheckpoint() {
        if (checkpointInFlight || state.appliedIndex() == durableAppliedIndex) {
            return;
        }
        checkpointInFlight = true;
        long index = state.appliedIndex();
        writeState();
        store.flush().thenRun(() -> {
            checkpointInFlight = false;
            if (index <= state.appliedIndex()) {
                durableAppliedIndex = Math.max(durableAppliedIndex, index);
            }
        });
    }

    @Override
    public void apply(long index, long term, byte[] command) {
        ClusterMap previousMap = state.map();
        FeatureVersion previousVersion = previousMap.featureVersion();
        state = state.apply(index, command);
        if (command.length > 0
                && (RecordedHistory.isRequired(previousMap) || RecordedHistory.isRequired(state.map()))) {
            history.applyCommand(MetadataCommand.CODEC.fromBytes(command), previousMap, state.map());
            clock.startPolling();
        }
        int version = state.map().featureVersion().getNumber();
        int admittedVersion = runtime.getRpc().getMembership().getFormatGate().getAdmittedVersion();
        if (version > previousVersion.getNumber() && version > admittedVersion) {
            throw new IllegalStateException(
                    "The metadata log holds featureVersion=%d at index=%d, above the data directory's featureVersion=%d"
                            .formatted(version, index, admittedVersion));
        }
        if (!state.map().isPlaced()
                && command.length > 0
                && MetadataCommand.CODEC.fromBytes(command) instanceof MetadataCommand.DeleteGroup) {
            deletionRequest.complete(null);
        }
    }

    @Override
    public void onUnanimousElection(long index, UnanimousElection election) {
        state = state.applyUnanimousElection(election);
    }

    /** A data partition needs no such rule, because a node opens it only under a confirmed cluster map. */
    @Override
    public boolean defersResume() {
        return true;
    }

    @Override
    public Optional<Duration> findDeactivationDelay() {
        return state.map().featureVersion().hasDeactivation() ? Optional.of(DEACTIVATION_DELAY) : Optional.empty();
    }

    @Override
    public void onLeaderReady(long term) {
        leader = new MetadataLeader(runtime, view, group, () -> state, history, clock, storedMap, rebuildDelay);
    }

    @Override
    public void onStepDown() {
        if (leader != null) {
            leader.close();
            leader = null;
        }
    }

    @Override
    public SnapshotSource openSnapshot() {
        writeState();
        return snapshots.openSource();
    }

    @Override
    public SnapshotSink installSnapshot(long index) {
        state = MetadataState.EMPTY;
        history.clearHistory();
        durableAppliedIndex = 0;
        return snapshots.openSink(this::loadState);
    }
}
