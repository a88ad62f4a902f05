package io.stratagraph.bench.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** A local cluster in a temporary directory. It is removed on close, and when the JVM exits. */
public final class TemporaryCluster implements AutoCloseable {
    private static final int SMALL_FRONT_COUNT = 2;
    private static final int SMALL_STORAGE_COUNT = 3;
    private static final int SMALL_INDEX_COUNT = 2;
    private static final int PORTS_PER_NODE = 2;
    private static final int MAX_PORT_RANGE_COUNT = 50;

    private final Path directory;
    private final @Nullable Path logDirectory;
    private @Nullable Process launcher;
    private boolean isClosed;

    /** Creates the directory and starts nothing. If {@code logDirectory} is given, the nodes' logs are copied to it on close. */
    public TemporaryCluster(Path parentDirectory, @Nullable Path logDirectory) throws IOException {
        this.logDirectory = logDirectory == null ? null : Files.createDirectories(logDirectory);
        this.directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "stratagraph-")
                .toRealPath();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Starts seven small nodes of this build on the first free range of ports from {@code firstPort}. */
    public static TemporaryCluster startSmall(int firstPort) throws IOException, InterruptedException {
        int basePort = findFreePorts(firstPort, SMALL_FRONT_COUNT + SMALL_STORAGE_COUNT + SMALL_INDEX_COUNT);
        ClusterLayout layout = ClusterLayout.createSmall(
                SMALL_FRONT_COUNT, SMALL_STORAGE_COUNT, SMALL_INDEX_COUNT, SMALL_STORAGE_COUNT, basePort);
        TemporaryCluster temporary = new TemporaryCluster(PathUtils.getTempDirectory(), null);
        LocalCluster cluster = LocalCluster.create(temporary.directory, layout.withoutWarmUp());
        try {
            cluster.start();
        } catch (CommandException exception) {
            // The message names the nodes' log files, so the directory stays.
            cluster.close();
            temporary.isClosed = true;
            throw exception;
        }
        return temporary;
    }

    /** Returns the first of the consecutive free ports that {@code nodeCount} nodes need. */
    public static int findFreePorts(int firstPort, int nodeCount) {
        int portCount = PORTS_PER_NODE * nodeCount;
        return IntStream.range(0, MAX_PORT_RANGE_COUNT)
                .map(index -> firstPort + index * portCount)
                .filter(base -> IntStream.range(base, base + portCount).allMatch(TemporaryCluster::isFree))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "Found no %d consecutive free ports from basePort=%d".formatted(portCount, firstPort)));
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException | IllegalArgumentException exception) {
            return false;
        }
    }

    /** Runs {@code cluster start} with {@code options} through {@code launcherCommand}, so that its build chooses every default. */
    public void startNodes(List<String> launcherCommand, List<String> options)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(launcherCommand);
        command.addAll(List.of("cluster", "start", "--directory=" + directory));
        command.addAll(options);
        Process process = startLauncher(command);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new CommandException(
                    "`cluster start` ended with exitStatus=%d:%n%s".formatted(process.exitValue(), output.strip()));
        }
    }

    private synchronized Process startLauncher(List<String> command) throws IOException {
        if (isClosed) {
            throw new CommandException("The cluster in directory=%s has been removed".formatted(directory));
        }
        launcher = new ProcessBuilder(command).redirectErrorStream(true).start();
        return launcher;
    }

    /**
     * Stops the nodes, and copies the cluster to the absent {@code savedDirectory}, which appears only when it is complete.
     * The copy has no node options and no memory limit, so that each start from it has only its own.
     */
    public void saveCluster(Path savedDirectory) throws IOException, InterruptedException {
        LocalCluster.open(directory).stop();
        // The file is edited as a tree, because the build that wrote it must read it again.
        Path file = directory.resolve(ClusterFile.NAME);
        ObjectNode content = (ObjectNode) Json.MAPPER.readTree(file.toFile());
        content.put("memory_bytes", 0).putArray("node_arguments");
        Json.MAPPER.writeValue(file.toFile(), content);
        Path partialDirectory = savedDirectory.resolveSibling(savedDirectory.getFileName() + ".partial");
        if (Files.exists(partialDirectory)) {
            PathUtils.deleteDirectory(partialDirectory);
        }
        ClusterCopy.copyCluster(directory, partialDirectory);
        Files.move(partialDirectory, savedDirectory);
    }

    /** Makes {@link #startNodes} restart a copy of the cluster in {@code savedDirectory}. */
    public void restoreCluster(Path savedDirectory) throws IOException {
        ClusterCopy.copyCluster(savedDirectory, directory);
    }

    /** Returns whether a cluster has been created or restored, and so has its ports. */
    public boolean isCreated() {
        return LocalCluster.exists(directory);
    }

    public List<NodeAddress> getEndpoints() throws IOException {
        return LocalCluster.open(directory).getEndpoints();
    }

    /** Throws a {@link CommandException} if the process of a node has ended. */
    public void requireAllNodesRunning() throws IOException {
        for (LocalNode node : LocalCluster.open(directory).getNodes()) {
            if (node.findProcess().isEmpty()) {
                throw new CommandException(
                        "The process of node=%s has ended; --log-directory keeps its log".formatted(node.name()));
            }
        }
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            killProcesses();
            if (logDirectory != null && Files.exists(directory.resolve("logs"))) {
                PathUtils.copyDirectory(directory.resolve("logs"), logDirectory, StandardCopyOption.REPLACE_EXISTING);
            }
            PathUtils.deleteDirectory(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void killProcesses() throws IOException, InterruptedException {
        if (launcher != null) {
            launcher.destroyForcibly().waitFor();
        }
        if (LocalCluster.exists(directory)) {
            LocalCluster.open(directory).close();
        }
        // A launcher that ends early has not recorded the pids of the nodes that it started.
        for (List<ProcessHandle> nodes = findNodeProcesses(); !nodes.isEmpty(); nodes = findNodeProcesses()) {
            nodes.forEach(ProcessHandle::destroyForcibly);
            Thread.sleep(Duration.ofMillis(100));
        }
    }

    private List<ProcessHandle> findNodeProcesses() {
        String argument = LocalNode.CLUSTER_DIRECTORY_OPTION + directory + " ";
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(argument))
                .toList();
    }
}
