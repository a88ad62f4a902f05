package io.stratagraph.front.admin;

import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operator commands that audit claims and edge halves. Each returns an {@link AuditReport}. */
public final class GraphOperations {

    private GraphOperations() {}

    public static List<AdminOperation> create(NodeRuntime runtime, ClusterView view) {
        return List.of(
                createOperation(AdminProtocol.VERIFY_GRAPH.name(), _ -> GraphAudit.verifyGraph(runtime, view)),
                createOperation(
                        AdminProtocol.REPAIR_GRAPH.name(),
                        context -> GraphAudit.repairGraph(runtime, view, context::throwIfCancelled)),
                createOperation(
                        AdminProtocol.REFILL_AND_REPAIR_GRAPH.name(),
                        context -> GraphAudit.refillAndRepairGraph(runtime, view, context::throwIfCancelled)));
    }

    /** A client without an {@link AdminProtocol.AuditRequest} would read the report of damaged replicas as clean, so it gets an error. */
    static AdminOperation createOperation(String name, Function<RequestContext, CompletableFuture<AuditReport>> audit) {
        return new AdminOperation(
                name,
                Role.ADMIN,
                (body, context) -> audit.apply(context).thenApply(report -> {
                    if (body.length == 0 && report.hasDamagedReplicas()) {
                        throw StratagraphException.constraintViolation(
                                "Replicas differ, so nothing else was checked or repaired. `graph verify` of release 0.3.0 or later names the damaged nodes and the remedy");
                    }
                    return Json.toBytes(report);
                }));
    }
}
