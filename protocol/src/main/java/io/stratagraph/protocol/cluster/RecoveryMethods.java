package io.stratagraph.protocol.cluster;

import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls with which the metadata leader takes the data partitions into a new {@link Recovery#epoch}. */
public final class RecoveryMethods {
    /** Tells the metadata leader that the partition with the given id has stopped serving. */
    public static final RpcMethod<Integer, Void> REQUEST_RECOVERY =
            RpcMethod.of(36, "recovery.request", Integer.class, Void.class).withWorkClass(WorkClass.COMMIT);

    /** Returns the last confirmed map that a storage node has stored or was offered, or {@link ClusterMap#EMPTY}. */
    public static final RpcMethod<Void, ClusterMap> GET_STORED_MAP = RpcMethod.of(
                    37, "recovery.getStoredMap", Void.class, ClusterMap.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Proposes a step unless it would have no effect, and reports the applied state without waiting for it. */
    public static final RpcMethod<StepRequest, StepResponse> ADVANCE = RpcMethod.of(
                    63, "recovery.advance", StepRequest.class, StepResponse.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(StepRequest::partition);

    /** Gives a node's stored map to a metadata replica, which needs one if all replicas are empty. One-way. */
    public static final RpcMethod<ClusterMap, Void> OFFER_STORED_MAP = RpcMethod.of(
                    38, "recovery.offerStoredMap", ClusterMap.class, Void.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Names the metadata replicas to a node that sends no heartbeats, because it may know only former ones. One-way. */
    public static final RpcMethod<MetadataReplicas, Void> ANNOUNCE_REPLICAS = RpcMethod.of(
                    39, "recovery.announceReplicas", MetadataReplicas.class, Void.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Tells the named node that it was decommissioned, since it may know no current member. One-way, from feature version 3. */
    public static final RpcMethod<String, Void> REPORT_DECOMMISSION = RpcMethod.of(
                    33, "recovery.reportDecommission", String.class, Void.class)
            .withWorkClass(WorkClass.COMMIT);

    /**
     * Returns the partitions whose lost commits wait for the operator's consent, and gives it if the request has all of them. The
     * metadata leader responds once it has compared the partitions. From feature version 3.
     */
    public static final RpcMethod<PartitionIds, PartitionIds> REVIEW_LOSS = RpcMethod.of(
                    34, "recovery.reviewLoss", PartitionIds.class, PartitionIds.class)
            .withWorkClass(WorkClass.COMMIT);

    private RecoveryMethods() {}

    /** The request and the response of {@link #REVIEW_LOSS}. */
    public record PartitionIds(List<Integer> ids) {}

    /** The nodes that hold the metadata partition, according to its leader. */
    public record MetadataReplicas(List<NodeInfo> nodes) {}

    /** What a data partition does. The order of the constants is stored. */
    public enum Status {
        /** Serves the requests of its epoch. */
        SERVING,

        /** Had an election without an active majority. Only resolves transactions, and waits for a new epoch. */
        RESTARTED,

        /** Has entered an epoch that it does not serve yet. Only resolves transactions. */
        SUSPENDED,

        /** Serves the requests of its epoch, of which only the repair has snapshots. */
        REPAIRING
    }

    /**
     * A change of a partition's status. It is part of the partition's log.
     *
     * @param timestamp for {@link Status#REPAIRING}, a timestamp above those of all earlier epochs
     * @param partitionCount from {@link CommitDigests#encodePartitionCount}
     */
    public record Step(long epoch, Status status, long timestamp, int partitionCount) {}

    /** Without a {@code step}, only asks for the report. */
    public record StepRequest(int partition, @Nullable Step step) {}

    /** The response to {@link #ADVANCE}. */
    public sealed interface StepResponse {
        default @Nullable Redirect toRedirect() {
            return this instanceof NotLeader notLeader ? new Redirect(notLeader.leaderHint()) : null;
        }
    }

    /** The node does not lead the partition. */
    public record NotLeader(@Nullable String leaderHint) implements StepResponse {}

    /**
     * A leader's applied state.
     *
     * @param needsRepair whether the operator accepted data loss or a repair began, and no repair has finished since
     * @param highestTimestamp at least every timestamp that the partition has stored, leased or served
     * @param commitDigests the array of {@link CommitDigests}
     */
    public record Report(
            long epoch,
            Status status,
            boolean hasPendingTransactions,
            boolean needsRepair,
            long highestTimestamp,
            long highestCommitTimestamp,
            Schema schema,
            List<String> voters,
            long[] commitDigests)
            implements StepResponse {
        /** Returns the highest commit timestamp, apart from those of an unfinished repair. */
        public long getTimestampBeforeRepair(int groupCount) {
            return new CommitDigests(commitDigests).getRepairTimestamp(groupCount, highestCommitTimestamp);
        }

        public long getCommitDigest(int partition) {
            return new CommitDigests(commitDigests).getDigest(partition);
        }
    }
}
