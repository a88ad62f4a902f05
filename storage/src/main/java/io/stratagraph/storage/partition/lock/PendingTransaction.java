package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.runtime.RpcPeer;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction that holds locks on a leader: from validation, before replication, until its outcome is applied. */
public final class PendingTransaction {
    /** How far the leader is from releasing the locks. */
    public enum Phase {
        /** The prepare command is not applied yet. */
        PROPOSED,
        /** The prepare record is applied, and the decision is expected from the coordinator. */
        PREPARED,
        /** The leader is asking the other participants. */
        RECOVERING,
        /** The command that resolves it is in the log or on its way there. */
        RESOLVING
    }

    public final PreparedTransaction prepared;
    final List<AccessSet> accessSets;
    public final WaitList waiters = new WaitList();
    public final long createdNanos;

    /** The connection of the prepare; null for a transaction of an earlier term. */
    public final @Nullable RpcPeer coordinator;

    public Phase phase;

    private List<IntentRecord> postings = List.of();
    private long postingsSchemaVersion = -1;
    private @Nullable WriteCandidates writeCandidates;

    /** 0 until the transaction is known to have committed. */
    private long commitTimestamp;

    public PendingTransaction(
            PreparedTransaction prepared,
            List<AccessSet> accessSets,
            long createdNanos,
            @Nullable RpcPeer coordinator,
            Phase phase) {
        this.prepared = prepared;
        this.accessSets = accessSets;
        this.createdNanos = createdNanos;
        this.coordinator = coordinator;
        this.phase = phase;
    }

    /** Records the decision to commit at {@code timestamp}, and resumes the waiters, some of which need no more than that. */
    public void markCommitted(long timestamp) {
        if (!isCommitted()) {
            commitTimestamp = timestamp;
            waiters.resumeAll();
        }
    }

    public boolean isCommitted() {
        return commitTimestamp != 0;
    }

    /** Requires {@link #isCommitted}. */
    public long getCommitTimestamp() {
        return commitTimestamp;
    }

    /** Returns whether the transaction may commit at or below {@code readTimestamp}. */
    public boolean mayBeVisibleAt(long readTimestamp) {
        return prepared.getMinCommitTimestamp() <= readTimestamp;
    }

    /** Returns about the most that other transactions, since its validation, add to the vertices whose properties it writes. */
    public long getOverlappingWriteBytes() {
        long byteCount = 0;
        for (AccessSet accessSet : accessSets) {
            byteCount += accessSet.getOverlappingWriteBytes();
        }
        return byteCount;
    }

    WriteCandidates getWriteCandidates() {
        if (writeCandidates == null) {
            writeCandidates = new WriteCandidates(prepared.getMutations(), accessSets);
        }
        return writeCandidates;
    }

    /**
     * Returns the postings that its commit would make live, through the one with which they exceed {@code maxByteCount}, which must be
     * constant. Its locks keep the labels of its vertices constant.
     */
    public List<IntentRecord> getPostings(GraphStore graph, long schemaVersion, int maxByteCount) {
        if (postingsSchemaVersion != schemaVersion) {
            postings = new ArrayList<>();
            long[] byteCount = {0};
            graph.derivePendingPostings(prepared.getMutations(), posting -> {
                if (byteCount[0] <= maxByteCount) {
                    postings.add(posting);
                    byteCount[0] += posting.estimateByteCount();
                }
            });
            postingsSchemaVersion = schemaVersion;
        }
        return postings;
    }
}
