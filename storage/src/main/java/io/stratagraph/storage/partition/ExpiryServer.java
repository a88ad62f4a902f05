package io.stratagraph.storage.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.protocol.expiry.ExpiryMethods.InvalidTimes;
import io.stratagraph.protocol.expiry.ExpiryMethods.Lease;
import io.stratagraph.protocol.expiry.ExpiryMethods.LeaseRequest;
import io.stratagraph.protocol.expiry.ExpiryMethods.ScanRequest;
import io.stratagraph.protocol.expiry.ExpiryMethods.WallTime;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves {@link ExpiryMethods}. */
final class ExpiryServer {
    private record Holder(long priority, long endNanos, long addedElementCount) {}

    private final NodeRuntime runtime;
    private final PartitionHost host;
    private final Map<Integer, Holder> holdersByPartition = new HashMap<>();

    ExpiryServer(NodeRuntime runtime, PartitionHost host) {
        this.runtime = runtime;
        this.host = host;
    }

    void registerHandlers(String nodeName) {
        Rpc rpc = runtime.getRpc();
        rpc.register(
                ExpiryMethods.GET_WALL_TIME,
                (_, _) -> completedFuture(new WallTime(nodeName, runtime.getEpochMillis())));
        rpc.register(ExpiryMethods.ACQUIRE_LEASE, (_, request) -> completedFuture(acquireLease(request)));
        rpc.register(ExpiryMethods.SCAN, (_, request) -> scanExpired(request));
        rpc.register(ExpiryMethods.FIND_INVALID_TIMES, (_, partition) -> completedFuture(findInvalidTimes(partition)));
    }

    private InvalidTimes findInvalidTimes(int partition) {
        PartitionLeader leader = findLeader(partition);
        return leader == null
                ? new InvalidTimes(List.of(), new Redirect(host.getLeaderHint(partition)))
                : new InvalidTimes(
                        leader.term.state.getGraph().getInvalidExpiryTimes().listRules(), null);
    }

    private @Nullable PartitionLeader findLeader(int partition) {
        PartitionReplica replica = host.findReplica(partition);
        return replica == null ? null : replica.getLeader();
    }

    private Lease acquireLease(LeaseRequest request) {
        PartitionLeader leader = findLeader(request.partition());
        if (leader == null) {
            return new Lease(false, null, 0, new Redirect(host.getLeaderHint(request.partition())));
        }
        long nowNanos = runtime.getLoop().getNanos();
        Holder holder = holdersByPartition.get(request.partition());
        if (holder != null && holder.priority > request.priority() && holder.endNanos - nowNanos > 0) {
            return new Lease(false, null, 0, null);
        }
        GraphStore graph = leader.term.state.getGraph();
        long addedCount = graph.getAddedElementCount();
        holdersByPartition.put(
                request.partition(), new Holder(request.priority(), nowNanos + request.durationNanos(), addedCount));
        return new Lease(
                true,
                graph.getMarkedVertices().findAbandonedVertex(request.durationNanos()),
                holder == null ? 0 : Math.max(0, addedCount - holder.addedElementCount),
                null);
    }

    private CompletableFuture<ReadResult> scanExpired(ScanRequest request) {
        PartitionLeader leader = host.findServingLeader(request.partition(), request.epoch());
        if (leader == null) {
            return completedFuture(new ReadResult.NotLeader(host.getLeaderHint(request.partition())));
        }
        return leader.reads
                .waitForAllWrites(request.timestamp())
                .thenCompose(refusal -> refusal == null
                        ? leader.term.state.getGraph().scanExpired(request.scan(), request.timestamp())
                        : completedFuture(refusal));
    }
}
