package io.stratagraph.protocol.backup;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.backup.BackupMethods.PinRequest;
import io.stratagraph.protocol.backup.BackupMethods.PinResponse;
import io.stratagraph.protocol.cluster.ClusterMap;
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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A snapshot of the serving partitions that storage nodes keep under {@code id}.
 *
 * @param holders by partition id in slot order, the nodes that have its pin; the leader is first if this node reaches it directly
 */
public record PinnedSnapshot(long id, long timestamp, Map<Integer, List<String>> holders) {
    /** The partition ids are encoded only if they are not 0, 1 and so on. */
    static final Codec<PinnedSnapshot> CODEC =
            Codec.of((writer, snapshot) -> snapshot.encode(writer), PinnedSnapshot::decode);

    public static final Duration RENEWAL_PERIOD = Duration.ofSeconds(30);

    /** Precedes the list of ids in the position of the partition count. Release 0.3.0 refuses it as a count. */
    private static final int SPARSE_MARKER = Integer.MAX_VALUE;

    private static final Codec<List<Integer>> PARTITIONS_CODEC = Codecs.forList(Codecs.forType(Integer.class));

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
        ClusterMap map = view.getMap();
        for (PartitionPlacement placement : map.listServingPartitions()) {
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
                .thenApply(names -> fromLists(id, timestamp, map.slots().listServingPartitions(), names))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        unpinAllPartitions(runtime, view, id);
                    }
                });
    }

    /** {@code holders} is parallel to {@code partitions}. */
    static PinnedSnapshot fromLists(long id, long timestamp, List<Integer> partitions, List<List<String>> holders) {
        Map<Integer, List<String>> holdersByPartition = new LinkedHashMap<>();
        for (int index = 0; index < partitions.size(); index++) {
            holdersByPartition.put(partitions.get(index), holders.get(index));
        }
        return new PinnedSnapshot(id, timestamp, holdersByPartition);
    }

    private void encode(ByteWriter writer) {
        writer.writeVarLong(id);
        writer.writeVarLong(timestamp);
        if (listPartitions().equals(IntStream.range(0, holders.size()).boxed().toList())) {
            writer.writeVarInt(holders.size());
        } else {
            writer.writeVarInt(SPARSE_MARKER);
            PARTITIONS_CODEC.encode(writer, listPartitions());
        }
        holders.values().forEach(names -> writer.writeList(names, Codecs.STRING));
    }

    private static PinnedSnapshot decode(ByteReader reader) {
        long id = reader.readVarLong();
        long timestamp = reader.readVarLong();
        int count = reader.readVarInt();
        Iterator<Integer> partitions = count == SPARSE_MARKER
                ? PARTITIONS_CODEC.decode(reader).iterator()
                : IntStream.range(0, count).iterator();
        Map<Integer, List<String>> holders = new LinkedHashMap<>();
        while (partitions.hasNext()) {
            int partition = partitions.next();
            if (holders.put(partition, reader.readList(Codecs.STRING)) != null) {
                throw new MalformedDataException("The snapshot lists partition=%d twice".formatted(partition));
            }
        }
        return new PinnedSnapshot(id, timestamp, holders);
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

    /** Returns the partition ids in slot order. The files of a job are numbered by the index in this list. */
    public List<Integer> listPartitions() {
        return List.copyOf(holders.keySet());
    }

    public List<String> getHolders(int partition) {
        return Objects.requireNonNull(holders.get(partition));
    }

    public String getPreferredHolder(int partition) {
        return getHolders(partition).getFirst();
    }

    /** Keeps the pins of the partitions that are not being read. Call it every {@link #RENEWAL_PERIOD}. */
    public void renewPins(NodeRuntime runtime, ClusterView view) {
        for (int partition : holders.keySet()) {
            for (String nodeName : getHolders(partition)) {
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
