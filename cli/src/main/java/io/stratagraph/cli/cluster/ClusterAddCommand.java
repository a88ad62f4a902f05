package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "add", description = "Add a node to a local cluster and return when it serves.")
@SuppressWarnings("NullAway.Init")
final class ClusterAddCommand implements Callable<Integer> {
    @Option(names = "--directory", required = true, paramLabel = "D", description = "The cluster's directory.")
    private Path directory;

    @Option(names = "--role", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
    private NodeRole role;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalNode node = LocalCluster.open(directory).addNode(role);
        output.printResult(node, "Added %s at %s".formatted(node.name(), node.toAddress()));
        return 0;
    }
}
