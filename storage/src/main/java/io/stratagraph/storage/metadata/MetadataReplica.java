package io.stratagraph.storage.metadata;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampResponse;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.raft.KeyValueSnapshots;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.WriteBatch;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of the metadata partition: its Raft state machine, and the entry point of {@link MetadataProtocol}. */
public final class MetadataReplica implements StateMachine, AutoCloseable {
    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final KeyValueStore store;
    private final byte[] stateKey;
    private final KeyValueSnapshots snapshots;
    private final RaftGroup group;

    private MetadataState state = MetadataState.EMPTY;

    /** {@code durableAppliedIndex <= state.appliedIndex()}. */
    private long durableAppliedIndex;

    private boolean checkpointInFlight;
    private @Nullable MetadataLeader leader;

    /** Opens the replica, whose state lies under {@code keyPrefix} in {@code store}. */
    public MetadataReplica(
            NodeRuntime runtime, NodeConfig config, RaftHost host, KeyValueStore store, byte[] keyPrefix) {
        this.runtime = runtime;
        this.config = config;
        this.store = store;
        this.stateKey = Arrays.copyOf(keyPrefix, keyPrefix.length + 1);
        this.snapshots = KeyValueSnapshots.open(runtime.getLoop(), store, keyPrefix);
        loadState();
        this.group = host.openGroup(
                ClusterMap.METADATA_PARTITION,
                List.copyOf(config.metadataVoters().keySet()),
                this);
        Rpc rpc = runtime.getRpc();
        rpc.register(MetadataProtocol.GET_TIMESTAMP, (peer, request) -> answerTimestamp(request));
        rpc.register(
                MetadataProtocol.HEARTBEAT, (peer, heartbeat) -> requireLeader().handleHeartbeat(heartbeat));
        rpc.register(
                MetadataProtocol.SET_SCHEMA, (peer, schema) -> requireLeader().setSchema(schema));
        rpc.register(
                MetadataProtocol.GET_STATUS,
                (peer, request) ->
                        CompletableFuture.completedFuture(requireLeader().getStatus()));
    }

    public RaftGroup getGroup() {
        return group;
    }

    private CompletableFuture<TimestampResponse> answerTimestamp(TimestampRequest request) {
        long term = group.getTerm();
        return leader == null
                ? CompletableFuture.completedFuture(new TimestampResponse(term, group.isActive(), null))
                : leader.grantTimestamp(request)
                        .thenApply(grant -> new TimestampResponse(term, group.isActive(), grant));
    }

    private MetadataLeader requireLeader() {
        if (leader == null) {
            throw MetadataLeader.createNotLeaderError(config);
        }
        return leader;
    }

    private void loadState() {
        byte[] stored = store.get(stateKey);
        state = stored == null ? MetadataState.EMPTY : MetadataState.fromBytes(stored);
        durableAppliedIndex = state.appliedIndex();
    }

    private void writeState() {
        store.write(new WriteBatch().put(stateKey, state.toBytes()));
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
        state = state.apply(index, command);
    }

    @Override
    public void onLeaderReady(long term) {
        leader = new MetadataLeader(runtime.getLoop(), config, group, () -> state);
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
        durableAppliedIndex = 0;
        return snapshots.openSink(this::loadState);
    }

    @Override
    public void close() {
        onStepDown();
    }
}
