package io.stratagraph.storage.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stratagraph.model.Version;
import io.stratagraph.protocol.audit.GraphAuditMethods;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.cluster.RequestLeases;
import io.stratagraph.protocol.feed.FeedMethods;
import io.stratagraph.protocol.index.HistoryMethods;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.PullRequest;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.storage.StorageMethods.EdgeOrderProgress;
import io.stratagraph.protocol.storage.StorageMethods.EdgeOrderRequest;
import io.stratagraph.protocol.storage.StorageMethods.LabelCountsResponse;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareResponse;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcPeer;
import io.stratagraph.storage.partition.leader.FeedService;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import io.stratagraph.storage.partition.leader.ReplicaLimits;
import io.stratagraph.storage.partition.lock.AdvisoryLocks;
import io.stratagraph.storage.partition.state.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Dispatches the requests of front servers, index nodes and other storage nodes to this node's replicas. */
final class PartitionServer {

    private final PartitionHost host;
    private final SnapshotScans scans;

    PartitionServer(PartitionHost host, SnapshotScans scans) {
        this.host = host;
        this.scans = scans;
    }

    void registerHandlers(NodeRuntime runtime, RequestLeases leases) {
        Rpc rpc = runtime.getRpc();
        AdvisoryLocks advisoryLocks = new AdvisoryLocks(runtime.getLoop());
        rpc.register(TransactionMethods.ACQUIRE_ADVISORY_LOCK, (_, lock) -> advisoryLocks.acquire(lock));
        rpc.registerOneWay(TransactionMethods.RELEASE_ADVISORY_LOCK, (_, lock) -> advisoryLocks.release(lock));
        rpc.register(TransactionMethods.PREPARE, (peer, request) -> prepare(peer, request, advisoryLocks));
        rpc.register(
                TransactionMethods.FENCE,
                (_, request) -> callLeader(request.partition(), leader -> leader.fenceTransaction(request.key())));
        rpc.register(
                TransactionMethods.CONFIRM,
                (_, request) -> callLeader(request.partition(), leader -> leader.confirmTransaction(request)));
        rpc.registerOneWay(TransactionMethods.RESOLVE, (_, request) -> resolve(request));
        rpc.register(
                TransactionMethods.RESOLVE_WITH_INTENTS,
                (_, request) -> callLeader(
                        request.partition(),
                        leader -> leader.resolutions.commitWithIntents(
                                request.transactionId(), request.commitTimestamp())));
        rpc.register(
                TransactionMethods.GET_RESOLVED_TIMESTAMP,
                (_, partition) -> completedFuture(getResolvedTimestamp(partition)));
        rpc.register(
                StorageMethods.GET_EDGE_ORDER_PROGRESS, (_, request) -> completedFuture(getEdgeOrderProgress(request)));
        rpc.register(
                StorageMethods.GET_WRITE_LIMITS,
                (_, _) -> completedFuture(ReplicaLimits.computeLimits(runtime.getMemoryPool())));
        rpc.register(StorageMethods.GET_LABEL_COUNTS, (_, partition) -> readLabelCounts(partition));
        rpc.register(RecoveryMethods.ADVANCE, (_, request) -> completedFuture(advanceRecovery(request)));
        leases.registerHandler(
                GraphAuditMethods.DISCARD_REPLICA,
                (_, request) -> completedFuture(host.discardReplica(request.partition(), request.sourceNodes())));
        rpc.register(IndexMethods.PULL, (_, request) -> pull(request));
        rpc.register(HistoryMethods.GET_LOG_END, (_, partition) -> completedFuture(getLogEnd(partition)));
        rpc.register(HistoryMethods.CHECK_MARK, (_, request) -> completedFuture(checkMark(request)));
        rpc.register(
                FeedMethods.PULL,
                (peer, request) -> callFeed(
                        request.read().partition(),
                        request.read().epoch(),
                        feed -> feed.pull(request, peer.getContext()),
                        FeedMethods.PullResponse::ofRedirect));
        rpc.register(
                FeedMethods.GET_BOUNDS,
                (peer, request) -> callFeed(
                        request.read().partition(),
                        request.read().epoch(),
                        feed -> feed.getBounds(request, peer.getContext()),
                        FeedMethods.BoundsResponse::ofRedirect));
        rpc.register(
                FeedMethods.PULL_FOR_REPAIR,
                (peer, request) -> callFeed(
                        request.partition(),
                        request.cursor().epoch(),
                        feed -> feed.pullForRepair(request, peer.getContext()),
                        leaderHint -> new FeedMethods.RepairPullResponse(
                                Version.ZERO, FeedMethods.PullResponse.ofRedirect(leaderHint))));
        new PostingScanServer(host, scans).registerHandlers(rpc);
    }

    private RecoveryMethods.StepResponse advanceRecovery(RecoveryMethods.StepRequest request) {
        PartitionReplica replica = host.findReplica(request.partition());
        PartitionLeader leader = replica == null ? null : replica.getLeader();
        return leader == null
                ? new RecoveryMethods.NotLeader(host.getLeaderHint(request.partition()))
                : leader.recovery.advanceRecovery(request.step());
    }

    private HistoryMethods.LogEnd getLogEnd(int partition) {
        PartitionReplica replica = host.findReplica(partition);
        PartitionLeader leader = replica == null ? null : replica.getLeader();
        return leader == null
                ? new HistoryMethods.LogEnd(0, 0, false, new Redirect(host.getLeaderHint(partition)))
                : leader.history.getLogEnd();
    }

    private HistoryMethods.MarkResponse checkMark(HistoryMethods.MarkRequest request) {
        PartitionLeader leader = host.findServingLeader(request.partition(), request.epoch());
        return leader == null ? HistoryMethods.MarkResponse.UNAVAILABLE : leader.history.checkMark(request);
    }

    private CompletableFuture<PrepareResponse> prepare(
            RpcPeer peer, PrepareRequest request, AdvisoryLocks advisoryLocks) {
        PartitionLeader leader = host.findLeader(request.partition());
        return leader == null
                ? completedFuture(new PrepareResponse(
                        new TransactionStatus.NotLeader(host.getLeaderHint(request.partition())), 0))
                : leader.prepares
                        .prepare(peer, request, advisoryLocks)
                        .thenApply(status -> new PrepareResponse(
                                status, TimeUnit.NANOSECONDS.toMillis(leader.term.getQueueDelayNanos())));
    }

    private CompletableFuture<TransactionStatus> callLeader(
            int partition, Function<PartitionLeader, CompletableFuture<TransactionStatus>> call) {
        PartitionLeader leader = host.findLeader(partition);
        return leader == null
                ? completedFuture(new TransactionStatus.NotLeader(host.getLeaderHint(partition)))
                : call.apply(leader);
    }

    private <R> CompletableFuture<R> callFeed(
            int partition,
            long epoch,
            Function<FeedService, CompletableFuture<R>> call,
            Function<@Nullable String, R> redirectFactory) {
        PartitionLeader leader = host.findServingLeader(partition, epoch);
        return leader == null
                ? completedFuture(redirectFactory.apply(host.getLeaderHint(partition)))
                : call.apply(leader.feed);
    }

    private void resolve(ResolveRequest request) {
        PartitionLeader leader = host.findLeader(request.partition());
        if (leader != null) {
            leader.resolutions.resolve(request.transactionId(), request.commitTimestamp());
        }
    }

    private long getResolvedTimestamp(int partition) {
        PartitionReplica replica = host.findReplica(partition);
        PartitionState state = replica == null ? null : replica.getState();
        return state == null ? 0 : state.getResolvedTimestamp();
    }

    private EdgeOrderProgress getEdgeOrderProgress(EdgeOrderRequest request) {
        PartitionLeader leader = host.findLeader(request.partition());
        if (leader == null) {
            return new EdgeOrderProgress(0, new Redirect(host.getLeaderHint(request.partition())));
        }
        PartitionState state = leader.term.state;
        boolean hasOrders = state.getSchema().edgeOrders().equals(request.orders());
        return new EdgeOrderProgress(hasOrders ? state.getGraph().getEdgeOrderPercent() : 0, null);
    }

    private CompletableFuture<LabelCountsResponse> readLabelCounts(int partition) {
        PartitionReplica replica = host.findReplica(partition);
        PartitionLeader leader = replica == null ? null : replica.getLeader();
        Supplier<CompletableFuture<LabelCountsResponse>> redirect = () -> completedFuture(
                new LabelCountsResponse(LabelCounts.EMPTY, new Redirect(host.getLeaderHint(partition))));
        if (replica == null || leader == null) {
            return redirect.get();
        }
        return leader.reads
                .waitForDecidedCommits()
                .thenCompose(refusal -> refusal != null
                        ? redirect.get()
                        : replica.readLabelCounts().thenApply(counts -> new LabelCountsResponse(counts, null)));
    }

    private CompletableFuture<PullResponse> pull(PullRequest request) {
        List<CompletableFuture<PullResponse.Partition>> results = new ArrayList<>();
        for (PullRequest.Partition partition : request.partitions()) {
            PartitionLeader leader = host.findLeader(partition.partitionId());
            results.add(
                    leader == null
                            ? completedFuture(new PullResponse.Unavailable(host.getLeaderHint(partition.partitionId())))
                            : leader.pulls.pull(request, partition));
        }
        return Futures.collectAll(results).thenApply(PullResponse::new);
    }
}
