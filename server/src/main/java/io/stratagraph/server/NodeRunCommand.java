package io.stratagraph.server;

import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.process.RuntimeOptions;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.warmup.WarmUp;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.transaction.cache.CacheOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one node until it is stopped or goes out of service. */
@Command(name = "run", description = "Run one node in the foreground.")
@SuppressWarnings("NullAway.Init")
public final class NodeRunCommand implements Callable<Integer> {
    /** RocksDB's memory, which is outside the heap, relative to the heap. */
    private static final double STORE_SHARE = 0.4;

    private static final int MAX_WARM_UP_SECONDS = 300;

    @Option(names = "--role", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
    private NodeRole role;

    @Option(names = "--name", required = true, description = "Unique in the cluster, and kept across restarts.")
    private String name;

    @Option(
            names = "--host",
            description = "The name or address at which others reach this node (default: ${DEFAULT-VALUE}).")
    private String host = "127.0.0.1";

    @Option(names = "--bind", paramLabel = "ADDRESS", description = "The address to listen on (default: --host).")
    private @Nullable String bindHost;

    @Option(
            names = "--port",
            required = true,
            description = "The Gremlin port of a front server, or the RPC port of another node.")
    private int port;

    @Option(names = "--admin-port", required = true, paramLabel = "PORT", description = "Serves /health and /metrics.")
    private int adminPort;

    @Option(
            names = "--data-directory",
            paramLabel = "D",
            description =
                    "Required for storage and index nodes. A front server keeps the names of decommissioned nodes in it.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--metadata",
            required = true,
            split = ",",
            paramLabel = "NAME=HOST:PORT",
            description = "The storage nodes that first hold the metadata partition; the same list on every node.")
    private Map<String, NodeAddress> metadataVoters;

    @Option(names = "--zone", description = "The failure domain; a partition's replicas are spread over zones.")
    private String zone = "";

    @Option(
            names = "--lanes",
            paramLabel = "N",
            description = "Event loops of a front server (default: half of the cores, but 3 of 4).")
    private int laneCount = FrontLanes.computeLaneCount(Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--storage-loops",
            paramLabel = "N",
            description =
                    "Event loops among which a storage node divides its partitions (default: 3 per 4 cores, at most 12).")
    private int storageLoopCount =
            StorageLoops.computeDataLoopCount(Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--io-threads",
            paramLabel = "N",
            description = "Threads that take socket I/O off the event loop of a storage or index node. They add"
                    + " latency; see docs/deployment.md (default: ${DEFAULT-VALUE}).")
    private int ioThreadCount;

    @Option(
            names = "--max-flush-delay-us",
            paramLabel = "MICROS",
            description = "The longest that a busy node delays a message to batch it (default: ${DEFAULT-VALUE}).")
    private long maxFlushDelayMicros = TimeUnit.MICROSECONDS.convert(RuntimeOptions.DEFAULT_MAX_SEND_INTERVAL);

    @Option(
            names = "--rebuild-delay",
            paramLabel = "SECONDS",
            description =
                    "How long a node may be silent before its replicas are rebuilt elsewhere; the same on every storage node (default: ${DEFAULT-VALUE}).")
    private long rebuildDelaySeconds = StorageNode.DEFAULT_REBUILD_DELAY.toSeconds();

    @Mixin
    private SplitOptions splitOptions = new SplitOptions();

    @Option(
            names = "--erasure-period",
            paramLabel = "SECONDS",
            description =
                    "How often a storage or index node rewrites its files to erase deleted values (default: ${DEFAULT-VALUE}).")
    private int erasurePeriodSeconds = (int) RuntimeOptions.DEFAULT_ERASURE_PERIOD.toSeconds();

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description =
                    "The longest that the node runs sample requests before it reports ready (default: 40, or 0 with one"
                            + " processor or a heap below 512 MiB).")
    private long warmUpSeconds = WarmUp.getDefaultMaxDuration().toSeconds();

    @Option(
            names = "--cluster-directory",
            paramLabel = "D",
            description = "The local cluster whose cluster.json this node leaves when it is decommissioned.")
    private @Nullable Path clusterDirectory;

    @Mixin
    private ShapeOptions shape;

    @Mixin
    private SecurityOptions security;

    @Mixin
    private FrontOptions front;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        NodeProcess process;
        try {
            process = startNode();
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
        if (!process.hasFailed()) {
            AotCache.markNodeStarted();
        }
        String failure = process.waitForFailure();
        if (!failure.equals(Decommission.describeRefusal(name))) {
            throw new CommandException("node=%s is out of service: %s".formatted(name, failure));
        }
        if (clusterDirectory != null) {
            ClusterFile.removeNode(clusterDirectory, name);
        }
        return 0;
    }

    private NodeProcess startNode() throws IOException {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
            throw new IllegalArgumentException(
                    "--name=%s must be 1 to 63 letters, digits, dots, dashes or underscores".formatted(name));
        }
        if (laneCount < 1) {
            throw new IllegalArgumentException("--lanes=%d must be at least 1".formatted(laneCount));
        }
        if (storageLoopCount < 1 || storageLoopCount > StorageLoops.MAX_DATA_LOOP_COUNT) {
            throw new IllegalArgumentException("--storage-loops=%d must be from 1 to %d"
                    .formatted(storageLoopCount, StorageLoops.MAX_DATA_LOOP_COUNT));
        }
        if (erasurePeriodSeconds < 1) {
            throw new IllegalArgumentException(
                    "--erasure-period=%d must be at least 1".formatted(erasurePeriodSeconds));
        }
        if (ioThreadCount < 0) {
            throw new IllegalArgumentException("--io-threads=%d must not be negative".formatted(ioThreadCount));
        }
        if (warmUpSeconds < 0 || warmUpSeconds > MAX_WARM_UP_SECONDS) {
            throw new IllegalArgumentException(
                    "--warm-up=%d must be from 0 to %d".formatted(warmUpSeconds, MAX_WARM_UP_SECONDS));
        }
        String listenHost = Objects.requireNonNullElse(bindHost, host);
        List<String> hosts = Stream.concat(
                        Stream.of(listenHost), metadataVoters.values().stream().map(NodeAddress::host))
                .toList();
        long heapBytes = Runtime.getRuntime().maxMemory();
        NodeInfo node = new NodeInfo(name, role, new NodeAddress(host, port), new NodeAddress(host, adminPort), zone);
        NodeConfig config = new NodeConfig(
                node, metadataVoters, shape.toShape(storageLoopCount), HeapBudget.computeCacheBytes(role, heapBytes));
        RuntimeOptions options = new RuntimeOptions(
                security.readSecret(),
                security.getNodeTls(hosts),
                (long) (heapBytes * STORE_SHARE),
                Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(maxFlushDelayMicros)),
                Duration.ofSeconds(erasurePeriodSeconds));
        if (role != NodeRole.FRONT) {
            loadStoreLibrary();
            NativeHeapTrimmer.start(heapBytes, options.storeMemoryBytes());
        }
        CacheOptions cacheOptions = front.toCacheOptions(heapBytes);
        NodeProcess process = new NodeProcess(
                options,
                config,
                listenHost,
                ioThreadCount,
                security.createCertificateMonitor(),
                new WarmUp(
                        role, Duration.ofSeconds(warmUpSeconds), cacheOptions == null ? null : cacheOptions.scope()));
        try {
            switch (role) {
                case FRONT ->
                    process.startFront(
                            dataDirectory,
                            laneCount,
                            front.toServerOptions(listenHost, port, security.getClientAccess()),
                            cacheOptions);
                case STORAGE ->
                    process.startStorage(
                            requireDataDirectory(),
                            storageLoopCount,
                            Duration.ofSeconds(rebuildDelaySeconds),
                            RaftOptions.DEFAULT.withMaxEntryAge(options.erasurePeriod()),
                            splitOptions.toPolicy());
                case INDEX -> process.startIndex(requireDataDirectory());
            }
        } catch (RuntimeException e) {
            // After damage to the disk, the node's failure names the file and the remedy.
            if (!process.hasFailed()) {
                throw e;
            }
        }
        return process;
    }

    private static void loadStoreLibrary() {
        try {
            RocksDB.loadLibrary();
        } catch (UnsatisfiedLinkError e) {
            throw new CommandException(
                    ("Cannot load RocksDB's native library from java.library.path=%s or from a copy in java.io.tmpdir=%s: %s."
                                    + " If these are mounted noexec, set the JVM option -Djava.io.tmpdir to a directory that is not.")
                            .formatted(
                                    System.getProperty("java.library.path"),
                                    System.getProperty("java.io.tmpdir"),
                                    e.getMessage()),
                    e);
        }
    }

    private Path requireDataDirectory() {
        if (dataDirectory == null) {
            throw new IllegalArgumentException("--role=%s needs --data-directory".formatted(role));
        }
        return dataDirectory;
    }
}
