package io.stratagraph.raft;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The state that a Raft group replicates. An exception from any method takes the node out of service.
 *
 * <p>Callbacks may call {@link RaftGroup#propose}.
 */
public interface StateMachine {
    /** A voter that has been silent for this long has probably rebooted or died, and would have to rejoin anyway. */
    Duration DEACTIVATION_DELAY = Duration.ofSeconds(30);

    /**
     * Returns the highest applied index whose effects survive a crash, or 0 for an empty state. When the group is
     * opened, the state must reflect exactly the entries through this index. The log is truncated only behind it.
     */
    long getDurableAppliedIndex();

    /**
     * Asks for everything applied so far to be made durable, because the log is large. Repeated about once a second
     * until {@link #getDurableAppliedIndex} has advanced far enough.
     */
    void requestCheckpoint();

    /**
     * Applies a committed entry. Indexes are consecutive. {@code command} must not be modified, and is empty for
     * Raft's own entries, which only advance the applied index. On the leader it is normally the proposed array itself.
     */
    void apply(long index, long term, byte[] command);

    /**
     * Directly follows {@link #apply} for the first entry of a leader that won {@code election}, on every replica and in
     * every replay. It precedes that leader's {@link #onLeaderReady}. A snapshot replaces the call, so what the state
     * machine concludes must be part of its state.
     */
    default void onUnanimousElection(long index, UnanimousElection election) {}

    /**
     * Returns whether the committed entry at {@code index} can be applied without blocking, and otherwise starts to load what it
     * reads. Called for each entry of a run, in order and perhaps repeatedly; those before the first false result are then
     * applied at once. If that is the first entry of the run, {@code onReady} should run when asking again is useful;
     * otherwise the next call follows after half a second.
     */
    default boolean prepareToApply(long index, byte[] command, Runnable onReady) {
        return true;
    }

    /** Follows each run of {@link #apply} calls, in the same loop iteration. */
    default void onBatchApplied() {}

    /** Returns false to postpone applying entries, for example during a write stall. Polled. */
    default boolean isReadyToApply() {
        return true;
    }

    /**
     * Returns whether a restart record alone is insufficient to make the replica active. A record proves that the disk is
     * current, but not that the operator has not replaced this replica and a majority with it while they were stopped. A
     * deferred resume completes when the replica follows a leader, takes part in a vote, which without an active majority
     * needs all voters, or gets {@link RaftGroup#resumeBesideVoter}.
     */
    default boolean defersResume() {
        return false;
    }

    /** Returns whether an abandoned history may have had a group with the id of this new one, whose terms must then be higher. */
    default boolean mayReuseGroupId() {
        return false;
    }

    /** Returns whether a deferred resume also completes when another voter reports itself as active in a Raft message. */
    default boolean resumesBesideActiveVoter() {
        return false;
    }

    /**
     * Returns the silence after which two of three voters deactivate the third, or empty for never. The two then survive
     * a reboot of either, but the third cannot replace one of them until it has returned and caught up.
     */
    default Optional<Duration> findDeactivationDelay() {
        return Optional.empty();
    }

    /** This replica leads {@code term} and has applied every entry of earlier terms. */
    void onLeaderReady(long term);

    /** Ends the leadership that {@link #onLeaderReady} began. Unapplied proposals may or may not be committed. */
    void onStepDown();

    /** Captures the state as of all entries applied so far. Entries continue to be applied while it is read. */
    SnapshotSource openSnapshot();

    /**
     * Discards the whole state, in memory too, and starts to replace it with the state as of log {@code index}. No
     * entry is applied until the sink has finished. A sink may be abandoned at any point; the next call of this method
     * then replaces it. After a crash before {@link SnapshotSink#finish} completes, the state must be the old one, the
     * empty one or the new one. A sink for {@code index} 0 receives no chunk, and yields the empty state.
     */
    SnapshotSink installSnapshot(long index);

    /** A consistent state, read as a sequence of chunks. */
    interface SnapshotSource extends AutoCloseable {
        /** Returns the next chunk, of about a megabyte, or an empty array at the end. Calls do not overlap. */
        CompletableFuture<byte[]> readChunk();

        /** Not called while a read is in progress. */
        @Override
        void close();
    }

    /** Receives the chunks of a {@link SnapshotSource}, each once and in order. Calls do not overlap. */
    interface SnapshotSink {
        CompletableFuture<Void> writeChunk(byte[] chunk);

        /**
         * Completes when the new state is durable and loaded, so that {@link StateMachine#getDurableAppliedIndex}
         * returns the snapshot's index.
         */
        CompletableFuture<Void> finish();
    }
}
