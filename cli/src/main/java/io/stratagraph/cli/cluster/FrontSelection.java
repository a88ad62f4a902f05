package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.client.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select a front server by its address or by the directory of a local cluster. */
final class FrontSelection {
    @Mixin
    private EndpointOptions endpoint = new EndpointOptions();

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Ask a running front server of this local cluster instead of --endpoint.")
    private @Nullable Path directory;

    AdminClient createClient() throws IOException {
        AdminClient client = endpoint.createClient();
        return directory == null
                ? client
                : client.withEndpoint(LocalCluster.open(directory).findRunningFront(""));
    }
}
