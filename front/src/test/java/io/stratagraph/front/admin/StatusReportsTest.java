package io.stratagraph.front.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.runtime.NodeAddress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StatusReportsTest {
    @Test
    void countsTheShardReplicasOfAnIndexNode() {
        NodeInfo node = new NodeInfo("i1", NodeRole.INDEX, new NodeAddress("i1", 1), new NodeAddress("i1", 2), "");
        ClusterMap map = ClusterMap.EMPTY
                .withNode(node)
                .withPlacements(
                        ClusterMap.EMPTY.metadata(),
                        List.of(),
                        List.of(
                                new ShardPlacement(0, List.of(0), List.of("i1"), List.of()),
                                new ShardPlacement(1, List.of(1), List.of("i2"), List.of()),
                                new ShardPlacement(2, List.of(2), List.of("i2", "i1"), List.of())));
        Heartbeat heartbeat = new Heartbeat(node, FeatureVersion.SUPPORTED, NodeStatus.of(true), 0);
        ClusterStatus status =
                new ClusterStatus(map, "s1", List.of(new ClusterStatus.NodeReport(node, 0, 0, heartbeat)));

        StatusReport report = StatusReports.create(status, Set.of(), List.of());

        assertThat(report.nodes()).extracting(StatusReport.Node::replicaCount).containsExactly(2);
    }
}
