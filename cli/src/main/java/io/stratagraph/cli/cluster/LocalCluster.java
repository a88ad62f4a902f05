package io.stratagraph.cli.cluster;

import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.LocalNode;
import io.stratagraph.server.local.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster of processes on this host's loopback interface. All of its state is in its directory, so several commands
 * may act on one cluster at once.
 */
public final class LocalCluster implements AutoCloseable {
    private static final int SECRET_BYTES = 32;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(20);

    private interface NodeListUpdate {
        List<LocalNode> apply(ClusterFile cluster) throws IOException;
    }

    private final Path directory;
    private Runnable stallCheck = () -> {};
    private Function<LocalNode, List<String>> javaOptions = _ -> List.of();

    private LocalCluster(Path directory) {
        this.directory = directory;
    }

    /** Makes every later wait for nodes run {@code check} periodically, which ends the wait by throwing. */
    LocalCluster setStallCheck(Runnable check) {
        stallCheck = check;
        return this;
    }

    /** Gives each node that this object launches further JVM options, which override all others. */
    public LocalCluster setJavaOptions(Function<LocalNode, List<String>> optionsByNode) {
        javaOptions = optionsByNode;
        return this;
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(ClusterFile.NAME));
    }

    /** Writes the files of a new cluster into an empty or absent {@code directory}; starts nothing. */
    public static LocalCluster create(Path directory, ClusterLayout layout) throws IOException {
        Path root = Files.createDirectories(directory).toRealPath();
        try (Stream<Path> entries = Files.list(root)) {
            if (entries.findAny().isPresent()) {
                throw new CommandException(
                        "directory=%s is neither empty nor a cluster directory".formatted(directory));
            }
        }
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        Path secretFile = Files.createFile(
                root.resolve(NodeProcessBuilder.SECRET_FILE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(secretFile, HexFormat.of().formatHex(secret) + "\n", StandardOpenOption.SYNC);
        layout.toFile(root).write(root);
        return new LocalCluster(root);
    }

    public static LocalCluster open(Path directory) throws IOException {
        ClusterFile.read(directory);
        return new LocalCluster(directory.toRealPath());
    }

    public Path getDirectory() {
        return directory;
    }

    public List<LocalNode> getNodes() {
        return ClusterFile.read(directory).nodes();
    }

    public List<LocalNode> getNodes(NodeRole role) {
        return getNodes().stream().filter(node -> node.hasRole(role)).toList();
    }

    public LocalNode getNode(String name) {
        List<LocalNode> nodes = getNodes();
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("The cluster has no node=%s; its nodes are %s"
                        .formatted(name, nodes.stream().map(LocalNode::name).toList())));
    }

    /** Returns the Gremlin addresses of the front servers. */
    public List<NodeAddress> getEndpoints() {
        return getNodes(NodeRole.FRONT).stream().map(LocalNode::toAddress).toList();
    }

    /** Returns the Gremlin address of a running front server, if possible one other than {@code avoidedName}. */
    public NodeAddress findRunningFront(String avoidedName) {
        return getNodes(NodeRole.FRONT).stream()
                .filter(node -> node.findProcess().isPresent())
                .min(Comparator.comparing(node -> node.name().equals(avoidedName)))
                .map(LocalNode::toAddress)
                .orElseThrow(() -> new CommandException(
                        "No front server is running; start one with: cluster start --directory " + directory));
    }

    /** Starts the nodes that are down and returns when all nodes serve. */
    public LocalCluster start() throws IOException, InterruptedException {
        requireNoOtherServer(getNodes());
        launchNodes(node -> true);
        ReadinessWaiter.waitUntilReady(directory, getNodes(), stallCheck);
        return this;
    }

    /** Stores the settings of every later launch. All nodes must be down, or some would run with the old ones. */
    void changeSettings(NodeSettings settings) throws IOException {
        ClusterFile.update(directory, cluster -> {
            if (cluster.nodes().stream().anyMatch(node -> node.findProcess().isPresent())) {
                throw new CommandException(
                        "--node-option and --memory-mib cannot change while nodes are running; first run: cluster stop --directory "
                                + directory);
            }
            return cluster.withSettings(settings);
        });
    }

    /** Starts one node if it is down and returns when it serves. */
    public void startNode(String name) throws IOException, InterruptedException {
        requireNoOtherServer(List.of(getNode(name)));
        requireNoOtherCluster();
        launchNode(name);
        ReadinessWaiter.waitUntilReady(directory, List.of(getNode(name)), stallCheck);
    }

    /** Starts the process of one node if it is down, without waiting for it. */
    public void launchNode(String name) throws IOException {
        LocalNode target = getNode(name);
        launchNodes(node -> node.name().equals(target.name()));
    }

    /** Adds a node on the next two ports and returns it when it serves. */
    public LocalNode addNode(NodeRole role) throws IOException, InterruptedException {
        requireNoOtherCluster();
        String name = updateNodes(cluster -> {
                    List<LocalNode> nodes = new ArrayList<>(cluster.nodes());
                    int port =
                            nodes.stream().mapToInt(LocalNode::adminPort).max().orElseThrow() + 1;
                    String newName = IntStream.iterate(1, number -> number + 1)
                            .mapToObj(number -> role.toString() + number)
                            .filter(candidate -> !Files.exists(directory.resolve(candidate))
                                    && !Files.exists(NodeProcessBuilder.getLogFile(directory, candidate))
                                    && nodes.stream()
                                            .noneMatch(node -> node.name().equals(candidate)))
                            .findFirst()
                            .orElseThrow();
                    nodes.add(new LocalNode(
                            newName,
                            role.toString(),
                            0,
                            port,
                            port + 1,
                            directory.resolve(newName).toString()));
                    return nodes;
                })
                .getLast()
                .name();
        startNode(name);
        return getNode(name);
    }

    /** Stops a decommissioned node, if it is still listed, and removes it from the list. Its files stay. */
    public void retireNode(String name) throws IOException, InterruptedException {
        terminateNodes(
                getNodes().stream().filter(node -> node.name().equals(name)).toList(), false);
        ClusterFile.removeNode(directory, name);
    }

    /** Sends SIGKILL to the node and returns when its process has ended. */
    public void killNode(String name) throws InterruptedException {
        terminateNodes(List.of(getNode(name)), true);
    }

    /** Sends SIGTERM to the node and returns when its process has ended. */
    public void stopNode(String name) throws InterruptedException {
        terminateNodes(List.of(getNode(name)), false);
    }

    /** Stops all nodes and keeps their data. */
    public void stop() throws InterruptedException {
        terminateNodes(getNodes(), false);
    }

    /** Kills all nodes at once and keeps their data. */
    @Override
    public void close() throws InterruptedException {
        terminateNodes(getNodes(), true);
    }

    /** A node of a copied directory has the secret and the {@code --metadata} of the original, and would join it. */
    private void requireNoOtherCluster() throws IOException, InterruptedException {
        requireNoOtherServer(getNodes().stream()
                .filter(node -> node.findProcess().isEmpty() && node.runsInOtherCluster())
                .toList());
    }

    private void requireNoOtherServer(List<LocalNode> nodes) throws IOException, InterruptedException {
        ReadinessWaiter.requireNoOtherServer(
                directory,
                nodes.stream().filter(node -> node.findProcess().isEmpty()).toList());
    }

    private void launchNodes(Predicate<LocalNode> selector) throws IOException {
        Files.createDirectories(directory.resolve("logs"));
        List<IOException> failures = new ArrayList<>();
        updateNodes(cluster -> {
            NodeProcessBuilder builder = new NodeProcessBuilder(directory, cluster);
            builder.unpackNativeLibrary();
            List<LocalNode> nodes = new ArrayList<>(cluster.nodes());
            nodes.replaceAll(node -> {
                if (!selector.test(node) || node.findProcess().isPresent()) {
                    return node;
                }
                try {
                    return node.withPid(builder.startProcess(node, javaOptions.apply(node)));
                } catch (IOException e) {
                    // The pids of the nodes that did start must still be recorded.
                    failures.add(e);
                    return node;
                }
            });
            return nodes;
        });
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }

    private List<LocalNode> updateNodes(NodeListUpdate update) throws IOException {
        return ClusterFile.update(directory, cluster -> cluster.withNodes(update.apply(cluster)))
                .nodes();
    }

    private static void terminateNodes(List<LocalNode> nodes, boolean force) throws InterruptedException {
        List<ProcessHandle> processes =
                nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
        processes.forEach(force ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
        long startNanos = System.nanoTime();
        while (processes.stream().anyMatch(LocalCluster::isRunning)) {
            if (System.nanoTime() - startNanos > STOP_TIMEOUT.toNanos()) {
                processes.forEach(ProcessHandle::destroyForcibly);
            }
            Thread.sleep(STOP_POLL_INTERVAL);
        }
    }

    /** A process that has ended counts as alive until its parent reaps it, but it no longer has an executable. */
    private static boolean isRunning(ProcessHandle process) {
        return process.isAlive() && process.info().command().isPresent();
    }
}
