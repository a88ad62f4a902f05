package io.stratagraph.front;

import io.stratagraph.front.admin.BackupOperations;
import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.front.admin.GraphOperations;
import io.stratagraph.front.admin.VertexOperations;
import io.stratagraph.front.admin.index.IndexOperations;
import io.stratagraph.front.admin.schema.IndexNotices;
import io.stratagraph.front.admin.schema.SchemaOperations;
import io.stratagraph.front.feed.ChangeReader;
import io.stratagraph.front.load.LoadOperation;
import io.stratagraph.front.load.PropertyOperation;
import io.stratagraph.front.load.RestoreOperations;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.model.ClusterId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.expiry.ExpiryNotices;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The operator commands that a front server serves. */
final class AdminOperations {
    private AdminOperations() {}

    /** Creates the operations of one lane, on its loop. */
    static List<AdminOperation> create(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
        List<AdminOperation> operations = new ArrayList<>();
        IndexNotices indexNotices = new IndexNotices(view, transactions);
        ExpiryNotices expiryNotices = new ExpiryNotices(view, transactions);
        operations.addAll(ClusterOperations.create(
                view,
                () -> indexNotices
                        .listNotices()
                        .thenCombine(
                                expiryNotices.listNotices(),
                                (first, second) -> Stream.concat(first.stream(), second.stream())
                                        .toList())));
        operations.addAll(SchemaOperations.create(runtime, view, transactions));
        operations.addAll(IndexOperations.create(runtime, view));
        operations.addAll(GraphOperations.create(runtime, view));
        operations.add(ChangeReader.createOperation(runtime.getLoop(), view));
        operations.add(VertexOperations.create(transactions));
        operations.add(LoadOperation.create(transactions));
        operations.addAll(BackupOperations.create(runtime, view));
        operations.addAll(RestoreOperations.create(transactions));
        operations.add(PropertyOperation.create(transactions));
        operations.add(new AdminOperation(
                AdminProtocol.CLUSTER_ID_OPERATION,
                Role.READ,
                _ -> CompletableFuture.completedFuture(
                        getClusterId(view).toString().getBytes(StandardCharsets.UTF_8))));
        return operations;
    }

    static ClusterId getClusterId(ClusterView view) {
        ClusterId clusterId = view.getMap().clusterId();
        if (!clusterId.isAssigned()) {
            throw StratagraphException.retryable("The front server has not joined a cluster yet");
        }
        return clusterId;
    }
}
