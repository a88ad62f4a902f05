package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.AdminMethod;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.cluster.RequestLeases;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.simulation.SimulatedMessage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Operator commands whose client disconnects, or that run during a brief fault or a schema change. */
class OperatorCommandFaultTest {
    private static final String DISCONNECT_MESSAGE = "the client has disconnected";

    private final IndexCluster cluster = new IndexCluster(1, new ClusterShape(4, 2, 4, 3, 2), FeatureVersion.SUPPORTED);
    private final Front front = cluster.addFront(false);

    @Test
    void finalizeSendsNothingAfterADisconnect() {
        assertSendsNothingAfterDisconnect(
                AdminProtocol.FINALIZE_UPGRADE, new byte[0], MetadataProtocol.FINALIZE_UPGRADE);
    }

    @Test
    void decommissionSendsNothingAfterADisconnect() {
        assertSendsNothingAfterDisconnect(
                AdminProtocol.DECOMMISSION_NODE,
                "storage4".getBytes(StandardCharsets.UTF_8),
                MetadataProtocol.DECOMMISSION);
    }

    @Test
    void recoverSendsNothingAfterADisconnect() {
        assertSendsNothingAfterDisconnect(
                AdminProtocol.RECOVER_PARTITIONS,
                Json.toBytes(new MajorityRecovery.Request(List.of(), List.of(0), 0)),
                RecoveryMethods.REVIEW_LOSS);
    }

    @Test
    void recoveryNamesAMetadataLeaderThatDoesNotReturnTheMap() {
        String leaderName =
                front.run(() -> ClusterOperations.getStatus(front.view)).metadataLeader();
        cluster.hold(MetadataProtocol.GET_STATUS, SimulatedMessage::isRequest);

        MajorityRecovery.Progress progress = front.run(() -> front.view
                .createMajorityRecovery()
                .poll(new MajorityRecovery.Request(List.of("storage4"), List.of(), 0)));

        assertThat(progress.outages())
                .singleElement()
                .extracting(Outage::describeWithAdvice)
                .asString()
                .contains("did not respond", leaderName)
                .doesNotContain("no cluster map");
    }

    @Test
    void verifyComparesAllReplicasDuringSchemaChanges() {
        front.addVertices(100, id -> "value" + id);
        for (int round = 0; round < 60; round++) {
            SchemaSpec spec = new SchemaSpec(
                    List.of(Front.createIndex("key" + round, IndexType.STRING, round % 2 == 0)),
                    List.of(new EdgeOrder("label" + round, "time")));
            long delayNanos = TimeUnit.MICROSECONDS.toNanos(200L * round);

            AuditReport report = front.run(() -> new SchemaStore(front.view)
                    .apply(spec, ApplyOptions.ALLOW_DROP)
                    .thenCombine(
                            front.runtime
                                    .getLoop()
                                    .delay(delayNanos)
                                    .thenCompose(_ -> GraphAudit.verifyGraph(front.runtime, front.view)),
                            (_, audit) -> audit));

            assertThat(report.replicas().skippedNodes()).as("round=%d", round).isEmpty();
            cluster.runForSeconds(1);
        }
    }

    private void assertSendsNothingAfterDisconnect(AdminMethod<?, ?> method, byte[] body, RpcMethod<?, ?> change) {
        IndexCluster.HeldMessages changes = cluster.hold(change, SimulatedMessage::isRequest);
        IndexCluster.HeldMessages leasedChanges = cluster.hold(RequestLeases.CALL, SimulatedMessage::isRequest);
        AdminOperation operation = findOperation(method);

        assertThatThrownBy(() -> front.run(() -> {
                    RequestContext context = front.transactions.createContext(
                            front.runtime.getLoop().getNanos() + TimeUnit.SECONDS.toNanos(10));
                    CompletableFuture<byte[]> response = operation.handler().apply(body, context);
                    context.cancel(StratagraphException.retryable(DISCONNECT_MESSAGE));
                    return response;
                }))
                .hasMessageContaining(DISCONNECT_MESSAGE);
        assertThat(changes.messages()).isEmpty();
        assertThat(leasedChanges.messages()).isEmpty();
    }

    private AdminOperation findOperation(AdminMethod<?, ?> method) {
        return ClusterOperations.create(front.view, () -> CompletableFuture.completedFuture(List.of())).stream()
                .filter(candidate -> candidate.name().equals(method.name()))
                .findAny()
                .orElseThrow();
    }
}
