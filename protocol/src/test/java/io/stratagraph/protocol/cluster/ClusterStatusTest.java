package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.runtime.NodeAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterStatusTest {
    private static final NodeAddress ADDRESS = new NodeAddress("node", 1);

    @ParameterizedTest
    @CsvSource({"true, 0, true", "false, 0, false", "true, 3000, false", ", 0, true", ", 3000, false"})
    void assumesAnotherReadyFrontUntilItIsDownOrNotReady(
            @Nullable Boolean isReady, long silentMillis, boolean expected) {
        ClusterStatus status = new ClusterStatus(
                ClusterMap.EMPTY,
                "storage1",
                List.of(
                        createReport("front1", NodeRole.FRONT, true, 0),
                        createReport("storage1", NodeRole.STORAGE, true, 0),
                        createReport("front2", NodeRole.FRONT, isReady, silentMillis)));

        assertThat(status.mayHaveOtherReadyFront("front1")).isEqualTo(expected);
    }

    /** {@code isReady} is null for a node whose first heartbeat has not arrived. */
    private static NodeReport createReport(String name, NodeRole role, @Nullable Boolean isReady, long silentMillis) {
        NodeInfo node = new NodeInfo(name, role, ADDRESS, ADDRESS, "");
        NodeConfig config = new NodeConfig(node, Map.of("storage1", ADDRESS), ClusterShape.of(1, 1, 1), 1);
        return new NodeReport(
                node, silentMillis, 0, isReady == null ? null : Heartbeat.of(config, NodeStatus.of(isReady), 0));
    }
}
