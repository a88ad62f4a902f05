package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.RecoveryClient;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.server.ShapeOptions;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "start",
        description =
                "Start one process per node on loopback and return when all serve. In an existing cluster directory,"
                        + " restart the nodes that are down.")
@SuppressWarnings("NullAway.Init")
final class ClusterStartCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            required = true,
            paramLabel = "D",
            description = "Holds the data and logs of all nodes.")
    private Path directory;

    @Option(
            names = "--front",
            paramLabel = "N",
            description = "Front servers of a new cluster (default: ${DEFAULT-VALUE}).")
    private int frontCount = 2;

    @Mixin
    private ShapeOptions shape;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first port; each node takes two (default: ${DEFAULT-VALUE}).")
    private int basePort = 8182;

    @Option(
            names = "--memory-mib",
            paramLabel = "MIB",
            description = "Memory of all nodes together (default: 60%% of the host's).")
    private long memoryMebibytes;

    @Option(
            names = "--node-option",
            paramLabel = "OPTION",
            description = "A `node run` option for every node, as --node-option=--NAME=VALUE. Later starts keep it.")
    private List<String> nodeArguments = new ArrayList<>();

    @Option(names = "--node", paramLabel = "NAME", description = "Restart only this node.")
    private @Nullable String nodeName;

    @Option(
            names = "--schema",
            paramLabel = "FILE",
            description =
                    "Add the indexes and edge orders of this file, and its expiry rules if the cluster never had a schema.")
    private @Nullable Path schemaFile;

    @Mixin
    private CredentialOptions credentials;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        SchemaSpec schema = schemaFile == null ? null : SchemaFile.read(schemaFile);
        if (memoryMebibytes < 0) {
            throw new ParameterException(
                    command.commandLine(), "--memory-mib=%d must not be negative".formatted(memoryMebibytes));
        }
        LocalCluster cluster =
                nodeName != null || LocalCluster.exists(directory) ? restartCluster() : startNewCluster();
        if (schema != null) {
            createSchemaClient(cluster).applyAtStart(schema, output::printProgress);
        } else if (!credentials.toArguments().isEmpty()) {
            // Fails unless the cluster accepts --user and --tls-ca.
            createSchemaClient(cluster).show();
        }
        List<String> endpoints =
                cluster.getEndpoints().stream().map(NodeAddress::toString).toList();
        output.printResult(
                Map.of("endpoints", endpoints, "nodes", cluster.getNodes()),
                nodeName != null ? nodeName + " is ready" : "Ready. Gremlin endpoints: " + String.join(",", endpoints));
        return 0;
    }

    private LocalCluster openCluster() throws IOException {
        LocalCluster cluster = LocalCluster.open(directory);
        return cluster.setStallCheck(() -> cluster.getEndpoints().stream()
                .limit(1)
                .map(credentials::createClient)
                .forEach(RecoveryClient::checkNoDecisionNeeded));
    }

    private SchemaClient createSchemaClient(LocalCluster cluster) {
        return new SchemaClient(credentials.createClient(cluster.findRunningFront("")));
    }

    private LocalCluster restartCluster() throws IOException, InterruptedException {
        LocalCluster cluster = openCluster();
        ClusterFile stored = ClusterFile.read(directory);
        CreationOptions.checkUnchanged(command.commandLine(), stored);
        NodeSettings settings = stored.toSettings().mergeArguments(nodeArguments);
        if (command.commandLine().getParseResult().hasMatchedOption("--memory-mib")) {
            settings = settings.withMemoryBytes(memoryMebibytes << 20);
        }
        if (settings.equals(stored.toSettings())) {
            startNodes(cluster);
            return cluster;
        }
        cluster.changeSettings(settings);
        try {
            startNodes(cluster);
        } catch (CommandException e) {
            cluster.stop();
            cluster.changeSettings(stored.toSettings());
            throw new CommandException(e.getMessage() + "\nThe cluster is stopped and keeps its earlier options", e);
        }
        return cluster;
    }

    private void startNodes(LocalCluster cluster) throws IOException, InterruptedException {
        if (nodeName != null) {
            cluster.startNode(nodeName);
        } else {
            output.printProgress("Starting the nodes of " + directory + " that are down");
            cluster.start();
        }
    }

    private LocalCluster startNewCluster() throws IOException, InterruptedException {
        ClusterLayout layout;
        try {
            int loopCount = NodeProcessBuilder.computeLedPartitionCount(
                    frontCount, shape.getStorageCount(), shape.getIndexCount());
            layout = new ClusterLayout(
                    frontCount, shape.toShape(loopCount), basePort, memoryMebibytes << 20, nodeArguments);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
        LocalCluster cluster = LocalCluster.create(directory, layout);
        output.printProgress(
                "Starting %d nodes in %s".formatted(cluster.getNodes().size(), directory));
        try {
            return cluster.start();
        } catch (CommandException e) {
            cluster.close();
            throw e;
        }
    }
}
