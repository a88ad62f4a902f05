package io.stratagraph.raft;

import io.stratagraph.raft.core.Terms;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Keeps a hash of all applied entries, and checks it against every other replica of its group. */
final class HashChainStateMachine implements StateMachine {
    /** What the replicas of one group have done so far, in all their incarnations. */
    static final class History {
        /** The high half of a key is the epoch of the entry. */
        final Map<Long, Long> hashesByIndex = new TreeMap<>();

        final Map<Long, String> leadersByTerm = new TreeMap<>();
        final Set<Long> reportedEpochs = new TreeSet<>();
        int installCount;
        boolean defersResume;
        Optional<Duration> deactivationDelay = Optional.empty();
    }

    private final String nodeName;
    private final History history;
    private final KeyValueStore store;
    private final KeyValueSnapshots snapshots;
    private final byte[] stateKey;
    private long appliedIndex;
    private long hash;
    private long durableAppliedIndex;
    private int installGeneration;
    private boolean isLeading;

    /** While set, no entry can be applied, and the end of that is never reported. */
    boolean isLoading;

    HashChainStateMachine(NodeRuntime runtime, KeyValueStore store, String nodeName, int groupId, History history) {
        this.nodeName = nodeName;
        this.history = history;
        this.store = store;
        this.snapshots = KeyValueSnapshots.open(runtime.getLoop(), store, new byte[] {1, (byte) groupId});
        this.stateKey = new byte[] {1, (byte) groupId, 0};
        loadState();
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    long getHash() {
        return hash;
    }

    /** Adds keys without a meaning to the state, which only make its snapshots {@code byteCount} bytes larger. */
    void addPadding(int byteCount) {
        byte[] value = new byte[10_000];
        for (int index = 0; index < byteCount / value.length; index++) {
            store.write(new WriteBatch()
                    .put(ByteBuffer.allocate(7).put(stateKey).putInt(index).array(), value));
        }
    }

    void deleteState() {
        snapshots.deleteState();
    }

    @Override
    public Optional<Duration> findDeactivationDelay() {
        return history.deactivationDelay;
    }

    @Override
    public long getDurableAppliedIndex() {
        return durableAppliedIndex;
    }

    @Override
    public void requestCheckpoint() {
        long index = appliedIndex;
        int generation = installGeneration;
        store.flush().thenRun(() -> {
            if (generation == installGeneration) {
                durableAppliedIndex = Math.max(durableAppliedIndex, index);
            }
        });
    }

    @Override
    public boolean prepareToApply(long index, byte[] command, Runnable onReady) {
        return !isLoading;
    }

    @Override
    public void apply(long index, long term, byte[] command) {
        requireInvariant(index == appliedIndex + 1, "applied index=" + index + " after " + appliedIndex);
        appliedIndex = index;
        hash = (hash * 1_000_003 + term) * 1_000_003 + Arrays.hashCode(command);
        requireInvariant(
                history.hashesByIndex.computeIfAbsent(Terms.getEpoch(term) << Integer.SIZE | index, ignored -> hash)
                        == hash,
                "diverged at index=" + index);
    }

    @Override
    public void onUnanimousElection(long index, UnanimousElection election) {
        history.reportedEpochs.add(election.epoch());
    }

    @Override
    public void onBatchApplied() {
        byte[] state =
                ByteBuffer.allocate(16).putLong(appliedIndex).putLong(hash).array();
        store.write(new WriteBatch().put(stateKey, state));
    }

    @Override
    public void onLeaderReady(long term) {
        requireInvariant(!isLeading, "became leader twice");
        requireInvariant(history.leadersByTerm.put(term, nodeName) == null, "is the second leader of term=" + term);
        isLeading = true;
    }

    @Override
    public void onStepDown() {
        requireInvariant(isLeading, "stepped down without leading");
        isLeading = false;
    }

    @Override
    public SnapshotSource openSnapshot() {
        return snapshots.openSource();
    }

    @Override
    public SnapshotSink installSnapshot(long index) {
        requireInvariant(!isLeading, "installs a snapshot while leading");
        installGeneration++;
        isLoading = false;
        SnapshotSink sink = snapshots.openSink(() -> {
            loadState();
            history.installCount++;
            requireInvariant(appliedIndex == index, "installed index=" + appliedIndex + " instead of " + index);
        });
        loadState();
        return sink;
    }

    private void loadState() {
        byte[] stored = store.get(stateKey);
        ByteBuffer state = ByteBuffer.wrap(stored == null ? new byte[16] : stored);
        appliedIndex = state.getLong();
        hash = state.getLong();
        durableAppliedIndex = appliedIndex;
    }

    private void requireInvariant(boolean condition, String violation) {
        if (!condition) {
            throw new IllegalStateException("Node " + nodeName + " " + violation);
        }
    }

    @Override
    public boolean defersResume() {
        return history.defersResume;
    }

    @Override
    public boolean resumesBesideActiveVoter() {
        return true;
    }
}
