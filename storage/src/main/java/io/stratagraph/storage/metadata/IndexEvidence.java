package io.stratagraph.storage.metadata;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.RecoveryMethods.Report;
import io.stratagraph.protocol.cluster.RecoveryMethods.Status;
import io.stratagraph.protocol.index.HistoryMethods;
import io.stratagraph.protocol.index.HistoryMethods.LogEnd;
import io.stratagraph.protocol.index.HistoryMethods.Position;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The positions that index replicas had reached when a recovery began. One beyond the end of its log shows a lost write. */
final class IndexEvidence {
    private static final long SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PARTITION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final List<Position> positions;

    private IndexEvidence(NodeRuntime runtime, ClusterView view, List<Position> positions) {
        this.runtime = runtime;
        this.view = view;
        this.positions = positions;
    }

    /** Leaves out the index nodes that do not respond, since a recovery must not depend on them. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    static CompletableFuture<IndexEvidence> collectPositions(NodeRuntime runtime, ClusterView view, ClusterMap map) {
        return Futures.collectAll(map.getNodes(NodeRole.INDEX).stream()
                        .map(node -> runtime.getRpc()
                                .call(node.address(), HistoryMethods.GET_POSITIONS, null, SHORT_TIMEOUT_NANOS)
                                .thenApply(HistoryMethods.Positions::positions)
                                .exceptionally(_ -> List.of()))
                        .toList())
                .thenApply(lists -> new IndexEvidence(
                        runtime, view, lists.stream().flatMap(List::stream).toList()));
    }

    /** Returns the stopped partitions that lack a write which an index replica has seen, unless the operator has accepted their loss. */
    CompletableFuture<List<Integer>> findLostPartitions(Map<Integer, Report> reports) {
        return Futures.collectAll(reports.entrySet().stream()
                        .filter(entry -> entry.getValue().status() != Status.SERVING
                                && !entry.getValue().needsRepair())
                        .map(entry -> testLoss(entry.getKey())
                                .thenApply(isLost -> isLost ? List.of(entry.getKey()) : List.<Integer>of()))
                        .toList())
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /** Before the finalization, the leader may run a release that does not serve the call. */
    private CompletableFuture<Boolean> testLoss(int partition) {
        boolean isRequired = view.getMap().featureVersion().hasLogHistory();
        long deadlineNanos =
                runtime.getLoop().getNanos() + (isRequired ? PARTITION_TIMEOUT_NANOS : SHORT_TIMEOUT_NANOS);
        CompletableFuture<Boolean> isLost = view.getRouter()
                .callLeader(partition, HistoryMethods.GET_LOG_END, partition, deadlineNanos, LogEnd::redirect)
                .thenApply(end -> end.hasReportedLoss() || isExceeded(partition, end));
        return isRequired ? isLost : isLost.exceptionally(_ -> false);
    }

    /** A position from before the served epoch may belong to a loss that an earlier recovery has settled. */
    private boolean isExceeded(int partition, LogEnd end) {
        return positions.stream()
                .anyMatch(seen -> seen.partition() == partition
                        && seen.epoch() >= end.servedEpoch()
                        && seen.position() > end.position());
    }
}
