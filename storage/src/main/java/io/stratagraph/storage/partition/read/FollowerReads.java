package io.stratagraph.storage.partition.read;

import io.stratagraph.protocol.cluster.ReplicaMonitor;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionState;
import org.jspecify.annotations.Nullable;

/** One replica's reads as a follower. Opens a {@link FollowerReadGate} when a read arrives and the last one has closed. */
public final class FollowerReads {
    /** The reads that arrive around a change of leader are too few to justify more history and a warm cache. */
    private static final int MIN_ACTIVE_POLL_COUNT = 3;

    private record Session(FollowerReadGate gate, ReadService service) {}

    private final PartitionContext context;
    private @Nullable Session session;
    private boolean hasNewRead;
    private int activePollCount;
    private long inUseUntilNanos;

    public FollowerReads(PartitionContext context) {
        this.context = context;
        this.inUseUntilNanos = context.loop().getNanos();
    }

    /** Returns null unless the replica keeps up with a leader that its calls reach. */
    public @Nullable ReadService findService(PartitionState state, RaftGroup group) {
        hasNewRead = true;
        if (session != null) {
            session.gate.closeIfOutdated();
            if (!session.gate.isClosed()) {
                return session.service;
            }
        }
        String leaderName = group.getLeaderName();
        if (leaderName == null
                || context.view().findAddress(leaderName) == null
                || group.isLeader()
                || !group.hasRejoined()) {
            return null;
        }
        ReplicaMonitor leader =
                context.view().getRouter().getRoute(state.getPartition()).getMonitor(leaderName);
        if (leader.isUnreachable()) {
            return null;
        }
        FollowerReadGate gate = new FollowerReadGate(context, state, group, leader);
        session = new Session(gate, new ReadService(context, state, gate));
        return session.service;
    }

    public void onEntriesApplied() {
        if (session != null) {
            session.gate.onEntriesApplied();
        }
    }

    /** See {@link FollowerReadGate#getLagNanos}. */
    public long getLagNanos() {
        return session == null ? 0 : session.gate.getLagNanos();
    }

    /** Returns whether reads have arrived repeatedly, the last of them within the history window. Call it about once a second. */
    public boolean pollUsage() {
        long nowNanos = context.loop().getNanos();
        if (hasNewRead) {
            hasNewRead = false;
            activePollCount = Math.min(activePollCount + 1, MIN_ACTIVE_POLL_COUNT);
            inUseUntilNanos = nowNanos + context.options().historyWindow().toNanos();
        } else if (nowNanos - inUseUntilNanos > 0) {
            activePollCount = 0;
        }
        return activePollCount == MIN_ACTIVE_POLL_COUNT;
    }

    /** Redirects the waiting reads. A later read opens a new gate. */
    public void closeGate(String cause) {
        if (session != null) {
            session.gate.close(cause);
            session = null;
        }
    }
}
