package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "stop", description = "Stop the nodes of a local cluster and keep their data.")
@SuppressWarnings("NullAway.Init")
final class ClusterStopCommand implements Callable<Integer> {
    @Option(names = "--directory", required = true, paramLabel = "D", description = "The cluster's directory.")
    private Path directory;

    @Option(names = "--node", paramLabel = "NAME", description = "Stop only this node.")
    private @Nullable String nodeName;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(directory);
        List<String> names = (nodeName == null ? cluster.getNodes() : List.of(cluster.getNode(nodeName)))
                .stream()
                        .filter(node -> node.findProcess().isPresent())
                        .map(LocalNode::name)
                        .toList();
        if (nodeName == null) {
            cluster.stop();
        } else {
            cluster.stopNode(nodeName);
        }
        output.printResult(
                Map.of("stopped", names),
                names.isEmpty()
                        ? "Stopped no node: %s of directory=%s was running"
                                .formatted(nodeName == null ? "none" : "no " + nodeName, directory)
                        : "Stopped " + (names.size() == 1 ? names.getFirst() : names.size() + " nodes"));
        return 0;
    }
}
