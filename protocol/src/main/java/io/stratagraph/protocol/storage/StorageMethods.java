package io.stratagraph.protocol.storage;

import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The graph reads that storage nodes serve. */
public final class StorageMethods {
    /** Part of the detail of every refusal of a read whose snapshot has expired. */
    public static final String EXPIRED_SNAPSHOT_CAUSE = "is older than the retained history";

    /** Served by any replica, once no write to the same keys is pending at or below the read timestamp. Has one response. */
    public static final RpcMethod<ReadRequest, ReadBatchResponse> READ = RpcMethod.of(
                    40, "storage.read", ReadRequest.class, ReadBatchResponse.class)
            .withPartition(ReadRequest::partition);

    /** Served by the partition's leader. The other replicas do the same work at the same time. */
    public static final RpcMethod<EdgeOrderRequest, EdgeOrderProgress> GET_EDGE_ORDER_PROGRESS = RpcMethod.of(
                    55, "storage.getEdgeOrderProgress", EdgeOrderRequest.class, EdgeOrderProgress.class)
            .withPartition(EdgeOrderRequest::partition);

    /** Asks how far {@code partition} has moved its existing edges to {@code orders}. */
    public record EdgeOrderRequest(int partition, List<EdgeOrder> orders) {}

    /** {@code percent} is 100 only when the move is complete; {@code redirect} is null in a leader's response. */
    public record EdgeOrderProgress(int percent, @Nullable Redirect redirect) {}

    /** Takes a partition, and is served by its leader. */
    public static final RpcMethod<Integer, LabelCountsResponse> GET_LABEL_COUNTS = RpcMethod.of(
                    66, "storage.getLabelCounts", Integer.class, LabelCountsResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(partition -> partition);

    /** {@code redirect} is null in a leader's response. */
    public record LabelCountsResponse(
            LabelCounts counts, @Nullable Redirect redirect) {}

    /** Like {@link #READ} for each read. Streaming: the first response is immediate, and the reads that wait follow. */
    public static final RpcMethod<ReadBatch, ReadBatchResponse> READ_BATCH = RpcMethod.of(
                    48, "storage.readBatch", ReadBatch.class, ReadBatchResponse.class)
            .withPartition(ReadBatch::partition);

    /** Takes a partition, and is served by any storage node from feature version 3 on. */
    public static final RpcMethod<Integer, WriteLimits> GET_WRITE_LIMITS = RpcMethod.of(
                    60, "storage.getWriteLimits", Integer.class, WriteLimits.class)
            .withPartition(partition -> partition);

    /** What a node's heap allows one transaction to hold, and its stored vertices to have together. */
    public record WriteLimits(long maxHeldBytes, long maxRewriteBytes) {}

    private StorageMethods() {}
}
