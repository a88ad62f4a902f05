package io.stratagraph.cli.cluster;

import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.AotCache;
import io.stratagraph.server.FrontLanes;
import io.stratagraph.server.JvmOptions;
import io.stratagraph.server.NodeMain;
import io.stratagraph.server.StorageLoops;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.rocksdb.util.Environment;

/** Starts the process of a local node, and divides the host's memory and cores among the nodes. */
final class NodeProcessBuilder {
    static final String SECRET_FILE = "secret";

    private static final String ZONE_OPTION = "--zone=";
    private static final String NATIVE_DIRECTORY = "native";
    private static final String JAVA_OPTIONS_VARIABLE = "STRATAGRAPH_NODE_JAVA_OPTIONS";

    /** Set by {@code bin/stratagraph} to the server's jar, whose manifest lists the libraries that a node needs. */
    private static final String CLASS_PATH_PROPERTY = "stratagraph.node.classpath";

    /** The rest of the host's memory is left to the page cache and to clients. */
    private static final double HOST_MEMORY_SHARE = 0.6;

    private static final double HEAP_SHARE = 0.65;
    private static final long MIN_NODE_BYTES = 192L << 20;

    private static final long MIN_BYTES_PER_LANE = 160L << 20;
    private static final long MIN_BYTES_PER_STORAGE_LOOP = 512L << 20;

    /** The default of glibc. With few arenas, the threads that load cache misses contend; see journal/decisions/data-larger-than-memory.md. */
    private static final int MALLOC_ARENAS_PER_CORE = 8;

    private final Path directory;
    private final ClusterFile cluster;
    private final int hostCoreCount = Runtime.getRuntime().availableProcessors();

    NodeProcessBuilder(Path directory, ClusterFile cluster) {
        this.directory = directory;
        this.cluster = cluster;
    }

    static Path getLogFile(Path directory, String nodeName) {
        return directory.resolve("logs").resolve(nodeName + ".log");
    }

    /** Returns how many partitions a new storage node should lead, for its share of the host. An index node counts half. */
    static int computeLedPartitionCount(int frontCount, int storageCount, int indexCount) {
        float nodeCount = Math.max(1, frontCount + storageCount + indexCount / 2f);
        // Each partition makes batches smaller, so a local node gets half as many as a machine of its size.
        return StorageLoops.computeDataLoopCount((int) (Runtime.getRuntime().availableProcessors() / nodeCount / 2));
    }

    /** Unpacks RocksDB's native library once, so that all nodes share its pages and none leaves a temporary copy. */
    void unpackNativeLibrary() throws IOException {
        String name = Environment.getJniLibraryFileName("rocksdb");
        Path temporary =
                Files.createDirectories(directory.resolve(NATIVE_DIRECTORY)).resolve(name + ".tmp");
        try (InputStream library = Objects.requireNonNull(Environment.class.getResourceAsStream("/" + name), name)) {
            Files.copy(library, temporary, StandardCopyOption.REPLACE_EXISTING);
        }
        Files.move(temporary, temporary.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Starts the process of {@code node} and returns its pid. */
    long startProcess(LocalNode node, List<String> javaOptions) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(node.toProcessMarker());
        String classPath = System.getProperty(CLASS_PATH_PROPERTY, System.getProperty("java.class.path"));
        List<String> options = JvmOptions.create(
                NodeRole.valueOf(node.role().toUpperCase(Locale.ROOT)), createOverrides(node, javaOptions));
        command.addAll(AotCache.addOptions(node.name(), classPath, options));
        command.add(NodeMain.class.getName());
        command.addAll(createNodeArguments(node));
        return MonitoredProcess.start(
                command,
                Map.of(
                        "CLASSPATH",
                        classPath,
                        "MALLOC_ARENA_MAX",
                        String.valueOf(MALLOC_ARENAS_PER_CORE * computeCoreCount())),
                getLogFile(directory, node.name()));
    }

    private long computeMemoryBytes(LocalNode node) {
        long hostBytes = JvmOptions.getHostMemoryBytes();
        long totalBytes = cluster.memoryBytes() > 0 ? cluster.memoryBytes() : (long) (hostBytes * HOST_MEMORY_SHARE);
        int totalWeight = cluster.nodes().stream()
                .mapToInt(NodeProcessBuilder::getMemoryWeight)
                .sum();
        return Math.max(MIN_NODE_BYTES, totalBytes / totalWeight * getMemoryWeight(node));
    }

    /** Nodes are rarely all busy, so each sees about twice its share of the cores. */
    private int computeCoreCount() {
        return Math.clamp(2L * hostCoreCount / cluster.nodes().size(), 1, hostCoreCount);
    }

    private int countNodes(NodeRole role) {
        return CreationOptions.countNodes(cluster, role);
    }

    private static int getMemoryWeight(LocalNode node) {
        return node.hasRole(NodeRole.STORAGE) ? 3 : 1;
    }

    /** Returns the JVM options that confine a node to its share of the host, followed by {@code javaOptions}. */
    private List<String> createOverrides(LocalNode node, List<String> javaOptions) {
        int nodeCount = cluster.nodes().size();
        long heapMebibytes = (long) (computeMemoryBytes(node) * HEAP_SHARE) >> 20;
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + heapMebibytes + "m",
                "-XX:ActiveProcessorCount=" + computeCoreCount(),
                "-XX:-UsePerfData",
                "-XX:ErrorFile=" + getLogFile(directory, node.name() + "-crash-%p"),
                "-Djava.library.path=" + System.getProperty("java.library.path") + File.pathSeparator
                        + directory.resolve(NATIVE_DIRECTORY)));
        if (nodeCount > hostCoreCount) {
            // With several JVMs per core, the optimizing compiler takes more CPU than its code saves.
            options.add("-XX:TieredStopAtLevel=1");
        }
        options.addAll(JvmOptions.readVariable(JAVA_OPTIONS_VARIABLE));
        options.addAll(javaOptions);
        return options;
    }

    private List<String> createNodeArguments(LocalNode node) {
        ClusterShape shape = cluster.shape();
        List<String> arguments = new ArrayList<>(List.of(
                "--role=" + node.role(),
                "--name=" + node.name(),
                "--port=" + node.port(),
                "--admin-port=" + node.adminPort(),
                "--data-directory=" + node.dataDirectory(),
                LocalNode.CLUSTER_DIRECTORY_OPTION + directory,
                "--secret-file=" + directory.resolve(SECRET_FILE),
                "--metadata=" + String.join(",", cluster.metadataVoters()),
                "--storage=" + shape.storageNodeCount(),
                "--index=" + shape.indexNodeCount(),
                "--partitions=" + shape.partitionCount(),
                "--replicas=" + shape.replicaCount(),
                "--index-replicas=" + shape.indexReplicaCount()));
        cluster.nodeArguments().forEach(argument -> arguments.add(selectZone(argument, node)));
        if (arguments.stream().noneMatch(argument -> argument.startsWith("--lanes"))) {
            arguments.add("--lanes=" + limitLoopCount(node, FrontLanes.computeLaneCount(computeCoreCount())));
        }
        if (arguments.stream().noneMatch(argument -> argument.startsWith("--storage-loops"))) {
            int storageCount = Math.max(1, countNodes(NodeRole.STORAGE));
            int loopCount = limitLoopCount(node, StorageLoops.computeDataLoopCount(computeCoreCount()));
            // A loop that leads no partition would mostly add syncs.
            arguments.add("--storage-loops=" + Math.min(loopCount, Math.ceilDiv(shape.partitionCount(), storageCount)));
        }
        return arguments;
    }

    /** Assigns the zones of {@code --zone=A,B,C} to the nodes of a role in turn, and returns any other argument unchanged. */
    private static String selectZone(String argument, LocalNode node) {
        if (!argument.startsWith(ZONE_OPTION)) {
            return argument;
        }
        String[] zones = argument.substring(ZONE_OPTION.length()).split(",", -1);
        int number = Integer.parseInt(node.name().substring(node.role().length()));
        return ZONE_OPTION + zones[(number - 1) % zones.length];
    }

    /** The loops divide the node's memory, so a small node has fewer. */
    private int limitLoopCount(LocalNode node, int loopCount) {
        long loopBytes = node.hasRole(NodeRole.STORAGE) ? MIN_BYTES_PER_STORAGE_LOOP : MIN_BYTES_PER_LANE;
        return Math.clamp(computeMemoryBytes(node) / loopBytes, 1, loopCount);
    }
}
