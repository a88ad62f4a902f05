package io.stratagraph.bench.client;

import io.netty.handler.ssl.SslContext;
import io.stratagraph.runtime.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The Gremlin servers under test, with the credentials and the TLS context if they need them. */
public record Servers(
        List<NodeAddress> endpoints,
        @Nullable String user,
        @Nullable String password,
        @Nullable SslContext sslContext) {
    public Servers(List<NodeAddress> endpoints) {
        this(endpoints, null, null, null);
    }

    @Override
    public String toString() {
        return endpoints.toString();
    }
}
