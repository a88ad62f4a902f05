package io.stratagraph.storage.partition;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.audit.GraphAuditMethods;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import io.stratagraph.protocol.backup.BackupMethods.PageRequest;
import io.stratagraph.protocol.backup.BackupMethods.PinRequest;
import io.stratagraph.protocol.backup.BackupMethods.PinResponse;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.PartitionState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves {@link BackupMethods} and {@link GraphAuditMethods}. Pages are read and encoded off the event loop. */
final class BackupServer {

    private final String nodeName;
    private final PartitionHost host;
    private final SnapshotScans scans;

    BackupServer(String nodeName, PartitionHost host, SnapshotScans scans) {
        this.nodeName = nodeName;
        this.host = host;
        this.scans = scans;
    }

    void registerHandlers(Rpc rpc) {
        rpc.register(BackupMethods.PIN, (_, request) -> pin(request));
        rpc.register(BackupMethods.READ_PAGE, (_, request) -> readPage(request));
        rpc.registerOneWay(BackupMethods.RENEW_PIN, (_, pin) -> scans.renewScan(pin.backupId(), pin.partition()));
        rpc.register(GraphAuditMethods.READ, (_, request) -> readForAudit(request));
        rpc.register(GraphAuditMethods.RECOUNT_LABELS, (_, partition) -> recountLabels(partition));
    }

    private CompletableFuture<Boolean> recountLabels(int partition) {
        PartitionReplica replica = host.findReplica(partition);
        PartitionState state = replica == null ? null : replica.getState();
        if (state == null || state.getGraph().isDiscarded()) {
            throw StratagraphException.retryable(
                    "Node=%s no longer has the graph of partition=%d".formatted(nodeName, partition));
        }
        return state.getGraph().recountLabels().thenApply(_ -> true);
    }

    private CompletableFuture<PinResponse> pin(PinRequest request) {
        PartitionReplica replica = host.findReplica(request.partition());
        PartitionState state = replica == null ? null : replica.getState();
        ReadService reads = replica == null || state == null ? null : findReadService(replica, state, request);
        if (state == null || reads == null) {
            return CompletableFuture.completedFuture(new PinResponse(false, host.getLeaderHint(request.partition())));
        }
        return reads.waitForAllWrites(request.timestamp()).thenApply(refusal -> {
            if (refusal instanceof ReadResult.Refused refused) {
                throw new StratagraphException(refused.code(), refused.detail());
            }
            if (refusal != null) {
                return new PinResponse(false, host.getLeaderHint(request.partition()));
            }
            scans.open(
                    request.backupId(), state, BackupMethods.PIN_IDLE_TIMEOUT, graph -> graph.pin(request.timestamp()));
            return new PinResponse(true, nodeName);
        });
    }

    private @Nullable ReadService findReadService(PartitionReplica replica, PartitionState state, PinRequest request) {
        PartitionLeader leader = host.findServingLeader(request.partition(), request.epoch());
        if (leader != null) {
            return leader.reads;
        }
        return request.acceptsFollower() && state.getEpochState().servesEpoch(request.epoch())
                ? replica.findReadService()
                : null;
    }

    private CompletableFuture<Page> readPage(PageRequest request) {
        SnapshotScans.Scan scan = scans.find(request.backupId(), request.partition());
        if (scan == null) {
            throw StratagraphException.invalidRequest(
                    "Node=%s no longer has the snapshot of partition=%d: it restarted, or the job was idle too long"
                            .formatted(nodeName, request.partition()));
        }
        return scans.readPage(scan, () -> scan.snapshot.readPage(request.selection(), request.cursor()));
    }

    private CompletableFuture<GraphAuditMethods.Records> readForAudit(GraphAuditMethods.Request request) {
        SnapshotScans.Scan scan = scans.find(request.pinId(), request.partition());
        if (scan == null) {
            throw StratagraphException.retryable("Node=%s no longer has the audit's snapshot of partition=%d"
                    .formatted(nodeName, request.partition()));
        }
        return scans.readPage(scan, () -> scan.snapshot.readForAudit(request.read(), request.cursor()));
    }
}
