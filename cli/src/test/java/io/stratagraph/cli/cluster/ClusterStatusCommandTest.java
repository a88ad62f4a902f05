package io.stratagraph.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.admin.StatusReport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterStatusCommandTest {
    @ParameterizedTest
    @CsvSource({"starting, 50000, lagging", "starting, 0, starting", "ready, 50000, ready"})
    void namesTheBacklogOfAnIndexNodeThatIsNotReady(String state, long indexLag, String expectedState) {
        StatusReport.Node node =
                new StatusReport.Node("index1", "index", "host:1", "host:2", "", state, 0, 1, indexLag, null, false);
        StatusReport.Partition metadata =
                new StatusReport.Partition(-1, null, null, null, List.of(), List.of(), List.of());
        StatusReport status = new StatusReport(
                "storage1", 3, List.of(node), metadata, List.of(), List.of(), List.of(), List.of(), List.of());

        assertThat(ClusterStatusCommand.formatStatus(status)).containsPattern("host:1 +" + expectedState + " ");
    }
}
