package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.CacheTable;
import io.stratagraph.runtime.cache.CacheTable.Insertion;
import io.stratagraph.runtime.cache.ChunkedCache;
import io.stratagraph.storage.format.KeySpace;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the room in one loop's cache among its {@link CacheWarmer}s. A leader's pass may replace the entries of followers and
 * of closed replicas that nothing has read, so those never keep it cold.
 */
final class WarmingBudget {
    /** Why a pass runs, from the most urgent reason. */
    enum Priority {
        LEADER_MISSES(true, 95),
        /** The replica leads or soon will, and has new data. */
        PRELOAD(true, 95),
        FOLLOWER_MISSES(false, 95),
        LEADER_LISTS(true, 95),
        /** The follower could then take over without misses. */
        STANDBY(false, 80),
        STANDBY_LISTS(false, 60);

        final boolean isLeaderPass;
        private final int maxFillPercent;

        Priority(boolean isLeaderPass, int maxFillPercent) {
            this.isLeaderPass = isLeaderPass;
            this.maxFillPercent = maxFillPercent;
        }
    }

    /** Per key space, the passes that leaders have ended. */
    final int[] leaderPassCounts = new int[KeySpace.COUNT];

    private final CacheTable table;
    private final List<UnitCache> leaderCaches = new ArrayList<>();
    private final Insertion leaderInsertion = new Insertion(false, this::isReplaceable);
    /** One element per page that is being read. */
    private final List<Priority> runningPriorities = new ArrayList<>();

    private boolean mayHaveReplaceableEntries;

    WarmingBudget(CacheTable table) {
        this.table = table;
    }

    void setLeader(UnitCache cache, boolean isLeader) {
        mayHaveReplaceableEntries |= leaderCaches.remove(cache) && !isLeader;
        if (isLeader) {
            leaderCaches.add(cache);
        }
    }

    /** Returns whether the cache has room for a page, and no more urgent one is being read. */
    boolean allowsPage(Priority priority) {
        return hasRoom(priority) && runningPriorities.stream().allMatch(running -> running.compareTo(priority) >= 0);
    }

    boolean isRunning(Priority priority) {
        return runningPriorities.contains(priority);
    }

    void beginPage(Priority priority) {
        runningPriorities.add(priority);
        mayHaveReplaceableEntries |= !priority.isLeaderPass;
    }

    Insertion getInsertion(Priority priority) {
        return priority.isLeaderPass ? leaderInsertion : Insertion.IF_FREE;
    }

    /** Returns whether the pass has room to continue. Buckets fill unevenly, so some units are refused long before it has none. */
    boolean endPage(Priority priority, int offeredCount, int refusedCount) {
        runningPriorities.remove(priority);
        boolean isFull = refusedCount > offeredCount * 3L / 4;
        mayHaveReplaceableEntries &= !(isFull && priority.isLeaderPass);
        return !isFull && hasRoom(priority);
    }

    private boolean hasRoom(Priority priority) {
        return table.getUsedBytes() < table.getCapacityBytes() * priority.maxFillPercent / 100
                || (priority.isLeaderPass && mayHaveReplaceableEntries);
    }

    /** The owner of a chunk is unknown. */
    private boolean isReplaceable(int namespace) {
        for (UnitCache cache : leaderCaches) {
            if (cache.ownsNamespace(namespace)) {
                return false;
            }
        }
        return mayHaveReplaceableEntries && namespace != ChunkedCache.CHUNK_NAMESPACE;
    }
}
