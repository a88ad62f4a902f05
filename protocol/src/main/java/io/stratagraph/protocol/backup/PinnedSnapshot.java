package io.stratagraph.protocol.backup;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.backup.BackupMethods.PinRequest;
import io.stratagraph.protocol.backup.BackupMethods.PinResponse;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.ReplicaMonitor;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A snapshot of all partitions that storage nodes keep under {@code id}.
 *
 * @param holders by partition, the nodes that have its pin; the leader is first if this node reaches it directly
 */
public record PinnedSnapshot(long id, long timestamp, List<List<String>> holders) {
    public static final Duration RENEWAL_PERIOD = Duration.ofSeconds(30);

    private static final long PIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FIRST_PIN_ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A follower refuses the pins that are waiting when the schema or the leader changes, and a rebooted one resets the old connection. */
    private static final int MAX_FOLLOWER_ATTEMPT_COUNT = 3;

    private static final long FOLLOWER_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Pins the leader of every partition at {@code timestamp}, or none. */
    public static CompletableFuture<PinnedSnapshot> pinAllPartitions(
            NodeRuntime runtime, ClusterView view, long timestamp) {
        return pinPartitions(runtime, view, timestamp, false);
    }

    /** Like {@link #pinAllPartitions}, and also pins each follower that can serve {@code timestamp}. */
    public static CompletableFuture<PinnedSnapshot> pinAllReplicas(
            NodeRuntime runtime, ClusterView view, long timestamp) {
        return pinPartitions(runtime, view, timestamp, true);
    }

    private static CompletableFuture<PinnedSnapshot> pinPartitions(
            NodeRuntime runtime, ClusterView view, long timestamp, boolean includesFollowers) {
        if (!view.isReady()) {
            throw StratagraphException.retryable("The cluster has no partitions yet");
        }
        long id = runtime.getLoop().getRandom().nextLong();
        long deadlineNanos = runtime.getLoop().getNanos() + PIN_TIMEOUT_NANOS;
        long epoch = view.getEpoch(timestamp);
        List<CompletableFuture<List<String>>> holders = new ArrayList<>();
        for (PartitionPlacement placement : view.getMap().partitions()) {
            List<CompletableFuture<PinResponse>> responses = new ArrayList<>();
            responses.add(view.getRouter()
                    .callLeader(
                            placement.id(),
                            BackupMethods.PIN,
                            new PinRequest(id, placement.id(), epoch, timestamp, false),
                            deadlineNanos,
                            FIRST_PIN_ATTEMPT_TIMEOUT_NANOS,
                            PinResponse::toRedirect));
            if (includesFollowers) {
                // A follower keeps little history, so its request cannot wait for the leader's response.
                PinRequest request = new PinRequest(id, placement.id(), epoch, timestamp, true);
                placement
                        .replicas()
                        .forEach(nodeName -> responses.add(tryPinReplica(runtime, view, nodeName, request, 1)));
            }
            holders.add(Futures.collectAll(responses).thenApply(PinnedSnapshot::listHolders));
        }
        return Futures.collectAll(holders)
                .thenApply(names -> new PinnedSnapshot(id, timestamp, names))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        unpinAllPartitions(runtime, view, id);
                    }
                });
    }

    private static CompletableFuture<PinResponse> tryPinReplica(
            NodeRuntime runtime, ClusterView view, String nodeName, PinRequest request, int attemptNumber) {
        return Futures.callSafely(() -> runtime.getRpc()
                        .call(
                                view.getRouter().getAddress(nodeName),
                                BackupMethods.PIN,
                                request,
                                FIRST_PIN_ATTEMPT_TIMEOUT_NANOS))
                .handle((response, error) -> {
                    PinResponse result = error == null ? response : new PinResponse(false, null);
                    boolean isFinal = result.isPinned()
                            || attemptNumber == MAX_FOLLOWER_ATTEMPT_COUNT
                            || (error != null && ReplicaMonitor.isTimeout(Futures.unwrap(error)));
                    return isFinal
                            ? CompletableFuture.completedFuture(result)
                            : runtime.getLoop()
                                    .delay(FOLLOWER_RETRY_DELAY_NANOS)
                                    .thenCompose(
                                            _ -> tryPinReplica(runtime, view, nodeName, request, attemptNumber + 1));
                })
                .thenCompose(Function.identity());
    }

    /** {@code responses} begins with the leader's, which may have come through a relay. Reads take no relay. */
    private static List<String> listHolders(List<PinResponse> responses) {
        List<PinResponse> directResponses = responses.subList(1, responses.size());
        return responses.stream()
                .filter(PinResponse::isPinned)
                .sorted(Comparator.comparing(response -> !directResponses.contains(response)))
                .map(response -> Objects.requireNonNull(response.nodeName()))
                .distinct()
                .toList();
    }

    public String getPreferredHolder(int partition) {
        return holders.get(partition).getFirst();
    }

    /** Keeps the pins of the partitions that are not being read. Call it every {@link #RENEWAL_PERIOD}. */
    public void renewPins(NodeRuntime runtime, ClusterView view) {
        for (int partition = 0; partition < holders.size(); partition++) {
            for (String nodeName : holders.get(partition)) {
                NodeAddress address = view.findAddress(nodeName);
                if (address != null) {
                    runtime.getRpc().send(address, BackupMethods.RENEW_PIN, new BackupMethods.PinKey(id, partition));
                }
            }
        }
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
                        ? StratagraphException.retryable("Node=%s, which has the snapshot, did not respond: %s"
                                .formatted(nodeName, failure.getMessage()))
                        : error);
    }
}
