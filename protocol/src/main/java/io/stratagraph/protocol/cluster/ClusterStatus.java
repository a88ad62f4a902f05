package io.stratagraph.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The metadata leader's view of the cluster, with one report per node of {@code map}. */
public record ClusterStatus(ClusterMap map, String metadataLeader, List<NodeReport> reports) {
    /** The last heartbeat of a node; {@code status} is null when this leader has received none. */
    public record NodeReport(
            NodeInfo node, long silentMillis, @Nullable NodeStatus status) {
        /** A node that has sent no heartbeat for this long is reported as down. */
        public static final long DOWN_MILLIS = 3_000;

        public boolean isUp() {
            return status != null && silentMillis < DOWN_MILLIS;
        }
    }
}
