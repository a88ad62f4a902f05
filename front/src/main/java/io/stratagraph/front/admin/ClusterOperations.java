package io.stratagraph.front.admin;

import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves {@code cluster status}, and one poll of {@code node decommission}, whose request is a node's name. */
public final class ClusterOperations {
    private ClusterOperations() {}

    public static List<AdminOperation> create(ClusterView view) {
        return List.of(
                JsonOperation.of("status", Role.READ, () -> getStatus(view)),
                JsonOperation.ofRawRequest(
                        "decommission",
                        Role.ADMIN,
                        name -> view.decommissionNode(new String(name, StandardCharsets.UTF_8))));
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private static CompletableFuture<StatusReport> getStatus(ClusterView view) {
        return view.callMetadataLeader(MetadataProtocol.GET_STATUS, null)
                .thenApply(status -> StatusReport.create(
                        status, view.getConfig().metadataVoters().keySet()));
    }
}
