package io.stratagraph.server.warmup;

import io.stratagraph.front.FrontServer;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.ServerOptions;
import io.stratagraph.front.server.access.AccessOptions;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import io.stratagraph.index.IndexNode;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.BuildProgress;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.runtime.process.ProcessRuntime;
import io.stratagraph.runtime.process.RuntimeOptions;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.transaction.cache.CacheOptions;
import io.stratagraph.transaction.cache.FrontCache;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of all three tiers within this process. It shares only code with the real node, and listens on loopback ports
 * that a random secret protects.
 */
final class PrivateCluster implements AutoCloseable {
    private static final NodeAddress FREE_PORT = new NodeAddress("127.0.0.1", 0);
    private static final String USER_NAME = "warm-up";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration MAX_SEND_INTERVAL = Duration.ofNanos(500_000);

    /** Each storage node leads one partition and follows the other. */
    private static final ClusterShape SHAPE = new ClusterShape(2, 1, 2, 2, 1);

    private static final long CACHE_BYTES = 8L << 20;

    /**
     * Holds a part of the graph, so that misses and reads from storage stay frequent, as they are on a new front server. The few tests of
     * the sample requests suffice for a replicated filter.
     */
    private static final CacheOptions FRONT_CACHE_OPTIONS =
            CacheOptions.ofCapacity(256 << 10).withTestsPerSample(256);

    private static final long STORE_MEMORY_BYTES = 64L << 20;

    private final String secret = UUID.randomUUID().toString();
    private final ProcessRuntime process = ProcessRuntime.createWithoutRestartRecords(
            new RuntimeOptions(secret.getBytes(StandardCharsets.UTF_8), null, STORE_MEMORY_BYTES, MAX_SEND_INTERVAL));
    private final Map<String, NodeAddress> storageAddresses = new LinkedHashMap<>();
    private final Path directory;
    private final CacheOptions.@Nullable Scope cacheScope;
    private final BooleanSupplier isNeeded;
    private @Nullable FrontServer front;

    PrivateCluster(Path directory, CacheOptions.@Nullable Scope cacheScope, BooleanSupplier isNeeded) {
        this.cacheScope = cacheScope;
        this.directory = directory;
        this.isNeeded = isNeeded;
    }

    /** Starts the nodes and builds the indexes. Returns false if {@code isNeeded} turned false first. */
    boolean start(NodeRole role) throws IOException, InterruptedException {
        startStorageNodes(role == NodeRole.STORAGE ? 2 : 1);
        startIndexNode();
        FrontServer server = createFrontServer();
        front = server;
        server.start(CompletableFuture.completedFuture(null));
        while (isNeeded.getAsBoolean()) {
            if (process.getFailure().isDone()) {
                throw new IOException(process.getFailure().join());
            }
            if (server.isReady() && tryApplySchema(server)) {
                return true;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return false;
    }

    /** Returns a client that sends requests until the cluster is closed. */
    WarmUpClient connectClient() {
        WarmUpClient client = new WarmUpClient();
        client.connect(
                process.createRuntime("warm-up-client", null).getLoop().getNettyLoop(),
                new NodeAddress(FREE_PORT.host(), Objects.requireNonNull(front).getPort()),
                new Credentials(USER_NAME, secret));
        return client;
    }

    void scanGraph() {
        try {
            WarmUpScan.readFirstPages(Objects.requireNonNull(front));
        } catch (CompletionException e) {
            throwUnlessTransient(e);
        }
    }

    @Override
    public void close() {
        if (front != null) {
            front.closeWithoutDraining();
        }
        process.close();
    }

    private void startStorageNodes(int firstLoopCount) {
        Map<String, NettyRuntime> runtimes = new LinkedHashMap<>();
        for (int index = 0; index < SHAPE.storageNodeCount(); index++) {
            String name = "warm-up-storage" + index;
            NettyRuntime runtime =
                    process.createRuntime(name, directory.resolve(name), index == 0 ? firstLoopCount : 1);
            runtimes.put(name, runtime);
            storageAddresses.put(name, runtime.listen(FREE_PORT));
        }
        runtimes.forEach((name, runtime) -> {
            NodeConfig config =
                    createConfig(name, NodeRole.STORAGE, Objects.requireNonNull(storageAddresses.get(name)));
            runtime.getLoop()
                    .execute(() ->
                            new StorageNode(runtime, config, RaftOptions.DEFAULT, PartitionOptions.DEFAULT).start());
        });
    }

    private void startIndexNode() {
        String name = "warm-up-index";
        NettyRuntime runtime = process.createRuntime(name, directory.resolve(name));
        NodeConfig config = createConfig(name, NodeRole.INDEX, runtime.listen(FREE_PORT));
        runtime.getLoop().execute(() -> new IndexNode(runtime, config).start());
    }

    private FrontServer createFrontServer() throws IOException {
        String name = "warm-up-front";
        Path userFile = directory.resolve("users");
        UserFile.write(
                userFile,
                List.of(new UserFile.User(USER_NAME, Role.WRITE, PasswordHash.createForRandomSecret(secret))));
        ServerOptions options = new ServerOptions(
                FREE_PORT.host(),
                FREE_PORT.port(),
                new AccessOptions(userFile, null, null, false, List.of(), List.of()),
                ServerOptions.DEFAULT_TIMEOUT,
                ServerOptions.DEFAULT_SLOW_QUERY_THRESHOLD,
                ServerOptions.DEFAULT_MAX_CONNECTIONS,
                false,
                ReadPolicy.LEADER);
        NodeConfig config = createConfig(name, NodeRole.FRONT, FREE_PORT);
        List<NettyRuntime> loops =
                process.createRuntime(name, null, cacheScope != null ? 2 : 1).getLoopRuntimes();
        FrontCache cache = cacheScope != null
                ? FrontCache.open(
                                loops.getLast(),
                                config,
                                options.readPolicy(),
                                FRONT_CACHE_OPTIONS.withScope(cacheScope))
                        .join()
                : null;
        return new FrontServer(List.of(loops.getFirst()), config, options, cache);
    }

    private NodeConfig createConfig(String name, NodeRole role, NodeAddress address) {
        return new NodeConfig(new NodeInfo(name, role, address, address, ""), storageAddresses, SHAPE, CACHE_BYTES);
    }

    /** Returns false while a partition has no leader yet. */
    private boolean tryApplySchema(FrontServer server) throws IOException {
        try {
            server.runOperation(
                    AdminProtocol.APPLY_SCHEMA,
                    new AdminProtocol.ApplyRequest(WarmUpRequests.SCHEMA, ApplyOptions.KEEP_EXISTING));
            byte[] continuation = new byte[0];
            while (isNeeded.getAsBoolean()) {
                BuildProgress progress =
                        server.runOperation(AdminProtocol.BUILD_INDEXES, new AdminProtocol.BuildRequest(continuation));
                if (progress.done()) {
                    return true;
                }
                continuation = progress.continuation();
            }
        } catch (CompletionException e) {
            throwUnlessTransient(e);
        }
        return false;
    }

    private static void throwUnlessTransient(CompletionException error) {
        if (!(error.getCause() instanceof StratagraphException failure)
                || failure.getCode() == ErrorCode.INVALID_REQUEST) {
            throw error;
        }
    }
}
