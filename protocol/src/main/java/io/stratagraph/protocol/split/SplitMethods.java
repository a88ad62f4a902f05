package io.stratagraph.protocol.split;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that split a partition, from feature version 4. All are idempotent. */
public final class SplitMethods {
    /** Asks the metadata leader to start or continue a split. Repeat it until it is done. */
    public static final RpcMethod<SplitRequest, SplitProgress> SPLIT = RpcMethod.of(
                    113, "split.request", SplitRequest.class, SplitProgress.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Asks the metadata leader to switch to the targets or to delete them. The first to arrive decides, and the cluster map tells which. */
    public static final RpcMethod<TransferEnd, Boolean> END_TRANSFER = RpcMethod.of(
                    114, "split.endTransfer", TransferEnd.class, Boolean.class)
            .withWorkClass(WorkClass.COMMIT);

    /** The leader of a target responds once it has applied the batches. */
    public static final RpcMethod<ImportRequest, ImportResponse> IMPORT = RpcMethod.of(
                    115, "split.import", ImportRequest.class, ImportResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(ImportRequest::partition);

    /** Any storage node responds, also without a replica of the partition. */
    public static final RpcMethod<Integer, ReplicaUsage> GET_USAGE = RpcMethod.of(
                    116, "split.getUsage", Integer.class, ReplicaUsage.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(partition -> partition);

    private SplitMethods() {}

    /** {@code slots} has the first slot of the second target, or is empty for the middle. */
    public record SplitRequest(int partition, List<Integer> slots) {}

    /**
     * How far a split is.
     *
     * @param targets empty while the split is postponed. A split that starts again has new ones
     * @param message a sentence for the operator
     */
    public record SplitProgress(boolean done, List<Integer> targets, String message) {}

    /** {@code target} is any of the transfer's. {@code cancellationCause} is null once all of them are activated. */
    public record TransferEnd(
            int source, int target, @Nullable String cancellationCause) {}

    /** Without batches, it only asks for the response. {@code isCopied} says that all rows of the snapshot were sent before. */
    public record ImportRequest(int partition, long snapshotTimestamp, boolean isCopied, List<ImportBatch> batches) {}

    /**
     * The state of a target, unless it has a {@code redirect}.
     *
     * @param nextSequence 0 unless the target has opened the transfer of the request
     * @param isReplicated whether every replica keeps up with the leader
     */
    public record ImportResponse(
            long nextSequence,
            boolean isReplicated,
            boolean isWarm,
            @Nullable Redirect redirect) {
        public static ImportResponse ofRedirect(@Nullable String leaderHint) {
            return new ImportResponse(0, false, false, new Redirect(leaderHint));
        }
    }

    /**
     * What one node knows about a partition.
     *
     * @param graphBytes the disk space of the replica's graph, or 0 without one
     * @param freeBytes on the node's disk
     * @param isInUse whether the replica has a pinned snapshot, or leads and may still be asked for anything else
     */
    public record ReplicaUsage(boolean isLeader, long graphBytes, long freeBytes, boolean isInUse) {}

    /** Returns the sentence with which the leader of {@code source} reports its {@code progress} in heartbeats. */
    public static String describeSplit(int source, List<Integer> targets, String progress) {
        return "Partition %d is being split into %s: %s".formatted(source, targets, progress);
    }

    /** Throws unless {@code map} has partitions and allows splits. */
    public static void requireSupport(ClusterMap map) {
        if (!map.isPlaced()) {
            throw StratagraphException.retryable("The cluster has no partitions yet");
        }
        if (!map.featureVersion().hasSplits()) {
            throw StratagraphException.invalidRequest(
                    "A split needs feature version 4; run `cluster upgrade finalize` first");
        }
    }
}
