package io.stratagraph.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The Raft replicas of one event loop, which share one write-ahead log and one timer. Every method of this package,
 * callbacks included, runs on that loop. A group must be opened on the loop whose log holds it.
 */
public interface RaftHost extends AutoCloseable {
    /**
     * Starts this node's replica of {@code groupId}. No callback of {@code stateMachine} except its getters runs before
     * this method returns.
     *
     * @param initialVoters the voters with which the group was created, in the same order on every node; the first one
     *     wins the first election. It is used only while the log is empty. If the log of every listed node is empty,
     *     they create the group, so pass an empty list as soon as the group is known to exist.
     */
    RaftGroup openGroup(int groupId, List<String> initialVoters, StateMachine stateMachine);

    /** Returns the open replica of {@code groupId}, or null. */
    @Nullable
    RaftGroup getGroup(int groupId);

    /** Returns the open replicas in ascending order of group id. */
    List<RaftGroup> getGroups();

    /**
     * Returns for how long the sync of the log that is in progress has been running, and at least the mean age of one that
     * has just ended. A slow disk thus reports the same age whether or not it is always busy.
     */
    long getSyncAgeNanos();

    /** Returns the ids of the groups that have a log on disk, open or not, in ascending order. */
    List<Integer> getStoredGroupIds();

    /**
     * Stops the replica, if it is open, and discards its log. The caller deletes the state machine's data; a crash
     * between the two steps is safe in either order. The group may be opened again later.
     */
    void removeGroup(int groupId);

    /** Stops all replicas without a sync, which is as safe as a crash. */
    @Override
    void close();
}
