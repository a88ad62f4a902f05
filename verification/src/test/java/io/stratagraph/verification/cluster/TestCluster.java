package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.Main;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import picocli.CommandLine;

/** A running cluster of real processes on free loopback ports, with stock drivers connected on demand. */
public final class TestCluster implements AutoCloseable {
    /** What a command printed and its exit status. */
    public record CommandResult(int exitStatus, String output, String errorOutput) {}

    private final LocalCluster cluster;
    private final List<Cluster> drivers = new ArrayList<>();

    private TestCluster(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Starts 2 front, 3 storage and 2 index nodes under {@code directory}. */
    public static TestCluster start(Path directory) throws IOException, InterruptedException {
        return start(directory, ClusterLayout.createSmall(2, 3, 2, 3, findFreeBasePort()));
    }

    public static TestCluster start(Path directory, ClusterLayout layout) throws IOException, InterruptedException {
        return start(LocalCluster.create(directory.resolve("cluster"), layout.withoutWarmUp()));
    }

    static TestCluster start(LocalCluster cluster) throws IOException, InterruptedException {
        try {
            return new TestCluster(cluster.start());
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Starts the stopped cluster in {@code clusterDirectory} with {@code loopCount} data loops per storage node. */
    static TestCluster restartWithStorageLoops(Path clusterDirectory, int loopCount)
            throws IOException, InterruptedException {
        return restartWithOption(clusterDirectory, "--storage-loops=" + loopCount, ClusterLayout.NO_WARM_UP_OPTION);
    }

    /** Starts the stopped cluster in {@code clusterDirectory} with {@code nodeOptions} for every node. */
    public static TestCluster restartWithOption(Path clusterDirectory, String... nodeOptions)
            throws IOException, InterruptedException {
        CommandResult result = runWithoutEndpoint(Stream.concat(
                Stream.of("cluster", "start", "--directory=" + clusterDirectory),
                Stream.of(nodeOptions).map(option -> "--node-option=" + option)));
        assertThat(result.exitStatus()).as(result.toString()).isZero();
        return start(LocalCluster.open(clusterDirectory));
    }

    /** Returns the first of 49 consecutive free ports. */
    public static int findFreeBasePort() {
        return PortBlocks.reserveBlock();
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public NodeAddress getEndpoint(int frontIndex) {
        return cluster.getEndpoints().get(frontIndex);
    }

    /** Opens a stock driver to one front server. It is closed with this cluster. */
    public synchronized Cluster openDriver(int frontIndex) {
        NodeAddress endpoint = getEndpoint(frontIndex);
        Cluster driver = Cluster.build(endpoint.host())
                .port(endpoint.port())
                .maxInProcessPerConnection(64)
                .maxSimultaneousUsagePerConnection(64)
                .create();
        drivers.add(driver);
        return driver;
    }

    public GraphTraversalSource connect(int frontIndex) {
        return AnonymousTraversalSource.traversal().with(DriverRemoteConnection.using(openDriver(frontIndex), "g"));
    }

    /** Runs a {@code stratagraph} command against the first front server, in this process. */
    public CommandResult runCommand(String... arguments) {
        return runWithoutEndpoint(Stream.concat(Stream.of(arguments), Stream.of("--endpoint=" + getEndpoint(0))));
    }

    static CommandResult runWithoutEndpoint(Stream<String> arguments) {
        StringWriter output = new StringWriter();
        StringWriter errorOutput = new StringWriter();
        CommandLine commandLine = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errorOutput, true));
        int exitStatus = commandLine.execute(arguments.toArray(String[]::new));
        return new CommandResult(exitStatus, output.toString(), errorOutput.toString());
    }

    /** Like {@link #runCommand}; asserts exit status 0 and returns the standard output. */
    public String runSuccessfully(String... arguments) {
        CommandResult result = runCommand(arguments);
        assertThat(result.exitStatus())
                .as("%s gave %s", List.of(arguments), result)
                .isZero();
        return result.output();
    }

    public void applySchema(String yaml) throws IOException {
        Path file = Files.writeString(cluster.getDirectory().resolveSibling("schema.yaml"), yaml);
        runSuccessfully("schema", "apply", "--allow-drop", file.toString());
    }

    @Override
    public synchronized void close() throws InterruptedException {
        drivers.stream().map(Cluster::closeAsync).toList().forEach(CompletableFuture::join);
        cluster.close();
    }

    /** Returns how many requests the first front server has bound from a template. */
    public double countTemplateRequests() throws IOException {
        NodeAddress address = getCluster().getNode("front1").toAdminAddress();
        return IOUtils.toString(
                        URI.create("http://%s:%d/metrics".formatted(address.host(), address.port())),
                        StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith("stratagraph_front_template_requests_total"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
