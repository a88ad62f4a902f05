package io.stratagraph.front.admin;

import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol.DecommissionProgress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/** Serves one poll of {@code node decommission}: takes a node name, returns a {@link DecommissionProgress} as JSON. */
public final class DecommissionOperation implements AdminOperation {
    private final ClusterView view;

    public DecommissionOperation(ClusterView view) {
        this.view = view;
    }

    @Override
    public String getName() {
        return "decommission";
    }

    @Override
    public Role getRequiredRole() {
        return Role.ADMIN;
    }

    @Override
    public CompletableFuture<byte[]> execute(byte[] request) {
        return view.decommissionNode(new String(request, StandardCharsets.UTF_8))
                .thenApply(StatusOperation::toJson);
    }
}
