package io.stratagraph.protocol.expiry;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Storage nodes find expired elements, and front servers remove them in ordinary transactions. */
public final class ExpiryMethods {
    public static final RpcMethod<Void, WallTime> GET_WALL_TIME =
            RpcMethod.of(67, "expiry.getWallTime", Void.class, WallTime.class).withWorkClass(WorkClass.BACKGROUND);

    /** Served by the partition's leader. The lease only avoids duplicate work: two sweepers of one partition are safe. */
    public static final RpcMethod<LeaseRequest, Lease> ACQUIRE_LEASE = RpcMethod.of(
                    68, "expiry.acquireLease", LeaseRequest.class, Lease.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(LeaseRequest::partition);

    /** Served by the partition's leader. The result is a {@link ReadResult.VertexScan} without properties, an {@link ReadResult.EdgeScan} or a refusal. */
    public static final RpcMethod<ScanRequest, ReadResult> SCAN = RpcMethod.of(
                    69, "expiry.scan", ScanRequest.class, ReadResult.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(ScanRequest::partition);

    /** Served by the partition's leader. */
    public static final RpcMethod<Integer, InvalidTimes> FIND_INVALID_TIMES = RpcMethod.of(
                    59, "expiry.findInvalidTimes", Integer.class, InvalidTimes.class)
            .withPartition(partition -> partition);

    private ExpiryMethods() {}

    /** The {@code rules} whose last scan of a partition met a value that is no time. {@code redirect} is null in a leader's response. */
    public record InvalidTimes(
            List<ExpiryRule> rules, @Nullable Redirect redirect) {}

    /** The wall clock of one storage node. */
    public record WallTime(String nodeName, long epochMillis) {}

    /** Asks to sweep {@code partition} for {@code durationNanos}. A higher {@code priority} takes the lease from a lower one. */
    public record LeaseRequest(int partition, long priority, long durationNanos) {}

    /**
     * The response to a {@link LeaseRequest}.
     *
     * @param abandonedVertex a marked vertex whose drop has made no progress for the duration of a lease
     * @param addedElementCount the vertices and edges that the partition gained since this node last granted its lease
     * @param redirect null in a leader's response
     */
    public record Lease(
            boolean isGranted,
            @Nullable ElementId abandonedVertex,
            long addedElementCount,
            @Nullable Redirect redirect) {}

    /**
     * Selects one page of the elements that are expired at {@code nowMillis}.
     *
     * @param rules at least one, and all for the same kind of element
     * @param cursor that of the previous page, or any bytes: elements are spread evenly over them, and the empty array is the start
     */
    public record ExpiryScan(List<ExpiryRule> rules, long nowMillis, byte[] cursor) {}

    /** Reads {@code scan} at the snapshot {@code timestamp}. */
    public record ScanRequest(int partition, long epoch, long timestamp, ExpiryScan scan) {}
}
