package io.stratagraph.runtime.process;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.ResourceLeakDetector;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.disk.DataDirectory;
import io.stratagraph.runtime.disk.RocksEnvironment;
import io.stratagraph.runtime.net.LoopGroup;
import io.stratagraph.runtime.net.RpcMetrics;
import io.stratagraph.runtime.net.RpcTransport;
import io.stratagraph.runtime.net.TransportSecurity;
import io.stratagraph.runtime.work.MemoryPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the loops of one process share: credentials, background threads, RocksDB's memory, metrics and the failure state.
 *
 * <pre>{@code
 * ProcessRuntime process = new ProcessRuntime(options);
 * NettyRuntime runtime = process.createRuntime("storage-1", dataDirectory);
 * StorageNode node = runtime.callAndWait(() -> new StorageNode(runtime, config));
 * runtime.listen(config.address());
 * process.startAdminServer(adminAddress, runtime.getLoop(), node::isReady);
 * String failure = process.getFailure().join();
 * }</pre>
 */
public final class ProcessRuntime implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessRuntime.class);
    private static final long IDLE_THREAD_SECONDS = 10;
    private static final long CLOSE_TIMEOUT_SECONDS = 10;

    /** The shares of the heap for requests in progress. A stateful node needs most of its heap for caches. */
    private static final double STATELESS_REQUEST_SHARE = 0.4;

    private static final double AUXILIARY_REQUEST_SHARE = 0.03;

    public static final double STATEFUL_REQUEST_SHARE = 0.15;

    private final RuntimeOptions options;
    private final boolean keepsRestartRecords;
    private final TransportSecurity security;
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final RpcMetrics rpcMetrics = new RpcMetrics(registry);
    private final ThreadPoolExecutor backgroundExecutor;
    private final ThreadPoolExecutor diskExecutor;
    private final List<NodeResources> nodes = new CopyOnWriteArrayList<>();
    private final AtomicBoolean isOutOfService = new AtomicBoolean();
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private final Object failureLock = new Object();
    private @Nullable RocksEnvironment rocksEnvironment;
    private @Nullable AdminServer adminServer;

    static {
        // Netty samples allocations with a stack trace by default; see journal/decisions/front-server-costs.md.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    public ProcessRuntime(RuntimeOptions options) {
        this(options, true);
    }

    private ProcessRuntime(RuntimeOptions options, boolean keepsRestartRecords) {
        this.keepsRestartRecords = keepsRestartRecords;
        this.options = options;
        this.security = new TransportSecurity(options.clusterSecret(), options.tls());
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 3, 8);
        this.backgroundExecutor = createPool("background-", threadCount, threadCount, new LinkedBlockingQueue<>());
        // Each open file and each flush occupies at most one thread, and callers bound their reads.
        this.diskExecutor = createPool("disk-", 0, Integer.MAX_VALUE, new SynchronousQueue<>());
    }

    /** Creates the runtime of temporary nodes, which write only to their data directories. */
    public static ProcessRuntime createWithoutRestartRecords(RuntimeOptions options) {
        return new ProcessRuntime(options, false);
    }

    /** Starts a node with one loop. */
    public NettyRuntime createRuntime(String name, @Nullable Path dataDirectory) {
        return createRuntime(name, dataDirectory, 1);
    }

    /** Starts the loops of a node, and returns the runtime of the first. It is stateful if it has a {@code dataDirectory}. */
    public NettyRuntime createRuntime(String name, @Nullable Path dataDirectory, int loopCount) {
        DataDirectory directory = dataDirectory == null ? null : new DataDirectory(dataDirectory, registry);
        return createRuntime(name, directory, directory != null, loopCount, 0);
    }

    /**
     * Starts the loops of a front server, which runs without {@code dataDirectory} if that is unusable. It locks only a
     * subdirectory, so it never keeps a stateful node out. The last {@code auxiliaryLoopCount} loops serve no clients, and take none of
     * the lanes' request memory.
     */
    public NettyRuntime createStatelessRuntime(
            String name, @Nullable Path dataDirectory, int laneCount, int auxiliaryLoopCount) {
        DataDirectory directory = null;
        try {
            directory = dataDirectory == null ? null : new DataDirectory(dataDirectory.resolve("front"), registry);
        } catch (UncheckedIOException e) {
            LOG.warn(
                    "{}. The front server runs without it, and forgets decommissioned nodes at a restart",
                    e.getMessage());
        }
        return createRuntime(name, directory, false, laneCount, auxiliaryLoopCount);
    }

    private NettyRuntime createRuntime(
            String name, @Nullable DataDirectory directory, boolean isStateful, int loopCount, int auxiliaryLoopCount) {
        LoopGroup loops = new LoopGroup(backgroundExecutor, isStateful);
        NodeResources node = new NodeResources(
                loops,
                new RpcTransport(security, rpcMetrics, options.maxSendInterval().toNanos(), loops),
                directory,
                isStateful,
                new CopyOnWriteArrayList<>());
        nodes.add(node);
        TimeGauge.builder(
                        "stratagraph.rpc.send.interval",
                        node.transport(),
                        TimeUnit.NANOSECONDS,
                        RpcTransport::getSendIntervalNanos)
                .description("The least time between two request frames to one peer")
                .register(registry);
        Gauge.builder("stratagraph.loop.threads", loops, LoopGroup::getThreadCount)
                .description("Threads that run the node's event loops")
                .register(registry);
        double heapShare = isStateful ? STATEFUL_REQUEST_SHARE : STATELESS_REQUEST_SHARE;
        long requestMemoryBytes = (long) (Runtime.getRuntime().maxMemory() * heapShare / loopCount);
        List<MemoryPool> pools = new ArrayList<>(MemoryPool.createPools(loopCount, requestMemoryBytes));
        for (int count = 0; count < auxiliaryLoopCount; count++) {
            pools.add(new MemoryPool((long) (Runtime.getRuntime().maxMemory() * AUXILIARY_REQUEST_SHARE)));
        }
        for (MemoryPool pool : pools) {
            node.runtimes()
                    .add(new NettyRuntime(this, name + "-" + node.runtimes().size(), node, pool));
        }
        if (isStateful) {
            loops.startSharingThreads(0);
        }
        return node.runtimes().getFirst();
    }

    /** Serves {@code /metrics} and {@code /health}, and returns the bound address. {@code isReady} runs on {@code loop}. */
    public synchronized NodeAddress startAdminServer(NodeAddress address, EventLoop loop, BooleanSupplier isReady) {
        return startAdminServer(
                address,
                () -> CompletableFuture.supplyAsync(
                        () -> isReady.getAsBoolean() ? Optional.empty() : Optional.of("not ready"), loop));
    }

    /** Like the other overload; {@code healthCheck} yields the reason why the node is unhealthy, if it is. */
    public synchronized NodeAddress startAdminServer(
            NodeAddress address, Supplier<CompletableFuture<Optional<String>>> healthCheck) {
        Supplier<CompletableFuture<Optional<String>>> findProblem = () -> failure.isDone()
                ? failure.thenApply(message -> Optional.of("out of service: " + message))
                : healthCheck.get();
        adminServer = new AdminServer(address, registry, findProblem);
        return adminServer.getAddress();
    }

    public MeterRegistry getMeterRegistry() {
        return registry;
    }

    /** Completes, on any thread, with the message of the first {@link NodeRuntime#failNode}. */
    public CompletableFuture<String> getFailure() {
        return failure.copy();
    }

    /** Stops every loop and releases the data directories, without a flush. Must not be called on a loop. */
    @Override
    public void close() {
        isOutOfService.set(true);
        closeAdminServer();
        nodes.forEach(node -> node.transport().close());
        backgroundExecutor.shutdown();
        diskExecutor.shutdown();
        try {
            // Freeing a database under a running thread would crash the process.
            if (backgroundExecutor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    && diskExecutor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                releaseStorage();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Disk openDisk(DataDirectory directory, NettyRuntime runtime) {
        return keepsRestartRecords ? directory.openDisk(runtime) : directory.openDiskWithoutBootStore(runtime);
    }

    Executor getDiskExecutor() {
        return diskExecutor;
    }

    /** Loads RocksDB on first use, so that a front server never does. */
    synchronized RocksEnvironment getRocksEnvironment() {
        if (rocksEnvironment == null) {
            rocksEnvironment = new RocksEnvironment(options.storeMemoryBytes(), options.erasurePeriod());
        }
        return rocksEnvironment;
    }

    void fail(String message, @Nullable Throwable cause) {
        nodes.forEach(node -> node.transport().stop());
        // A second caller goes on to throw, and whoever catches that must already see the failure.
        synchronized (failureLock) {
            if (isOutOfService.compareAndSet(false, true)) {
                LOG.error("The node is out of service: {}", message, cause);
                failure.complete(message);
            }
        }
    }

    private synchronized void closeAdminServer() {
        if (adminServer != null) {
            adminServer.close();
        }
    }

    private synchronized void releaseStorage() throws IOException {
        for (NodeResources node : nodes) {
            if (node.dataDirectory() != null) {
                node.dataDirectory().close();
            }
        }
        if (rocksEnvironment != null) {
            rocksEnvironment.close();
        }
    }

    private static ThreadPoolExecutor createPool(
            String name, int coreSize, int maxSize, BlockingQueue<Runnable> queue) {
        ThreadFactory threads = Thread.ofPlatform().name(name, 0).daemon().factory();
        ThreadPoolExecutor pool =
                new ThreadPoolExecutor(coreSize, maxSize, IDLE_THREAD_SECONDS, TimeUnit.SECONDS, queue, threads);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
