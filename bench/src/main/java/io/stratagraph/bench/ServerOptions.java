package io.stratagraph.bench;

import io.stratagraph.bench.client.Servers;
import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.runtime.NodeAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name the servers under test. */
final class ServerOptions {
    @Option(
            names = {"--endpoints", "--endpoint"},
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The front servers (default: 127.0.0.1:8182).")
    private @Nullable List<NodeAddress> endpoints;

    private List<NodeAddress> defaultEndpoints = List.of(new NodeAddress("127.0.0.1", 8182));

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    Servers toServers() {
        return new Servers(
                getEndpoints(), credentials.getUser(), credentials.getPassword(), credentials.createSslContext());
    }

    AdminClient createAdminClient() {
        return credentials.createClient(getEndpoints().getFirst());
    }

    void setDefaultEndpoints(List<NodeAddress> defaultEndpoints) {
        this.defaultEndpoints = defaultEndpoints;
    }

    private List<NodeAddress> getEndpoints() {
        return Objects.requireNonNullElse(endpoints, defaultEndpoints);
    }
}
