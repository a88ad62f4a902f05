package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.audit.ReplicaReport;
import io.stratagraph.protocol.audit.ReplicaReport.Digest;
import io.stratagraph.protocol.audit.ReplicaReport.Mismatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaReportFormatTest {
    @Test
    void namesTheRemedyForANodeThatReceivesADamagedReplica() {
        assertThat(formatWithSkippedNode(createMismatch(0, "storage1", "storage3")))
                .contains("If node=storage2 exits", "stop all of nodes=[storage2, storage3]", "cluster recover");
    }

    @Test
    void neverAdvisesEmptyingTheLastIntactReplica() {
        assertThat(formatWithSkippedNode(
                        createMismatch(0, "storage1", "storage3"), createMismatch(1, "storage3", "storage1")))
                .doesNotContain("empty");
        assertThat(formatWithSkippedNode()).doesNotContain("empty");
    }

    private static Mismatch createMismatch(int partition, String intactNode, String damagedNode) {
        return new Mismatch(
                partition, List.of(new Digest(intactNode, 2, 2)), List.of(new Digest(damagedNode, 1, 1)), false);
    }

    private static String formatWithSkippedNode(Mismatch... mismatches) {
        return String.join(
                "\n",
                ReplicaReportFormat.formatLines(
                        new ReplicaReport(4, List.of(mismatches), List.of(), List.of("storage2"))));
    }
}
