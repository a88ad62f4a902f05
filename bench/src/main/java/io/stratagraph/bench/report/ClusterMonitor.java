package io.stratagraph.bench.report;

import io.stratagraph.client.AdminClient;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.StatusReport;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Reads the {@code /metrics} page of every node of a Stratagraph cluster. */
public final class ClusterMonitor implements ResourceMonitor {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final HttpClient http = AdminClient.createHttpBuilder().build();
    private final List<StatusReport.Node> nodes;

    /** Takes the list of nodes from the cluster's status, and opens the connections before a run needs them. */
    public ClusterMonitor(AdminClient client) {
        this.nodes = client.call(AdminProtocol.GET_STATUS).nodes();
        readCounters();
    }

    @Override
    public Map<String, ProcessCounters> readCounters() {
        Map<String, ProcessCounters> counters = new ConcurrentHashMap<>();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (StatusReport.Node node : nodes) {
            reads.add(fetchPage(node)
                    .thenAccept(page -> counters.put(node.name(), parseCounters(node.role(), page)))
                    .exceptionally(_ -> null));
        }
        reads.forEach(CompletableFuture::join);
        return counters;
    }

    @Override
    public List<String> getProcessNames() {
        return nodes.stream().map(StatusReport.Node::name).toList();
    }

    /** Returns the sum of the metric {@code name} over all nodes and labels. Throws if a node does not respond. */
    public double sumMetric(String name) {
        return nodes.stream()
                .mapToDouble(node -> sumByName(fetchPage(node).join()).getOrDefault(name, 0.0))
                .sum();
    }

    /** Waits until no node has a compaction pending, or for {@code timeout}. */
    public void waitUntilCompacted(Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (sumMetric("stratagraph_store_pending_compaction_bytes") > 0
                && System.nanoTime() - startNanos < timeout.toNanos()) {
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    /** Waits until the read caches of the storage nodes stop changing their size, or for {@code timeout}. */
    public void waitUntilCachesAreFilled(Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        double previousBytes = 0;
        while (System.nanoTime() - startNanos < timeout.toNanos()) {
            double cacheBytes = sumMetric("stratagraph_graph_cache_bytes");
            if (cacheBytes == previousBytes) {
                return;
            }
            previousBytes = cacheBytes;
            Thread.sleep(Duration.ofSeconds(2));
        }
    }

    private CompletableFuture<String> fetchPage(StatusReport.Node node) {
        URI uri = URI.create("http://" + node.adminAddress() + "/metrics");
        return http.sendAsync(
                        HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(HttpResponse::body);
    }

    private static Map<String, Double> sumByName(String page) {
        Map<String, Double> totals = new HashMap<>();
        page.lines()
                .filter(line -> line.startsWith("process_") || line.startsWith("stratagraph_"))
                .forEach(line -> totals.merge(
                        line.split("[{ ]", 2)[0],
                        Double.parseDouble(
                                line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity")),
                        Double::sum));
        return totals;
    }

    private static ProcessCounters parseCounters(String tier, String page) {
        long sampleNanos = System.nanoTime();
        Map<String, Double> totals = sumByName(page);
        Double cpuSeconds = totals.get("process_cpu_seconds_total");
        if (cpuSeconds == null) {
            throw new IllegalStateException("The metrics page has no process_cpu_seconds_total");
        }
        return new ProcessCounters(
                tier,
                sampleNanos,
                cpuSeconds,
                totals.getOrDefault("stratagraph_front_key_reads_total", 0.0),
                Arrays.stream(ServerEvent.values())
                        .collect(Collectors.toMap(
                                RunReport::getName, event -> totals.getOrDefault(event.getMetricName(), 0.0))),
                totals.getOrDefault("process_resident_memory_bytes", 0.0),
                totals.getOrDefault("stratagraph_data_directory_bytes", 0.0),
                totals.getOrDefault("stratagraph_raft_elections_won_total", 0.0).longValue());
    }
}
