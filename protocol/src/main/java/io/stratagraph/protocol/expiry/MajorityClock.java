package io.stratagraph.protocol.expiry;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The highest wall time that a majority of all storage nodes has reached, by the reports of one round. While at most a minority of
 * their clocks is ahead, that time is never in the future.
 */
public final class MajorityClock {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_REPORT = Long.MIN_VALUE;

    /**
     * The wall time minus the caller's monotonic clock. A majority is at or above the lower bound, and a majority is at or below the
     * upper one, so both hold while at most a minority of the clocks is wrong. They are far apart if a node is silent and another is wrong.
     */
    public record Bounds(long lowerOffsetMicros, long upperOffsetMicros, boolean hasSilentNode) {
        public long getLowerEpochMillis(long nowNanos) {
            return Math.floorDiv(lowerOffsetMicros + TimeUnit.NANOSECONDS.toMicros(nowNanos), 1000);
        }

        public long getUpperEpochMillis(long nowNanos) {
            return Math.floorDiv(upperOffsetMicros + TimeUnit.NANOSECONDS.toMicros(nowNanos), 1000);
        }
    }

    private MajorityClock() {}

    /** Returns epoch milliseconds, or fails as {@code RETRYABLE} unless a majority reports. */
    public static CompletableFuture<Long> fetchEpochMillis(Rpc rpc, ClusterMap map) {
        return Futures.collectAll(
                        listNodes(map).map(node -> fetchReport(rpc, node)).toList())
                .thenApply(MajorityClock::selectMajorityTime);
    }

    /** Fails as {@code RETRYABLE} unless a majority reports. */
    public static CompletableFuture<Bounds> fetchBounds(NodeRuntime runtime, ClusterMap map) {
        long startNanos = runtime.getLoop().getNanos();
        return Futures.collectAll(listNodes(map)
                        .map(node -> fetchReport(runtime.getRpc(), node)
                                .thenApply(report -> convertReport(
                                        report, startNanos, runtime.getLoop().getNanos())))
                        .toList())
                .thenApply(reports -> new Bounds(
                        selectMajorityTime(
                                reports.stream().map(Bounds::lowerOffsetMicros).toList()),
                        -selectMajorityTime(reports.stream()
                                .map(report ->
                                        report.upperOffsetMicros == NO_REPORT ? NO_REPORT : -report.upperOffsetMicros)
                                .toList()),
                        reports.stream().anyMatch(Bounds::hasSilentNode)));
    }

    /** The node has read its clock between {@code startNanos} and {@code endNanos}, and has truncated it to {@code epochMillis}. */
    private static Bounds convertReport(long epochMillis, long startNanos, long endNanos) {
        return epochMillis == NO_REPORT
                ? new Bounds(NO_REPORT, NO_REPORT, true)
                : new Bounds(
                        TimeUnit.MILLISECONDS.toMicros(epochMillis) - TimeUnit.NANOSECONDS.toMicros(endNanos),
                        TimeUnit.MILLISECONDS.toMicros(epochMillis + 1) - TimeUnit.NANOSECONDS.toMicros(startNanos),
                        false);
    }

    private static Stream<NodeInfo> listNodes(ClusterMap map) {
        return map.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> !map.listDecommissionedNames().contains(node.name()));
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
