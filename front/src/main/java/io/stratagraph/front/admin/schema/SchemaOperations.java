package io.stratagraph.front.admin.schema;

import io.stratagraph.front.admin.JsonOperation;
import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.front.transaction.TransactionManager;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;

/**
 * The operator commands for the schema. A client sends {@link #APPLY} once and then {@link #BUILD} until it is done.
 * Front servers keep nothing between the requests, so any of them can serve each, and a change that was interrupted
 * continues when it is applied again.
 */
public final class SchemaOperations {
    /** Returns a {@link SchemaReport}. */
    public static final String SHOW = "schema/show";
    /** Takes an {@link ApplyRequest} and returns a {@link SchemaChange}. */
    public static final String APPLY = "schema/apply";
    /** Takes a {@link BuildRequest} and returns a {@link BuildProgress}. */
    public static final String BUILD = "schema/build";

    /** The content of a schema file, and how to apply it. */
    public record ApplyRequest(SchemaSpec schema, ApplyOptions options) {}

    /** {@code continuation} is empty at first, and then from the previous {@link BuildProgress}. */
    public record BuildRequest(byte[] continuation) {}

    private SchemaOperations() {}

    public static List<AdminOperation> create(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
        SchemaStore schemas = new SchemaStore(view);
        SchemaApplier applier = new SchemaApplier(schemas, transactions);
        IndexNotices notices = new IndexNotices(view, transactions);
        IndexActivator activator = new IndexActivator(runtime, view, transactions);
        return List.of(
                JsonOperation.of(
                        SHOW,
                        Role.READ,
                        () -> schemas.read()
                                .thenCompose(schema ->
                                        notices.listNotices().thenApply(found -> SchemaReport.of(schema, found)))),
                JsonOperation.of(
                        APPLY,
                        Role.ADMIN,
                        ApplyRequest.class,
                        request -> applier.applySchema(request.schema(), request.options())),
                JsonOperation.of(
                        BUILD, Role.ADMIN, BuildRequest.class, request -> activator.advance(request.continuation())));
    }
}
