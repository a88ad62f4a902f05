package io.stratagraph.front.admin;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;

/** The operator commands that audit claims and edge halves. Each returns an {@link AuditReport}. */
public final class GraphOperations {

    private GraphOperations() {}

    public static List<AdminOperation> create(NodeRuntime runtime, ClusterView view) {
        return List.of(
                JsonOperation.of(AdminProtocol.VERIFY_GRAPH, Role.ADMIN, _ -> GraphAudit.verifyGraph(runtime, view)),
                JsonOperation.ofCancellable(
                        AdminProtocol.REPAIR_GRAPH,
                        Role.ADMIN,
                        (_, cancellationCheck) -> GraphAudit.repairGraph(runtime, view, cancellationCheck)),
                JsonOperation.ofCancellable(
                        AdminProtocol.REFILL_AND_REPAIR_GRAPH,
                        Role.ADMIN,
                        (_, cancellationCheck) -> GraphAudit.refillAndRepairGraph(runtime, view, cancellationCheck)));
    }
}
