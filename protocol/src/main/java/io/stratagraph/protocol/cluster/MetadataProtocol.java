package io.stratagraph.protocol.cluster;

import io.stratagraph.model.VersionRange;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that replicas of the metadata partition serve. */
public final class MetadataProtocol {
    /** Served by every storage node; see {@link TimestampClient}. The granted timestamp also becomes the stable one. */
    public static final RpcMethod<TimestampRequest, TimestampResponse> GET_TIMESTAMP = RpcMethod.of(
                    20, "getTimestamp", TimestampRequest.class, TimestampResponse.class)
            .withWorkClass(WorkClass.CONSENSUS);

    /** Like {@link #GET_TIMESTAMP}, and lets the stable timestamp trail the granted one. From feature version 4. */
    public static final RpcMethod<StableRequest, StableResponse> GET_STABLE_TIMESTAMP = RpcMethod.of(
                    126, "getStableTimestamp", StableRequest.class, StableResponse.class)
            .withWorkClass(WorkClass.CONSENSUS);

    /** Registers the node if necessary, and returns the version of the leader's map. */
    public static final RpcMethod<Heartbeat, Long> HEARTBEAT =
            RpcMethod.of(21, "heartbeat", Heartbeat.class, Long.class).withWorkClass(WorkClass.CONSENSUS);

    public static final RpcMethod<Void, ClusterStatus> GET_STATUS = RpcMethod.of(
                    22, "getClusterStatus", Void.class, ClusterStatus.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Stores the schema if its version follows the stored one. Returns whether the stored schema now equals it. */
    public static final RpcMethod<Schema, Boolean> SET_SCHEMA =
            RpcMethod.of(23, "setSchema", Schema.class, Boolean.class).withWorkClass(WorkClass.COMMIT);

    /** Starts or continues to decommission the named node. Repeat it until the node is removed. */
    public static final RpcMethod<String, DecommissionProgress> DECOMMISSION = RpcMethod.of(
                    30, "decommission", String.class, DecommissionProgress.class)
            .withWorkClass(WorkClass.COMMIT);

    /** Raises the feature version to the highest that all nodes support, and returns it. Refused while they differ. */
    public static final RpcMethod<Void, Integer> FINALIZE_UPGRADE =
            RpcMethod.of(24, "finalizeUpgrade", Void.class, Integer.class).withWorkClass(WorkClass.COMMIT);

    /** Returns the feature version that a storage node has recorded, or 0. Every later release keeps this method. */
    public static final RpcMethod<Void, Integer> GET_FEATURE_VERSION =
            RpcMethod.of(25, "getFeatureVersion", Void.class, Integer.class).withWorkClass(WorkClass.COMMIT);

    /** Returns the name of the storage or index node that serves it. */
    public static final RpcMethod<Void, String> PROBE_NODE =
            RpcMethod.of(26, "probeNode", Void.class, String.class).withWorkClass(WorkClass.CONSENSUS);

    /** Like {@link #PROBE_NODE}, but a storage node refuses it while it is warming up or overloaded. */
    public static final RpcMethod<Void, String> PROBE_NEXT_LEADER =
            RpcMethod.of(29, "probeNextLeader", Void.class, String.class).withWorkClass(WorkClass.CONSENSUS);

    /** Returns the addresses of metadata replicas that a storage node's directory holds, also from before an upgrade from 0.1.0. */
    public static final RpcMethod<Void, Addresses> GET_STORED_ADDRESSES =
            RpcMethod.of(91, "getStoredAddresses", Void.class, Addresses.class).withWorkClass(WorkClass.COMMIT);

    private MetadataProtocol() {}

    /** The response to {@link #GET_STORED_ADDRESSES}. */
    public record Addresses(List<NodeAddress> addresses) {}

    /**
     * How far a decommission is.
     *
     * @param blockingReason what the operator must do before it can finish, or null
     */
    public record DecommissionProgress(
            Decommission.State state,
            int remainingReplicaCount,
            @Nullable String blockingReason) {}

    /** Asks for a timestamp above {@code floor}, and for the map unless the caller has it. */
    public record TimestampRequest(long floor, long mapVersion, long mapEpoch) {}

    /** Also asks for a stable timestamp of at least {@code stableFloor}, and at most {@code maxLag} below the granted one. */
    public record StableRequest(TimestampRequest request, long stableFloor, long maxLag) {
        /** Returns the meaning of a call of {@link #GET_TIMESTAMP}. */
        public static StableRequest withoutLag(TimestampRequest request) {
            return new StableRequest(request, 0, 0);
        }
    }

    /** {@code stableTimestamp} is 0 without a grant, and otherwise valid together with it; see {@link StableTimestamps}. */
    public record StableResponse(TimestampResponse response, long stableTimestamp) {
        /** Returns the meaning of a response to {@link #GET_TIMESTAMP}. */
        static StableResponse withoutLag(TimestampResponse response) {
            return new StableResponse(
                    response, response.grant() == null ? 0 : response.grant().timestamp());
        }
    }

    /**
     * One replica's response.
     *
     * @param activationIndex the log entry that activated {@code incarnation}; 0 for a recovering replica, whose term confirms nothing
     * @param grant null unless the replica believes that it leads
     * @param replicaHints the nodes that hold the metadata partition, if the caller's map is too old to name them
     */
    public record TimestampResponse(
            long term,
            long incarnation,
            long activationIndex,
            @Nullable Grant grant,
            List<NodeInfo> replicaHints) {}

    /** A timestamp that is valid once a majority of {@code voters} has reported no higher term. */
    public record Grant(
            long timestamp, List<Voter> voters, @Nullable ClusterMap map) {}

    /**
     * A voter as the leader's log lists it. A response from another process of that node confirms nothing.
     *
     * @param otherIndex the last entry that lists another incarnation of the node, which ends earlier activations
     */
    public record Voter(String name, long incarnation, long otherIndex) {
        boolean isActiveIn(String nodeName, TimestampResponse response) {
            return name.equals(nodeName)
                    && incarnation == response.incarnation()
                    && otherIndex < response.activationIndex();
        }
    }

    /** Sent by every node about once a second. {@code status} describes the node under the map of {@code mapVersion}. */
    public record Heartbeat(NodeInfo node, VersionRange featureVersions, NodeStatus status, long mapVersion) {
        public static Heartbeat of(NodeConfig config, NodeStatus status, long mapVersion) {
            return new Heartbeat(config.node(), config.featureVersions(), status, mapVersion);
        }
    }
}
