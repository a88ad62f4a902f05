package io.stratagraph.bench;

import io.stratagraph.bench.cluster.TemporaryCluster;
import io.stratagraph.bench.features.FeatureBenchmark;
import io.stratagraph.bench.features.FeatureGraph;
import io.stratagraph.bench.shapes.QueryShape;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times each Gremlin feature at several input sizes on a temporary cluster, and prints a Markdown table. */
@Command(
        name = "features",
        showDefaultValues = true,
        description =
                "Time streaming, transactions, searches and upserts on small and large inputs, on a temporary cluster.")
@SuppressWarnings("NullAway.Init")
final class FeaturesCommand implements Callable<Integer> {
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    /** {@code millis} has one median per size, which is null if the server refused the request. */
    private record Row(String feature, List<@Nullable Double> millis) {}

    @Option(names = "--sizes", split = ",", paramLabel = "N", description = "The input sizes.")
    private List<Integer> sizes = List.of(10, 1_000, 10_000);

    @Option(names = "--sample-ms", paramLabel = "MILLIS", description = "The time to sample each figure for.")
    private long sampleMillis = 500;

    @Option(names = "--only", paramLabel = "REGEX", description = "Run the features whose name contains a match.")
    private Pattern nameFilter = Pattern.compile("");

    @Option(names = "--base-port", paramLabel = "PORT", description = "Use the first free ports from here.")
    private int basePort = 18_182;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<FeatureGraph> graphs = sizes.stream().map(FeatureGraph::new).toList();
        try (TemporaryCluster cluster = TemporaryCluster.startSmall(basePort)) {
            NodeAddress endpoint = cluster.getEndpoints().getFirst();
            String schema = graphs.stream()
                    .map(FeatureGraph::describeIndexes)
                    .collect(
                            Collectors.joining("", "indexes:\n  - {label: spare, property: number, type: long}\n", ""));
            new SchemaClient(new AdminClient(endpoint))
                    .apply(SchemaFile.parse(schema, "features"), ApplyOptions.KEEP_EXISTING, output::printProgress);
            Cluster driver = Cluster.build(endpoint.host())
                    .port(endpoint.port())
                    .maxContentLength(MAX_RESPONSE_BYTES)
                    .create();
            try {
                graphs.forEach(graph -> graph.load(driver.connect()));
                FeatureBenchmark benchmark = new FeatureBenchmark(driver, sampleMillis);
                List<Row> rows = FeatureBenchmark.readFeatures().stream()
                        .filter(feature -> nameFilter.matcher(feature.name()).find())
                        .map(feature -> measureFeature(benchmark, feature, graphs))
                        .toList();
                output.printResult(Map.of("sizes", sizes, "features", rows), formatTable(rows));
            } finally {
                driver.close();
            }
        }
        return 0;
    }

    private Row measureFeature(FeatureBenchmark benchmark, QueryShape feature, List<FeatureGraph> graphs) {
        output.printProgress("Timing " + feature.name());
        List<@Nullable Double> millis = new ArrayList<>();
        for (FeatureGraph graph : graphs) {
            try {
                millis.add(benchmark.measureMedianMillis(feature, graph));
            } catch (CompletionException e) {
                output.printProgress("Failed at size=%d: %s".formatted(graph.size(), e.getMessage()));
                millis.add(null);
            }
        }
        return new Row(feature.name(), millis);
    }

    private String formatTable(List<Row> rows) {
        StringBuilder table = new StringBuilder("| Feature |");
        sizes.forEach(size -> table.append(" n = %,d, ms |".formatted(size)));
        table.append("\n|").append(" --- |".repeat(sizes.size() + 1));
        for (Row row : rows) {
            table.append("\n| ").append(row.feature()).append(" |");
            row.millis().forEach(millis -> table.append(millis == null ? " failed |" : " %,.1f |".formatted(millis)));
        }
        return table.toString();
    }
}
