package io.stratagraph.front.admin.schema;

import io.stratagraph.front.admin.JsonOperation;
import io.stratagraph.front.load.RestoreOperations;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.SchemaReport;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.transaction.TransactionManager;
import java.util.List;

/**
 * The operator commands for the schema. Front servers keep nothing between the requests, so any of them can serve each, and a change that was interrupted
 * continues when it is applied again.
 */
public final class SchemaOperations {

    private SchemaOperations() {}

    public static List<AdminOperation> create(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
        SchemaStore schemas = new SchemaStore(view);
        SchemaApplier applier = new SchemaApplier(runtime.getRpc(), view, schemas, transactions);
        IndexNotices notices = new IndexNotices(view, transactions);
        IndexActivator activator = new IndexActivator(runtime, view, transactions);
        return List.of(
                JsonOperation.of(
                        AdminProtocol.SHOW_SCHEMA,
                        Role.READ,
                        () -> schemas.read()
                                .thenCompose(schema ->
                                        notices.listNotices().thenApply(found -> SchemaReport.of(schema, found)))),
                JsonOperation.ofCancellable(
                        AdminProtocol.APPLY_SCHEMA,
                        Role.ADMIN,
                        (request, cancellationCheck) ->
                                applier.applySchema(request.schema(), request.options(), cancellationCheck)),
                JsonOperation.ofContext(
                        AdminProtocol.APPLY_RESTORE_SCHEMA,
                        Role.ADMIN,
                        (request, context) -> applier.applyForRestore(
                                request.schema(),
                                request.options(),
                                context::throwIfCancelled,
                                () -> RestoreOperations.checkMarker(transactions, context, request.marker()))),
                JsonOperation.of(
                        AdminProtocol.BUILD_INDEXES, Role.ADMIN, request -> activator.advance(request.continuation())));
    }
}
