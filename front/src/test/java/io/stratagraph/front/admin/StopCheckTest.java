package io.stratagraph.front.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.PeerLink;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.runtime.NodeAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes report ready replicas. {@code a>b} is a link on which the probes of node a fail. */
class StopCheckTest {
    private static final List<String> STORAGE_NAMES = List.of("s1", "s2", "s3");
    private static final List<String> INDEX_NAMES = List.of("i1", "i2");

    @ParameterizedTest
    @CsvSource(textBlock = """
            '',          s1 s2 s3 i1 i2
            f1>i1,       s1 s2 s3 i1
            s1>i1,       s1 s2 s3 i1 i2
            f1>s1,       s1 s2 s3 i1 i2
            f1>s1 f1>s2, s1 s2 i1 i2
            s1>s2,       s1 s2 i1 i2
            s1>s3 s2>s3, s3 i1 i2
            """)
    void countsOnlyReachableReplicas(String failingLinks, String expectedNames) {
        PartitionPlacement partition = new PartitionPlacement(0, List.of(), STORAGE_NAMES, List.of());
        ClusterMap map = ClusterMap.EMPTY.withPlacements(
                ClusterMap.EMPTY.metadata(),
                List.of(partition),
                List.of(new ShardPlacement(0, List.of(0), INDEX_NAMES, List.of())));
        for (String name : List.of("s1", "s2", "s3", "i1", "i2", "f1")) {
            NodeRole role = STORAGE_NAMES.contains(name)
                    ? NodeRole.STORAGE
                    : INDEX_NAMES.contains(name) ? NodeRole.INDEX : NodeRole.FRONT;
            map = map.withNode(new NodeInfo(name, role, new NodeAddress(name, 1), new NodeAddress(name, 2), ""));
        }
        StopCheck check = new StopCheck(new ClusterStatus(
                map,
                "s1",
                map.nodes().stream()
                        .map(node -> createReport(node, failingLinks))
                        .toList()));

        assertThat(map.nodes().stream().filter(check::canStop).map(NodeInfo::name))
                .containsExactlyInAnyOrder(expectedNames.split(" "));
    }

    private static ClusterStatus.NodeReport createReport(NodeInfo node, String failingLinks) {
        List<PeerLink> links = Stream.of(failingLinks.split(" "))
                .filter(link -> link.startsWith(node.name()))
                .map(link -> new PeerLink(link.substring(link.indexOf('>') + 1), 0, 1))
                .toList();
        NodeStatus status = new NodeStatus(
                true, List.of(new NodeStatus.Replica(0, false, true, false, 0)), 0, List.of(), 0, 0, links);
        return new ClusterStatus.NodeReport(
                node, 0, 0, new MetadataProtocol.Heartbeat(node, FeatureVersion.SUPPORTED, status, 0));
    }
}
