package io.stratagraph.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.stratagraph.front.FrontServer;
import io.stratagraph.front.server.ServerOptions;
import io.stratagraph.index.IndexNode;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.runtime.process.ProcessRuntime;
import io.stratagraph.runtime.process.RuntimeOptions;
import io.stratagraph.server.warmup.WarmUp;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.storage.placement.SplitPolicy;
import io.stratagraph.transaction.cache.CacheOptions;
import io.stratagraph.transaction.cache.FrontCache;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the node of this process on the real runtime. */
final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    /** For this long, {@code cluster status} reports an incomplete warm-up. Clients' requests then have warmed a busy node. */
    private static final long WARM_UP_NOTICE_MINUTES = 10;

    private final ProcessRuntime process;
    private final NodeConfig config;
    private final String listenHost;
    private final WarmUp warmUp;
    private final int ioThreadCount;
    private final CertificateMonitor certificates;

    NodeProcess(
            RuntimeOptions options,
            NodeConfig config,
            String listenHost,
            int ioThreadCount,
            CertificateMonitor certificates,
            WarmUp warmUp) {
        this.warmUp = warmUp;
        this.certificates = certificates;
        this.process = new ProcessRuntime(options);
        this.config = config;
        this.listenHost = listenHost;
        this.ioThreadCount = ioThreadCount;
        ProcessMetrics.register(process.getMeterRegistry(), config.node());
    }

    /** With {@code cacheOptions}, one more loop runs the front cache. */
    void startFront(
            @Nullable Path dataDirectory, int laneCount, ServerOptions options, @Nullable CacheOptions cacheOptions)
            throws IOException {
        List<NettyRuntime> loops = process.createStatelessRuntime(
                        "lane", dataDirectory, laneCount, cacheOptions == null ? 0 : 1)
                .getLoopRuntimes();
        List<NettyRuntime> lanes = List.copyOf(loops.subList(0, laneCount));
        lanes.getFirst().startSharingThreads(laneCount);
        FrontCache cache = cacheOptions == null
                ? null
                : FrontCache.open(loops.getLast(), config, options.readPolicy(), cacheOptions)
                        .join();
        FrontServer server = new FrontServer(lanes, config, options, cache);
        process.startAdminServer(getAdminAddress(), server::fetchHealthProblem);
        CompletableFuture<Void> warmedUp = startWarmUp(null, () -> true, server::setStartProblems)
                .thenRun(() -> {
                    if (warmUp.getMaxDuration().isPositive()
                            && warmUp.findProblem().isEmpty()) {
                        server.recordWarmUp();
                    }
                });
        server.start(CompletableFuture.anyOf(warmedUp, process.getFailure()));
        finishStart(lanes.getFirst(), server::close);
    }

    void startStorage(
            Path dataDirectory,
            int dataLoopCount,
            Duration rebuildDelay,
            RaftOptions raftOptions,
            SplitPolicy splitPolicy) {
        NettyRuntime runtime = createStatefulRuntime(dataDirectory, StorageLoops.computeTotalLoopCount(dataLoopCount));
        StorageNode node = runtime.callAndWait(() -> StorageNode.open(
                        runtime,
                        config,
                        raftOptions,
                        PartitionOptions.DEFAULT.withErasurePeriod(raftOptions.maxEntryAge()),
                        rebuildDelay))
                .join();
        node.setWarm(false);
        node.setCompiling(true);
        node.setSplitPolicy(splitPolicy);
        listen(runtime, node::start);
        BooleanSupplier hasCaughtUp = () -> Futures.callOnLoop(runtime.getLoop(), node::checkCaughtUp)
                .exceptionally(_ -> false)
                .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                .join();
        CompletableFuture<Void> warmedUp = startWarmUp(dataDirectory, hasCaughtUp, node::setStartProblems);
        warmedUp.thenRun(() -> node.setCompiling(false));
        warmedUp.copy()
                .completeOnTimeout(null, warmUp.getMaxDuration().toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(() -> node.setWarm(true));
        finishStart(runtime, node::findHealthProblem, () -> {
            Futures.callOnLoop(runtime.getLoop(), node::handOffLeadership).join();
            runOnLoop(runtime, node::close);
        });
    }

    void startIndex(Path dataDirectory) {
        NettyRuntime runtime = createStatefulRuntime(dataDirectory, 1);
        IndexNode node = runtime.callAndWait(() -> new IndexNode(runtime, config));
        node.setWarm(false);
        listen(runtime, node::start);
        startWarmUp(dataDirectory, node::hasCaughtUp, node::setStartProblems).thenRun(() -> node.setWarm(true));
        finishStart(runtime, node::findHealthProblem, () -> runOnLoop(runtime, node::close));
    }

    boolean hasFailed() {
        return process.getFailure().isDone();
    }

    /** Blocks until the node goes out of service, and returns the reason. */
    String waitForFailure() {
        return process.getFailure().join();
    }

    private NettyRuntime createStatefulRuntime(Path dataDirectory, int loopCount) {
        ProcessMetrics.registerDataDirectory(process.getMeterRegistry(), dataDirectory);
        return process.createRuntime(config.node().role().toString(), dataDirectory, loopCount);
    }

    private CompletableFuture<Void> startWarmUp(
            @Nullable Path dataDirectory, BooleanSupplier hasCaughtUp, Consumer<List<String>> problemSetter) {
        CompletableFuture<Void> completion = warmUp.start(dataDirectory, hasCaughtUp, this::countClientRequests);
        Runtime.getRuntime().addShutdownHook(new Thread(warmUp::cancel));
        Gauge.builder(
                        "stratagraph.warmup.incomplete",
                        () -> warmUp.findProblem().isPresent() ? 1 : 0)
                .description("1 if the warm-up of this process failed or was cut off by its time limit, and else 0")
                .register(process.getMeterRegistry());
        return completion.thenRun(() -> warmUp.findProblem().ifPresent(problem -> {
            problemSetter.accept(List.of(problem));
            CompletableFuture.delayedExecutor(WARM_UP_NOTICE_MINUTES, TimeUnit.MINUTES)
                    .execute(() -> problemSetter.accept(List.of()));
        }));
    }

    /** Includes refusals, since a cold front server under load completes few requests. */
    private long countClientRequests() {
        MeterRegistry registry = process.getMeterRegistry();
        return registry.find("stratagraph.front.requests").timers().stream()
                        .mapToLong(Timer::count)
                        .sum()
                + Stream.of(
                                "stratagraph.front.overload.refusals",
                                "stratagraph.storage.reads",
                                "stratagraph.index.searches")
                        .flatMap(name -> registry.find(name).counters().stream())
                        .mapToLong(counter -> (long) counter.count())
                        .sum();
    }

    private void listen(NettyRuntime runtime, Runnable start) {
        runtime.listen(new NodeAddress(listenHost, config.address().port()), ioThreadCount);
        runOnLoop(runtime, start);
    }

    private void finishStart(NettyRuntime runtime, Supplier<Optional<String>> findHealthProblem, Runnable stop) {
        process.startAdminServer(
                getAdminAddress(), () -> CompletableFuture.supplyAsync(findHealthProblem, runtime.getLoop()));
        finishStart(runtime, stop);
    }

    private void finishStart(NettyRuntime runtime, Runnable stop) {
        certificates.start(runtime);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!process.getFailure().isDone()) {
                LOG.info("Stopping node={}", config.name());
                stop.run();
                process.close();
            }
        }));
        LOG.info(
                "Started node={} with role={} at address={}",
                config.name(),
                config.node().role(),
                config.address());
    }

    private NodeAddress getAdminAddress() {
        return new NodeAddress(listenHost, config.node().adminAddress().port());
    }

    private static void runOnLoop(NettyRuntime runtime, Runnable task) {
        CompletableFuture.runAsync(task, runtime.getLoop()).join();
    }
}
