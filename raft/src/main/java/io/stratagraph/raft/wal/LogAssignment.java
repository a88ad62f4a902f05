package io.stratagraph.raft.wal;

import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Which loop's write-ahead log holds each group of a node. It is read and changed before any {@link RaftHost} is opened.
 *
 * @param loopIndexes by group id; includes the groups of which only the term and the vote remain
 * @param nonEmptyGroupIds what {@link RaftHost#getStoredGroupIds} will return on all loops together
 */
public record LogAssignment(SortedMap<Integer, Integer> loopIndexes, List<Integer> nonEmptyGroupIds) {
    /** Reads the stored assignment. A damaged log takes the node out of service. */
    public static LogAssignment read(NodeRuntime runtime) {
        try {
            SortedSet<Integer> nonEmptyGroupIds = new TreeSet<>();
            SortedMap<Integer, Integer> loopIndexes = new LogLayout(runtime.getDisk()).readAssignment(nonEmptyGroupIds);
            return new LogAssignment(loopIndexes, List.copyOf(nonEmptyGroupIds));
        } catch (LogDamagedException e) {
            failNode(runtime, e);
            throw e;
        }
    }

    /**
     * Moves the groups to the loops that {@code target} names. A crash leaves the old or the new assignment in force.
     * If they are equal, only the remains of an interrupted move are deleted.
     */
    public CompletableFuture<Void> moveGroups(NodeRuntime runtime, Map<Integer, Integer> target, RaftOptions options) {
        LogLayout layout = new LogLayout(runtime.getDisk());
        CompletableFuture<Void> moved = loopIndexes.equals(target)
                ? layout.deleteOtherGenerations()
                : layout.migrate(runtime.getLoop(), target, options.maxSegmentBytes());
        return moved.whenComplete((_, error) -> {
            if (error != null) {
                failNode(runtime, Futures.unwrap(error));
            }
        });
    }

    private static void failNode(NodeRuntime runtime, Throwable error) {
        runtime.failNode("Cannot open the write-ahead logs: " + error.getMessage(), error);
    }
}
