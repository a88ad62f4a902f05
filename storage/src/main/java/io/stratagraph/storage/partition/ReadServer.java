package io.stratagraph.storage.partition;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.RoutingMethods;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import io.stratagraph.storage.partition.read.ReadBarrier;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.EpochState;
import io.stratagraph.storage.partition.state.PartitionState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Dispatches reads, requests for read barriers and probes to the replicas of one loop. */
final class ReadServer {
    private final PartitionHost host;
    private final EventLoop loop;

    ReadServer(PartitionHost host, EventLoop loop) {
        this.host = host;
        this.loop = loop;
    }

    void registerHandlers(Rpc rpc) {
        rpc.register(
                StorageMethods.READ,
                (peer, request) -> serveReads(request.partition(), request.epoch(), reads -> {
                    host.countRequests(request.partition(), 1);
                    return reads.read(request, peer.getContext());
                }));
        rpc.register(
                StorageMethods.READ_BATCH,
                (peer, batch) -> serveReads(
                        batch.partition(),
                        batch.epoch(),
                        reads -> reads.readBatch(
                                peer, batch.reads(), count -> host.countRequests(batch.partition(), count))));
        rpc.register(ReadBarrier.METHOD, (_, request) -> getBarrier(request));
        rpc.register(
                RoutingMethods.PROBE, (_, partition) -> CompletableFuture.completedFuture(getDelayMicros(partition)));
        rpc.register(RoutingMethods.GET_LEADER_TERM, (_, partition) -> {
            PartitionReplica replica = host.findReplica(partition);
            return CompletableFuture.completedFuture(
                    replica != null && replica.getGroup().isLeader()
                            ? replica.getGroup().getTerm()
                            : 0L);
        });
        rpc.registerOneWay(RoutingMethods.REPORT_LEADER_TERM, (_, report) -> {
            PartitionReplica replica = host.findReplica(report.partition());
            if (replica != null) {
                replica.getGroup().learnLeaderTerm(report.term());
            }
        });
    }

    /** While the partition serves no epoch, or an earlier one, its reads are retried as during an election. */
    private CompletableFuture<ReadBatchResponse> serveReads(
            int partition, long epoch, Function<ReadService, CompletableFuture<ReadBatchResponse>> read) {
        PartitionReplica replica = host.findReplica(partition);
        PartitionState state = replica == null ? null : replica.getState();
        if (replica != null && state != null && state.getEpochState().servesEpoch(epoch)) {
            ReadService reads = replica.findReadService();
            if (reads != null) {
                return read.apply(reads);
            }
        }
        String leaderHint = host.getLeaderHint(partition);
        ReadResult refusal = state != null && state.getEpochState().servesEpochAfter(epoch)
                ? new ReadResult.Refused(
                        ErrorCode.RETRYABLE, "Partition=%d %s".formatted(partition, EpochState.ENDED_EPOCH_CAUSE))
                : new ReadResult.NotLeader(leaderHint);
        return CompletableFuture.completedFuture(ReadBatchResponse.refuseAll(refusal, leaderHint));
    }

    private CompletableFuture<ReadBarrier> getBarrier(ReadBarrier.Request request) {
        PartitionLeader leader = host.findServingLeader(request.partition(), request.epoch());
        if (leader == null) {
            throw StratagraphException.retryable(
                    "The node does not lead partition=%d in epoch=%d".formatted(request.partition(), request.epoch()));
        }
        return leader.barriers.getBarrier(request);
    }

    private int getDelayMicros(int partition) {
        PartitionReplica replica = host.findReplica(partition);
        return ReadBatchResponse.toDelayMicros(
                loop.getQueueDelayNanos(WorkClass.SHORT_READ) + (replica == null ? 0 : replica.getReadLagNanos()));
    }
}
