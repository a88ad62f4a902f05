package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import org.jspecify.annotations.Nullable;

/** The calls with which a node finds a working route to a storage node. */
public final class RoutingMethods {
    /**
     * Takes a partition id, and returns the microseconds for which a read would wait at the node's replica. The loop that
     * owns the partition responds ahead of its reads, so silence means a stalled loop or a broken link, and not a backlog.
     */
    public static final RpcMethod<Integer, Integer> PROBE = RpcMethod.of(
                    56, "routing.probe", Integer.class, Integer.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(partition -> partition);

    /** Passes a request on to a storage node that the caller cannot reach, in the caller's class and remaining time. */
    public static final RpcMethod<ForwardRequest, ForwardResponse> FORWARD = RpcMethod.of(
                    57, "routing.forward", ForwardRequest.class, ForwardResponse.class)
            .withPartition(ForwardRequest::partition);

    /** Takes a partition id, and returns the term in which the node leads it, or 0. From feature version 3. */
    public static final RpcMethod<Integer, Long> GET_LEADER_TERM = RpcMethod.of(
                    95, "routing.getLeaderTerm", Integer.class, Long.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(partition -> partition);

    /** Makes a leader of an earlier term step down, since it may be cut off from its successor. One-way, from feature version 3. */
    public static final RpcMethod<LeaderTerm, Void> REPORT_LEADER_TERM = RpcMethod.of(
                    96, "routing.reportLeaderTerm", LeaderTerm.class, Void.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(LeaderTerm::partition);

    private RoutingMethods() {}

    /** A term in which another replica leads the partition. */
    public record LeaderTerm(int partition, long term) {}

    /** An encoded request of the method with {@code methodId}. */
    public record ForwardRequest(String targetName, int partition, int methodId, boolean isOneWay, byte[] payload) {}

    /** {@code payload} is null if the target did not respond, in which case it may have run the request. */
    public record ForwardResponse(byte @Nullable [] payload) {}
}
