package io.stratagraph.front.admin.index;

import io.stratagraph.front.admin.JsonOperation;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;

/** The operator commands for the index tier. */
public final class IndexOperations {

    private IndexOperations() {}

    public static List<AdminOperation> create(NodeRuntime runtime, ClusterView view) {
        return List.of(
                JsonOperation.of(AdminProtocol.VERIFY_INDEX, Role.ADMIN, new IndexVerifier(runtime, view)::verify),
                JsonOperation.of(
                        AdminProtocol.VERIFY_SHARD, Role.ADMIN, new IndexVerifier(runtime, view)::verifyOneShard),
                JsonOperation.ofCancellable(
                        AdminProtocol.REPAIR_INDEX, Role.ADMIN, new IndexRepairer(runtime, view)::repair));
    }
}
