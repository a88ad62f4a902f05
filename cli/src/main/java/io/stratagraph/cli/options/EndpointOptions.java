package io.stratagraph.cli.options;

import io.stratagraph.client.AdminClient;
import io.stratagraph.client.FrontServers;
import io.stratagraph.client.load.ServerDiscovery;
import io.stratagraph.runtime.NodeAddress;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that talks to a front server. */
public final class EndpointOptions {
    @Option(names = "--endpoint", paramLabel = "HOST:PORT", description = "A front server (default: ${DEFAULT-VALUE}).")
    private NodeAddress endpoint = new NodeAddress("127.0.0.1", 8182);

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    public NodeAddress getEndpoint() {
        return endpoint;
    }

    public AdminClient createClient() {
        return credentials.createClient(endpoint);
    }

    /** Returns the endpoint and the other front servers of its cluster that can be reached. */
    public FrontServers discoverServers(OutputOptions output) {
        return new FrontServers(ServerDiscovery.discoverServers(createClient(), output::printProgress)::getServers);
    }
}
