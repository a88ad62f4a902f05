package io.stratagraph.protocol.backup;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.backup.BackupMethods.PinRequest;
import io.stratagraph.protocol.backup.BackupMethods.PinResponse;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A snapshot of all partitions that storage nodes keep under {@code id}.
 *
 * @param nodeNames the holder of each partition's pin
 */
public record PinnedSnapshot(long id, long timestamp, List<String> nodeNames) {
    private static final long PIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FIRST_PIN_ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Pins every partition at {@code timestamp}, or none. */
    public static CompletableFuture<PinnedSnapshot> pinAllPartitions(
            NodeRuntime runtime, ClusterView view, long timestamp) {
        if (!view.isReady()) {
            throw StratagraphException.retryable("The cluster has no partitions yet");
        }
        long id = runtime.getLoop().getRandom().nextLong();
        long deadlineNanos = runtime.getLoop().getNanos() + PIN_TIMEOUT_NANOS;
        List<CompletableFuture<String>> nodeNames = view.getMap().partitions().stream()
                .map(placement -> view.getRouter()
                        .callLeader(
                                placement.id(),
                                BackupMethods.PIN,
                                new PinRequest(id, placement.id(), view.getEpoch(timestamp), timestamp),
                                deadlineNanos,
                                FIRST_PIN_ATTEMPT_TIMEOUT_NANOS,
                                PinResponse::toRedirect)
                        .thenApply(response -> Objects.requireNonNull(response.nodeName())))
                .toList();
        return Futures.collectAll(nodeNames)
                .thenApply(names -> new PinnedSnapshot(id, timestamp, names))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        unpinAllPartitions(runtime, view, id);
                    }
                });
    }

    /** Tells every storage node, because a pin whose response was lost is on a node that no snapshot names. */
    public static void unpinAllPartitions(NodeRuntime runtime, ClusterView view, long id) {
        for (NodeInfo node : view.getMap().getNodes(NodeRole.STORAGE)) {
            runtime.getRpc().send(node.address(), BackupMethods.UNPIN, id);
        }
    }

    /** Makes a failure to reach {@code nodeName}, which holds a pin, retryable. */
    public static <T> CompletableFuture<T> convertFailure(String nodeName, Throwable error) {
        return CompletableFuture.failedFuture(
                Futures.unwrap(error) instanceof RpcException failure
                        ? StratagraphException.retryable("Node=%s, which has the snapshot, did not answer: %s"
                                .formatted(nodeName, failure.getMessage()))
                        : error);
    }
}
