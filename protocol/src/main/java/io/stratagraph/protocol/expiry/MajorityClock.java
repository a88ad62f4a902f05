package io.stratagraph.protocol.expiry;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.Rpc;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The highest wall time that a majority of all storage nodes has reached, by the reports of one round. While at most a minority of
 * their clocks is ahead, that time is never in the future.
 */
public final class MajorityClock {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_REPORT = Long.MIN_VALUE;

    private MajorityClock() {}

    /** Returns epoch milliseconds, or fails as {@code RETRYABLE} unless a majority reports. */
    public static CompletableFuture<Long> fetchEpochMillis(Rpc rpc, ClusterMap map) {
        return Futures.collectAll(map.getNodes(NodeRole.STORAGE).stream()
                        .map(node -> fetchReport(rpc, node))
                        .toList())
                .thenApply(MajorityClock::selectMajorityTime);
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private static CompletableFuture<Long> fetchReport(Rpc rpc, NodeInfo node) {
        return rpc.call(node.address(), ExpiryMethods.GET_WALL_TIME, null, TIMEOUT_NANOS)
                .handle((time, error) ->
                        error == null && time.nodeName().equals(node.name()) ? time.epochMillis() : NO_REPORT);
    }

    private static long selectMajorityTime(List<Long> reports) {
        List<Long> times = reports.stream()
                .filter(report -> report != NO_REPORT)
                .sorted(Comparator.reverseOrder())
                .toList();
        int majorityCount = reports.size() / 2 + 1;
        if (times.size() < majorityCount) {
            throw StratagraphException.retryable("Only reportCount=%d of storageNodeCount=%d nodes reported their time"
                    .formatted(times.size(), reports.size()));
        }
        return times.get(majorityCount - 1);
    }
}
