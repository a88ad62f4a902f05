package io.stratagraph.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.rocksdb.util.Environment;

/** Builds the command of a local node, and divides the host's memory and cores among the nodes. */
final class NodeProcessBuilder {
    static final String SECRET_FILE = "secret";

    private static final String NATIVE_DIRECTORY = "native";
    private static final String MAIN_CLASS = "io.stratagraph.server.NodeRunCommand";
    private static final String JAVA_OPTIONS_VARIABLE = "STRATAGRAPH_NODE_JAVA_OPTIONS";

    /** The rest of the host's memory is left to the page cache and to clients. */
    private static final double HOST_MEMORY_SHARE = 0.6;

    private static final double HEAP_SHARE = 0.65;
    private static final long MAX_YOUNG_MEBIBYTES = 1024;
    private static final long MIN_NODE_BYTES = 192L << 20;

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

    ProcessBuilder build(LocalNode node) {
        long memoryBytes = computeMemoryBytes(node);
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(node.toProcessMarker());
        command.addAll(createJavaOptions(node, memoryBytes));
        if (!node.hasRole(NodeRole.FRONT)) {
            // A front server fails only the query that exhausted the heap.
            command.add("-XX:+ExitOnOutOfMemoryError");
        }
        command.add(MAIN_CLASS);
        command.addAll(createNodeArguments(node));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        getLogFile(directory, node.name()).toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("MALLOC_ARENA_MAX", "2");
        return builder;
    }

    private long computeMemoryBytes(LocalNode node) {
        long hostBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long totalBytes = cluster.memoryBytes() > 0 ? cluster.memoryBytes() : (long) (hostBytes * HOST_MEMORY_SHARE);
        int totalWeight = cluster.nodes().stream()
                .mapToInt(NodeProcessBuilder::getMemoryWeight)
                .sum();
        return Math.max(MIN_NODE_BYTES, totalBytes / totalWeight * getMemoryWeight(node));
    }

    private static int getMemoryWeight(LocalNode node) {
        return node.hasRole(NodeRole.STORAGE) ? 3 : 1;
    }

    private List<String> createJavaOptions(LocalNode node, long memoryBytes) {
        int nodeCount = cluster.nodes().size();
        // Nodes are rarely all busy, so each sees about twice its share of the cores.
        int coreCount = Math.clamp(2L * hostCoreCount / nodeCount, 1, hostCoreCount);
        long heapMebibytes = (long) (memoryBytes * HEAP_SHARE) >> 20;
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + heapMebibytes + "m",
                "-XX:ActiveProcessorCount=" + coreCount,
                "-XX:+UseCompactObjectHeaders",
                "-XX:-UsePerfData",
                "-Djava.library.path=" + directory.resolve(NATIVE_DIRECTORY),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        if (coreCount == 1) {
            options.addAll(List.of("-XX:+UseSerialGC", "-Xms16m"));
        } else {
            // Short pauses, and no page faults from a heap that keeps changing its size; see journal/tail-latency.md.
            options.addAll(List.of(
                    "-Xmn" + Math.min(heapMebibytes / 4, MAX_YOUNG_MEBIBYTES) + "m",
                    "-XX:MaxTenuringThreshold=2",
                    "-XX:MaxHeapFreeRatio=100"));
        }
        if (coreCount > 1 && node.hasRole(NodeRole.STORAGE)) {
            // The cache keeps over half of the heap live. By default, that starts one marking cycle after another.
            options.addAll(List.of(
                    "-Xms" + heapMebibytes + "m", "-XX:-G1UseAdaptiveIHOP", "-XX:InitiatingHeapOccupancyPercent=66"));
        }
        if (coreCount > 1 && Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))) {
            // Random reads of a large heap miss the TLB. Small nodes go without, since huge pages raise their
            // footprint.
            options.add("-XX:+UseTransparentHugePages");
        }
        if (nodeCount > hostCoreCount) {
            // With several JVMs per core, the optimizing compiler takes more CPU than its code saves.
            options.add("-XX:TieredStopAtLevel=1");
        }
        String extraOptions = System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, "");
        extraOptions
                .lines()
                .flatMap(line -> Stream.of(line.split(" +", -1)))
                .filter(option -> !option.isEmpty())
                .forEach(options::add);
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
                "--cluster-directory=" + directory,
                "--secret-file=" + directory.resolve(SECRET_FILE),
                "--metadata=" + String.join(",", cluster.metadataVoters()),
                "--storage=" + shape.storageNodeCount(),
                "--index=" + shape.indexNodeCount(),
                "--partitions=" + shape.partitionCount(),
                "--replicas=" + shape.replicaCount(),
                "--index-replicas=" + shape.indexReplicaCount()));
        arguments.addAll(cluster.nodeArguments());
        if (arguments.stream().noneMatch(argument -> argument.startsWith("--lanes"))) {
            arguments.add("--lanes=" + computeLaneCount());
        }
        return arguments;
    }

    /**
     * One lane per two cores of a node's share. Each lane has a fixed cost, on every storage node too, so more of them
     * raise the peak rate but lower the operations per core; see journal/tail-latency.md.
     */
    private int computeLaneCount() {
        return Math.max(1, hostCoreCount / cluster.nodes().size() / 2);
    }
}
