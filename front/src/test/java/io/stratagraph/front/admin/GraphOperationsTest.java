package io.stratagraph.front.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.ReplicaReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GraphOperationsTest {
    private static final AuditReport CLEAN = createReport(List.of());
    private static final AuditReport DAMAGED =
            createReport(List.of(new ReplicaReport.Mismatch(0, List.of(), List.of(), false)));

    @Test
    void failsForDamagedReplicasOnlyIfTheClientIgnoresThemInAReport() {
        assertThatThrownBy(() -> runOperation(DAMAGED, new byte[0])).hasMessageContaining("Replicas differ");
        assertThat(runOperation(CLEAN, new byte[0])).isEqualTo(Json.toBytes(CLEAN));
        assertThat(runOperation(DAMAGED, Json.toBytes(new AdminProtocol.AuditRequest())))
                .isEqualTo(Json.toBytes(DAMAGED));
    }

    private static AuditReport createReport(List<ReplicaReport.Mismatch> mismatches) {
        return new AuditReport(0, 0, Map.of(), List.of(), new ReplicaReport(3, mismatches, List.of(), List.of()));
    }

    private static byte[] runOperation(AuditReport report, byte[] body) {
        return GraphOperations.createOperation("graph/verify", _ -> CompletableFuture.completedFuture(report))
                .handler()
                .apply(body, null)
                .join();
    }
}
