package io.stratagraph.bench.cache;

import io.stratagraph.bench.cache.CacheRatioReport.CacheCase;
import io.stratagraph.bench.cache.CacheRatioReport.Run;
import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.cluster.ClusterCopy;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.load.DatasetLoader;
import io.stratagraph.bench.report.ClusterMonitor;
import io.stratagraph.bench.report.Latencies;
import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.StartKeys;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.client.AdminClient;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.HeapBudget;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Runs the workload on copies of one loaded cluster that differ only in the heap of their storage nodes. The copies are
 * needed because each run's writes make the next run heavier.
 */
public final class CacheRatioBenchmark {
    private static final int FRONT_COUNT = 2;
    private static final int STORAGE_COUNT = 3;
    private static final int INDEX_COUNT = 2;

    /** Gives a storage node a read cache that holds all of its replicas. */
    private static final long CLUSTER_BYTES_PER_EDGE = 680;

    /** A node leads 50 / 3 bytes per edge. The read cache, which is three quarters of this memory, holds a third of them. */
    private static final long EDGES_PER_SMALL_CACHE_MEBIBYTE = 142_000;

    private static final int BASE_RATE = 10_000;
    private static final int RATE_WARM_UP_SECONDS = 5;
    private static final int MAX_SETTLING_SECONDS = 120;
    private static final String MISS_METRIC = "stratagraph_graph_cache_misses_total";

    /**
     * What one invocation loads and measures.
     *
     * @param warmUpSeconds the traffic that follows the load and each start of a copy
     * @param rates the offered rates of every case, or empty for the defaults of each
     * @param keptDirectory where the loaded cluster is kept between invocations, or null to delete it
     */
    public record Settings(
            long edgeCount,
            int basePort,
            int warmUpSeconds,
            int durationSeconds,
            StartKeys startKeys,
            Set<CacheCase> cases,
            List<Integer> rates,
            @Nullable Path keptDirectory) {}

    private final Path baseDirectory;
    private final Path copyDirectory;
    private final Settings settings;
    private final PrintWriter progress;
    private final List<Run> runs = new ArrayList<>();

    /** {@code directory} must be empty. */
    public CacheRatioBenchmark(Path directory, Settings settings, PrintWriter progress) {
        this.baseDirectory = directory.resolve("base");
        this.copyDirectory = directory.resolve("copy");
        this.settings = settings;
        this.progress = progress;
    }

    /** The caller must call {@link #deleteClusters} afterwards. */
    public CacheRatioReport measureRatios() throws IOException, InterruptedException {
        Path loadedDirectory = Objects.requireNonNullElse(settings.keptDirectory(), baseDirectory);
        if (!LocalCluster.exists(loadedDirectory)) {
            loadGraph();
            // Only a complete load gets the kept name.
            Files.move(baseDirectory, loadedDirectory);
        }
        if (settings.cases().contains(CacheCase.ALL_CACHED)) {
            measureRates(startCopy(loadedDirectory, List.of()), CacheCase.ALL_CACHED, BASE_RATE, 45_000, 70_000);
        }
        if (!Set.of(CacheCase.ALL_CACHED).containsAll(settings.cases())) {
            measureSmallHeap(loadedDirectory);
        }
        return CacheRatioReport.create(runs);
    }

    private void measureSmallHeap(Path loadedDirectory) throws IOException, InterruptedException {
        LocalCluster cluster = startCopy(loadedDirectory, createSmallHeapOptions());
        if (settings.cases().contains(CacheCase.THIRD_CACHED)) {
            measureRates(cluster, CacheCase.THIRD_CACHED, BASE_RATE, 25_000, 70_000);
        }
        if (settings.cases().contains(CacheCase.NO_PAGE_CACHE)) {
            try (PageCacheEvictor _ = new PageCacheEvictor(cluster.getNodes(NodeRole.STORAGE).stream()
                    .map(node -> Path.of(node.dataDirectory(), "stores", "state"))
                    .toList())) {
                measureRates(cluster, CacheCase.NO_PAGE_CACHE, BASE_RATE, 40_000);
            }
        }
    }

    private List<String> createSmallHeapOptions() {
        long heapMebibytes =
                HeapBudget.computeStorageHeapBytes((settings.edgeCount() << 20) / EDGES_PER_SMALL_CACHE_MEBIBYTE) >> 20;
        return List.of("-Xmx" + heapMebibytes + "m", "-Xmn" + heapMebibytes * 3 / 16 + "m");
    }

    /** Kills the nodes and deletes their data, except for the kept directory. Thread-safe. */
    public synchronized void deleteClusters() throws IOException, InterruptedException {
        deleteCluster(copyDirectory);
        deleteCluster(baseDirectory);
    }

    private static void deleteCluster(Path directory) throws IOException, InterruptedException {
        if (LocalCluster.exists(directory)) {
            LocalCluster.open(directory).close();
        }
        if (Files.exists(directory)) {
            PathUtils.deleteDirectory(directory);
        }
    }

    private void loadGraph() throws IOException, InterruptedException {
        ClusterLayout layout = new ClusterLayout(
                FRONT_COUNT,
                ClusterShape.of(STORAGE_COUNT, INDEX_COUNT, STORAGE_COUNT),
                settings.basePort(),
                CLUSTER_BYTES_PER_EDGE * settings.edgeCount(),
                List.of());
        LocalCluster cluster = LocalCluster.create(baseDirectory, layout).start();
        AdminClient client = new AdminClient(cluster.getEndpoints().getFirst());
        try (StockSender gremlin = new StockSender(new Servers(cluster.getEndpoints()), 1)) {
            new DatasetLoader(gremlin, new DatasetSpec(settings.edgeCount(), 1, IdFormat.INTEGER), 0, progress)
                    .loadInBulk(client, DatasetLoader.DEFAULT_BATCH_ROW_COUNT);
        }
        warmUpCluster(cluster);
        // Less memory means smaller levels. Compacting into them once keeps that work out of the measured intervals.
        cluster.stop();
        startCluster(cluster, createSmallHeapOptions());
        createMonitor(cluster).waitUntilCompacted(Duration.ofSeconds(MAX_SETTLING_SECONDS));
        cluster.stop();
    }

    private LocalCluster startCopy(Path loadedDirectory, List<String> storageJavaOptions)
            throws IOException, InterruptedException {
        deleteCluster(copyDirectory);
        ClusterCopy.copyCluster(loadedDirectory, copyDirectory);
        LocalCluster cluster = LocalCluster.open(copyDirectory);
        startCluster(cluster, storageJavaOptions);
        warmUpCluster(cluster);
        // A large cache takes longer to fill, and that work must not count against the case with all data cached.
        createMonitor(cluster).waitUntilCachesAreFilled(Duration.ofSeconds(MAX_SETTLING_SECONDS));
        return cluster;
    }

    private static void startCluster(LocalCluster cluster, List<String> storageJavaOptions)
            throws IOException, InterruptedException {
        cluster.setJavaOptions(node -> node.hasRole(NodeRole.STORAGE) ? storageJavaOptions : List.of())
                .start();
    }

    private void warmUpCluster(LocalCluster cluster) throws InterruptedException {
        try (Benchmark benchmark = openBenchmark(cluster, createMonitor(cluster), settings.warmUpSeconds(), 1)) {
            benchmark.run(BASE_RATE);
        }
    }

    private void measureRates(LocalCluster cluster, CacheCase cacheCase, Integer... defaultRates)
            throws InterruptedException {
        ClusterMonitor monitor = createMonitor(cluster);
        try (Benchmark benchmark = openBenchmark(cluster, monitor, RATE_WARM_UP_SECONDS, settings.durationSeconds())) {
            for (int rate : settings.rates().isEmpty() ? List.of(defaultRates) : settings.rates()) {
                CompletableFuture<Double> startMissCount = new CompletableFuture<>();
                RunReport report = RunReport.create(
                        benchmark.run(rate, () -> startMissCount.completeAsync(() -> monitor.sumMetric(MISS_METRIC))),
                        false,
                        Category::getLatencyLimitMillis);
                double missCount = monitor.sumMetric(MISS_METRIC) - startMissCount.join();
                Latencies.Summary traversals =
                        Objects.requireNonNull(report.categories().get("traversal"));
                runs.add(new Run(
                        cacheCase,
                        rate,
                        report.operationsPerSecond(),
                        report.operationsPerSecondPerCore(),
                        Objects.requireNonNull(report.resources().tiers().get("storage"))
                                .cores(),
                        missCount / Math.max(1, report.operationsPerSecond() * report.durationSeconds()),
                        traversals.p50Ms(),
                        traversals.p99Ms(),
                        report.wrongAnswerCount()));
                progress.println(runs.getLast().formatLine());
            }
        }
    }

    private static ClusterMonitor createMonitor(LocalCluster cluster) {
        return new ClusterMonitor(new AdminClient(cluster.getEndpoints().getFirst()));
    }

    private Benchmark openBenchmark(
            LocalCluster cluster, ClusterMonitor monitor, int warmUpSeconds, int durationSeconds) {
        return new Benchmark(
                RunSettings.createWithoutRetries(
                        new Servers(cluster.getEndpoints()), warmUpSeconds, durationSeconds, settings.startKeys()),
                monitor,
                _ -> {});
    }
}
