package io.stratagraph.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The metadata leader's view of the cluster, with one report per node of {@code map}. */
public record ClusterStatus(ClusterMap map, String metadataLeader, List<NodeReport> reports) {
    /** The last {@code heartbeat} of a node, which is null when this leader has received none. */
    public record NodeReport(NodeInfo node, long silentMillis, MetadataProtocol.@Nullable Heartbeat heartbeat) {
        /** A node that has sent no heartbeat for this long is reported as down. */
        public static final long DOWN_MILLIS = 3_000;

        public boolean isUp() {
            return heartbeat != null && !isDown();
        }

        /** A node is neither up nor down while a new leader waits for its first heartbeat. */
        public boolean isDown() {
            return silentMillis >= DOWN_MILLIS;
        }

        public @Nullable NodeStatus findStatus() {
            return heartbeat == null ? null : heartbeat.status();
        }
    }
}
