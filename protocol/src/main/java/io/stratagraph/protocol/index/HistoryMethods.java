package io.stratagraph.protocol.index;

import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that compare what index replicas have seen of an intent log with what its partition still has. */
public final class HistoryMethods {
    /** Served by index nodes, also while no replica is open. A node of release 0.4.0 refuses it. */
    public static final RpcMethod<Void, Positions> GET_POSITIONS = RpcMethod.of(
                    132, "history.getPositions", Void.class, Positions.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Takes a partition id. Its leader responds in every status. A node of release 0.4.0 refuses it. */
    public static final RpcMethod<Integer, LogEnd> GET_LOG_END = RpcMethod.of(
                    133, "history.getLogEnd", Integer.class, LogEnd.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(partition -> partition);

    /** Asks a leader whether its log continues the one that an earlier leader has served. From feature version 5. */
    public static final RpcMethod<MarkRequest, MarkResponse> CHECK_MARK = RpcMethod.of(
                    134, "history.checkMark", MarkRequest.class, MarkResponse.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(MarkRequest::partition);

    private HistoryMethods() {}

    /** An index replica has applied the log of {@code partition} through {@code position}, which was valid in {@code epoch}. */
    public record Position(int partition, long epoch, long position) {}

    /** The response to {@link #GET_POSITIONS}. */
    public record Positions(List<Position> positions) {}

    /**
     * The end of an intent log, unless there is a {@code redirect}.
     *
     * @param servedEpoch the last recovery epoch in which the partition has served
     * @param hasReportedLoss whether a leader has found a loss while it served, and no repair has begun since
     */
    public record LogEnd(
            long position,
            long servedEpoch,
            boolean hasReportedLoss,
            @Nullable Redirect redirect) {}

    /** The leader of the Raft {@code term} has reported {@code logEnd} in the recovery {@code epoch}. */
    public record Mark(long epoch, long term, long logEnd) {}

    /** {@code epoch} is the caller's recovery epoch. */
    public record MarkRequest(int partition, long epoch, Mark mark) {}

    /** {@code currentMark} is null if the node gives no verdict: it does not serve the partition, or is confirming a loss. */
    public record MarkResponse(@Nullable Mark currentMark, boolean isContained) {
        public static final MarkResponse UNAVAILABLE = new MarkResponse(null, false);
    }
}
