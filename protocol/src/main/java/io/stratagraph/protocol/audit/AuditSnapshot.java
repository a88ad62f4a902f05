package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.audit.GraphAuditMethods.Claim;
import io.stratagraph.protocol.audit.GraphAuditMethods.Read;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.ReplicaMonitor;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the reads of {@link GraphAuditMethods} to the nodes that keep one snapshot of all partitions. */
final class AuditSnapshot {
    private static final int CONCURRENT_SCAN_COUNT = 16;
    private static final long FIRST_READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long MAX_READ_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);
    private static final long UNPINNED_PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_PAGE_ATTEMPT_COUNT = 4;
    private static final long PAGE_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterView view;
    private final ClusterMap map;
    private final PinnedSnapshot pinned;

    private AuditSnapshot(NodeRuntime runtime, ClusterView view, ClusterMap map, PinnedSnapshot pinned) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.view = view;
        this.map = map;
        this.pinned = pinned;
    }

    /** Keeps the snapshot at {@code timestamp}, which {@code view} has just returned, until {@code body} completes. */
    static <T> CompletableFuture<T> runWithSnapshot(
            NodeRuntime runtime,
            ClusterView view,
            long timestamp,
            boolean includesFollowers,
            Function<AuditSnapshot, CompletableFuture<T>> body) {
        ClusterMap map = view.getMap();
        CompletableFuture<PinnedSnapshot> pins = includesFollowers
                ? PinnedSnapshot.pinAllReplicas(runtime, view, timestamp)
                : PinnedSnapshot.pinAllPartitions(runtime, view, timestamp);
        return pins.thenCompose(pinned -> {
            Cancellable renewal = runtime.getLoop()
                    .scheduleRepeating(PinnedSnapshot.RENEWAL_PERIOD.toNanos(), () -> pinned.renewPins(runtime, view));
            return Futures.callSafely(() -> body.apply(new AuditSnapshot(runtime, view, map, pinned)))
                    .whenComplete((_, _) -> {
                        renewal.cancel();
                        PinnedSnapshot.unpinAllPartitions(runtime, view, pinned.id());
                    });
        });
    }

    long getTimestamp() {
        return pinned.timestamp();
    }

    ClusterMap getMap() {
        return map;
    }

    /** Runs {@code scans} on every partition. A scan reads its next page once the visit of the last has completed. */
    CompletableFuture<?> scanPartitions(List<Read> scans, BiFunction<Read, Records, CompletableFuture<Void>> visitor) {
        return visitPartitions(partition ->
                scanReplicaOrFail(partition.id(), pinned.getPreferredHolder(partition.id()), scans, visitor));
    }

    /** Like {@link #scanReplica}, and converts a failed call to an error for the operator. */
    CompletableFuture<Void> scanReplicaOrFail(
            int partition,
            String nodeName,
            List<Read> scans,
            BiFunction<Read, Records, CompletableFuture<Void>> visitor) {
        return scanReplica(partition, nodeName, scans, visitor)
                .exceptionallyCompose(error -> PinnedSnapshot.convertFailure(nodeName, error));
    }

    /** See {@link GraphAuditMethods#RECOUNT_LABELS}. */
    CompletableFuture<Boolean> recountLabels(int partition, String nodeName) {
        return rpc.call(
                        view.getRouter().getAddress(nodeName),
                        GraphAuditMethods.RECOUNT_LABELS,
                        partition,
                        MAX_READ_TIMEOUT_NANOS)
                .exceptionallyCompose(error -> PinnedSnapshot.convertFailure(nodeName, error));
    }

    /** Visits {@link #CONCURRENT_SCAN_COUNT} partitions at a time. */
    CompletableFuture<?> visitPartitions(Function<PartitionPlacement, CompletableFuture<Void>> visitor) {
        List<CompletableFuture<Void>> queues =
                new ArrayList<>(Collections.nCopies(CONCURRENT_SCAN_COUNT, CompletableFuture.completedFuture(null)));
        int index = 0;
        for (PartitionPlacement partition : map.listServingPartitions()) {
            int queue = index++ % CONCURRENT_SCAN_COUNT;
            queues.set(queue, queues.get(queue).thenCompose(_ -> visitor.apply(partition)));
        }
        return Futures.collectAll(queues);
    }

    boolean isPinned(int partition, String nodeName) {
        return pinned.getHolders(partition).contains(nodeName);
    }

    /** Returns whether a node responds although one of its replicas has no pin. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    CompletableFuture<Boolean> probeUnpinnedNodes() {
        return Futures.collectAll(map.listServingPartitions().stream()
                        .flatMap(partition ->
                                partition.replicas().stream().filter(node -> !isPinned(partition.id(), node)))
                        .distinct()
                        .map(node -> Futures.callSafely(() -> rpc.call(
                                        view.getRouter().getAddress(node),
                                        MetadataProtocol.PROBE_NODE,
                                        null,
                                        UNPINNED_PROBE_TIMEOUT_NANOS))
                                .handle((name, _) -> node.equals(name)))
                        .toList())
                .thenApply(results -> results.contains(true));
    }

    /** Runs {@code scans} in turn on the replica of {@code partition} on {@code nodeName}. A failed call is not converted. */
    CompletableFuture<Void> scanReplica(
            int partition,
            String nodeName,
            List<Read> scans,
            BiFunction<Read, Records, CompletableFuture<Void>> visitor) {
        CompletableFuture<Void> lastScan = CompletableFuture.completedFuture(null);
        for (Read scan : scans) {
            lastScan = lastScan.thenCompose(_ -> {
                CompletableFuture<Void> result = new CompletableFuture<>();
                visitPage(partition, nodeName, scan, null, page -> visitor.apply(scan, page), result);
                return result;
            });
        }
        return lastScan;
    }

    CompletableFuture<List<VertexRecord>> getVertices(Stream<ElementId> ids, List<String> propertyKeys) {
        return lookUp(
                ids.distinct(),
                ElementId::getSlot,
                batch -> new GraphAuditMethods.GetVertices(batch, propertyKeys),
                Records::vertices);
    }

    CompletableFuture<List<EdgeRecord>> getHalves(Direction half, Stream<EdgeKey> keys, boolean includesProperties) {
        return lookUp(
                keys.distinct(),
                key -> key.getVertex(half).getSlot(),
                batch -> new GraphAuditMethods.GetHalves(half, batch, includesProperties),
                Records::edges);
    }

    CompletableFuture<List<Claim>> getClaims(Stream<ClaimKey> keys) {
        return lookUp(keys.distinct(), ClaimKey::getSlot, GraphAuditMethods.GetClaims::new, Records::claims);
    }

    CompletableFuture<List<EdgeRecord>> findUnmatchedEdges(Direction half, List<EdgeRecord> edges) {
        return lookUp(
                edges.stream(),
                edge -> edge.key().getVertex(half).getSlot(),
                batch -> new GraphAuditMethods.FindUnmatchedEdges(half, batch),
                Records::edges);
    }

    private void visitPage(
            int partition,
            String nodeName,
            Read scan,
            byte @Nullable [] cursor,
            Function<Records, CompletableFuture<Void>> visitor,
            CompletableFuture<Void> result) {
        readPage(nodeName, new GraphAuditMethods.Request(pinned.id(), partition, scan, cursor), 1)
                .thenCompose(page -> visitor.apply(page).thenApply(_ -> page))
                .whenComplete((page, error) -> {
                    if (error != null) {
                        result.completeExceptionally(error);
                    } else if (page.cursor() == null) {
                        result.complete(null);
                    } else {
                        visitPage(partition, nodeName, scan, page.cursor(), visitor, result);
                    }
                });
    }

    /** A replica whose scan ends with {@code REMOTE_FAILURE} counts as damaged, so the failure must recur at the same page. */
    private CompletableFuture<Records> readPage(String nodeName, GraphAuditMethods.Request request, int attempt) {
        return sendRequest(nodeName, request, FIRST_READ_TIMEOUT_NANOS)
                .exceptionallyCompose(error -> isRemoteFailure(error) && attempt < MAX_PAGE_ATTEMPT_COUNT
                        ? loop.delay(PAGE_RETRY_DELAY_NANOS).thenCompose(_ -> readPage(nodeName, request, attempt + 1))
                        : CompletableFuture.failedFuture(error));
    }

    static boolean isRemoteFailure(Throwable error) {
        return Futures.unwrap(error) instanceof RpcException failure
                && failure.getKind() == RpcException.Kind.REMOTE_FAILURE;
    }

    private <K, V> CompletableFuture<List<V>> lookUp(
            Stream<K> keys,
            ToIntFunction<K> getSlot,
            Function<List<K>, Read> createRead,
            Function<Records, List<V>> getValues) {
        Map<Integer, List<K>> batches = keys.collect(Collectors.groupingBy(
                key -> map.getPartitionOfSlot(getSlot.applyAsInt(key)), TreeMap::new, Collectors.toList()));
        return Futures.collectAll(batches.entrySet().stream()
                        .map(batch -> sendRead(
                                batch.getKey(),
                                pinned.getPreferredHolder(batch.getKey()),
                                createRead.apply(batch.getValue()),
                                null))
                        .toList())
                .thenApply(results ->
                        results.stream().map(getValues).flatMap(List::stream).toList());
    }

    private CompletableFuture<Records> sendRead(int partition, String nodeName, Read read, byte @Nullable [] cursor) {
        return sendRequest(
                        nodeName,
                        new GraphAuditMethods.Request(pinned.id(), partition, read, cursor),
                        FIRST_READ_TIMEOUT_NANOS)
                .exceptionallyCompose(error -> PinnedSnapshot.convertFailure(nodeName, error));
    }

    /** A recovery serves no client until its audit ends, so only a node that responds to a probe gets a longer timeout. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<Records> sendRequest(
            String nodeName, GraphAuditMethods.Request request, long timeoutNanos) {
        NodeAddress address = view.getRouter().getAddress(nodeName);
        return rpc.call(address, GraphAuditMethods.READ, request, timeoutNanos)
                .exceptionallyCompose(error ->
                        ReplicaMonitor.isTimeout(Futures.unwrap(error)) && timeoutNanos < MAX_READ_TIMEOUT_NANOS
                                ? rpc.call(address, MetadataProtocol.PROBE_NODE, null, PROBE_TIMEOUT_NANOS)
                                        .thenCompose(_ -> sendRequest(nodeName, request, 2 * timeoutNanos))
                                : CompletableFuture.failedFuture(error));
    }
}
