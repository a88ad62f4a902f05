package io.stratagraph.front.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Answers {@code cluster status} with a {@link StatusReport} as JSON. */
public final class StatusOperation implements AdminOperation {
    private final ClusterView view;

    public StatusOperation(ClusterView view) {
        this.view = view;
    }

    @Override
    public String getName() {
        return "status";
    }

    @Override
    public Role getRequiredRole() {
        return Role.READ;
    }

    @Override
    @SuppressWarnings("NullAway") // null is the only value of Void.
    public CompletableFuture<byte[]> execute(byte[] request) {
        return view.callMetadataLeader(MetadataProtocol.GET_STATUS, null)
                .thenApply(status -> toJson(StatusReport.create(
                        status, view.getConfig().metadataVoters().keySet())));
    }

    static byte[] toJson(Object response) {
        try {
            return new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writeValueAsBytes(response);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
