package io.stratagraph.protocol.index;

import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;

/** The RPC methods of the index tier. All are idempotent. */
public final class IndexMethods {
    // Served by storage nodes.

    /**
     * Served by the loop of the request's first partition, for which those of other loops are unavailable. Every search of the
     * shard waits for it, so it does not queue behind the reads of one busy partition.
     */
    public static final RpcMethod<PullRequest, PullResponse> PULL = RpcMethod.of(
                    70, "index.pull", PullRequest.class, PullResponse.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(request -> request.partitions().getFirst().partitionId());

    /** A {@link #PULL} for which no search waits. */
    public static final RpcMethod<PullRequest, PullResponse> PULL_BACKLOG = PULL.withWorkClass(WorkClass.BACKGROUND);

    public static final RpcMethod<PostingScanRequest, PostingScanResponse> SCAN_POSTINGS = RpcMethod.of(
                    71, "index.scanPostings", PostingScanRequest.class, PostingScanResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(PostingScanRequest::partitionId);

    /** One-way. Releases the snapshot with this {@link PostingScanRequest#scanId}. */
    public static final RpcMethod<Long, Void> CLOSE_SCAN =
            RpcMethod.of(72, "index.closeScan", Long.class, Void.class).withWorkClass(WorkClass.BACKGROUND);

    // Served by index nodes.

    public static final RpcMethod<SearchRequest, SearchResponse> SEARCH =
            RpcMethod.of(73, "index.search", SearchRequest.class, SearchResponse.class);

    /** One-way, from feature version 4. The replica becomes fresh at a timestamp that the snapshots of searches are about to reach. */
    public static final RpcMethod<Announcement, Void> ANNOUNCE_TIMESTAMP =
            RpcMethod.of(127, "index.announceTimestamp", Announcement.class, Void.class);

    /** Delivers intent records ahead of the replica's own pull. */
    public static final RpcMethod<IntentBatch, Void> PUSH =
            RpcMethod.of(74, "index.push", IntentBatch.class, Void.class);

    /** Takes a shard id. Never triggers a pull. */
    public static final RpcMethod<Integer, ReplicaStatus> GET_STATUS =
            RpcMethod.of(75, "index.getStatus", Integer.class, ReplicaStatus.class);

    /** Takes a shard id. The replica discards its postings and builds them again. It refuses unless it can read each of its partitions. */
    public static final RpcMethod<Integer, Void> REBUILD = RpcMethod.of(76, "index.rebuild", Integer.class, Void.class);

    private IndexMethods() {}

    /** {@code timestamp} has been issued in {@code epoch}. */
    public record Announcement(int shardId, long epoch, long timestamp) {}
}
