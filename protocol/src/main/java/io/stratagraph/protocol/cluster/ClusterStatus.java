package io.stratagraph.protocol.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The metadata leader's view of the cluster, with one report per node of {@code map}. */
public record ClusterStatus(ClusterMap map, String metadataLeader, List<NodeReport> reports) {
    /** Returns the links to each node by the name of the observer, for the observers that are up. */
    public static Map<String, Map<String, PeerLink>> groupLinksByPeer(List<NodeReport> reports) {
        Map<String, Map<String, PeerLink>> links = new TreeMap<>();
        for (NodeReport report : reports) {
            NodeStatus status = report.findStatus();
            if (status != null && report.isUp()) {
                status.links()
                        .forEach(link -> links.computeIfAbsent(link.peerName(), _ -> new TreeMap<>())
                                .put(report.node().name(), link));
            }
        }
        return links;
    }

    /** Returns false if every front server other than {@code frontName} is known to be down or not ready. */
    public boolean mayHaveOtherReadyFront(String frontName) {
        return reports.stream()
                .filter(report -> report.node().role() == NodeRole.FRONT
                        && !report.node().name().equals(frontName))
                .filter(report -> !report.isDown())
                .map(NodeReport::findStatus)
                .anyMatch(status -> status == null || status.ready());
    }

    /**
     * What the leader knows about a node.
     *
     * @param upMillis for how long its heartbeats have arrived without a period in which it was down
     * @param heartbeat the last one; null when this leader has received none
     */
    public record NodeReport(
            NodeInfo node, long silentMillis, long upMillis, MetadataProtocol.@Nullable Heartbeat heartbeat) {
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
