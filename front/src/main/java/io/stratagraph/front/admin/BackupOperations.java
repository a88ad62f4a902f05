package io.stratagraph.front.admin;

import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.PageRequest;
import io.stratagraph.protocol.backup.BackupMethods.PinRequest;
import io.stratagraph.protocol.backup.BackupMethods.PinResponse;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import io.stratagraph.protocol.cluster.ClusterMap;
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

/** The operator commands of {@link BackupMethods}. The client holds the session, so any front server can serve each. */
public final class BackupOperations {
    private static final long PIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FIRST_PIN_ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeRuntime runtime;
    private final ClusterView view;

    private BackupOperations(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    public static List<AdminOperation> create(NodeRuntime runtime, ClusterView view) {
        BackupOperations operations = new BackupOperations(runtime, view);
        return List.of(
                new AdminOperation(
                        BackupMethods.BEGIN_OPERATION,
                        Role.ADMIN,
                        _ -> view.getTimestamp()
                                .thenCompose(operations::pinAllPartitions)
                                .thenApply(BackupMethods.SESSION_CODEC::toBytes)),
                new AdminOperation(
                        BackupMethods.READ_OPERATION,
                        Role.ADMIN,
                        body -> operations.readPage(
                                AdminOperation.decodeRequest(BackupMethods.READ_PAGE.requestCodec(), body))),
                new AdminOperation(BackupMethods.END_OPERATION, Role.ADMIN, body -> {
                    operations.unpinSnapshots(AdminOperation.decodeRequest(BackupMethods.SESSION_CODEC, body)
                            .backupId());
                    return CompletableFuture.completedFuture(new byte[0]);
                }));
    }

    private CompletableFuture<Session> pinAllPartitions(long timestamp) {
        ClusterMap map = view.getMap();
        if (!map.isPlaced()) {
            throw StratagraphException.retryable("The cluster has no partitions yet");
        }
        long backupId = runtime.getLoop().getRandom().nextLong();
        long deadlineNanos = runtime.getLoop().getNanos() + PIN_TIMEOUT_NANOS;
        List<CompletableFuture<String>> nodeNames = map.partitions().stream()
                .map(placement -> view.getRouter()
                        .callLeader(
                                placement.id(),
                                BackupMethods.PIN,
                                new PinRequest(backupId, placement.id(), timestamp),
                                deadlineNanos,
                                FIRST_PIN_ATTEMPT_TIMEOUT_NANOS,
                                PinResponse::toRedirect)
                        .thenApply(response -> Objects.requireNonNull(response.nodeName())))
                .toList();
        return Futures.collectAll(nodeNames)
                .thenApply(names -> new Session(backupId, timestamp, getReadySchema(map.schema(), timestamp), names))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        unpinSnapshots(backupId);
                    }
                });
    }

    /** The data may still violate an index that is being built. */
    private static SchemaSpec getReadySchema(Schema schema, long timestamp) {
        return new SchemaSpec(
                schema.indexes().stream()
                        .filter(index -> index.isReadyAt(timestamp))
                        .map(SchemaSpec.Index::of)
                        .toList(),
                schema.edgeOrders());
    }

    private CompletableFuture<byte[]> readPage(PageRequest request) {
        NodeInfo node = view.getMap().findNode(request.nodeName());
        if (node == null || node.role() != NodeRole.STORAGE) {
            throw StratagraphException.invalidRequest("The cluster has no storage node=" + request.nodeName());
        }
        return runtime.getRpc()
                .call(node.address(), BackupMethods.READ_PAGE, request, PAGE_TIMEOUT_NANOS)
                .thenApply(BackupMethods.READ_PAGE.responseCodec()::toBytes)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.unwrap(error) instanceof RpcException failure
                                ? StratagraphException.retryable("Node=%s, which has the snapshot, did not answer: %s"
                                        .formatted(node.name(), failure.getMessage()))
                                : error));
    }

    /** Tells every storage node, because a pin whose response was lost is on a node that the session does not name. */
    private void unpinSnapshots(long backupId) {
        for (NodeInfo node : view.getMap().getNodes(NodeRole.STORAGE)) {
            runtime.getRpc().send(node.address(), BackupMethods.UNPIN, backupId);
        }
    }
}
