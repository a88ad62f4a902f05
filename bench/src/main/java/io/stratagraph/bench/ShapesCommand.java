package io.stratagraph.bench;

import io.stratagraph.bench.shapes.QueryShape;
import io.stratagraph.bench.shapes.ShapeBenchmark;
import io.stratagraph.bench.shapes.ShapeGraph;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.runtime.NodeAddress;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the query shapes and prints a Markdown table. */
@Command(
        name = "shapes",
        showDefaultValues = true,
        description = "Time query shapes outside the workload, on an empty cluster without authentication.")
@SuppressWarnings("NullAway.Init")
final class ShapesCommand implements Runnable {
    @Option(names = "--endpoint", paramLabel = "HOST:PORT", description = "A front server.")
    private NodeAddress endpoint = new NodeAddress("127.0.0.1", 8182);

    @Option(names = "--sample-ms", paramLabel = "MILLIS", description = "The time to sample each figure for.")
    private long sampleMillis = 500;

    @Option(names = "--only", paramLabel = "TEXT", description = "Run the shapes whose name contains this.")
    private String nameFilter = "";

    @Mixin
    private OutputOptions output;

    @Override
    public void run() {
        List<QueryShape> shapes = QueryShape.readAll().stream()
                .filter(shape -> shape.name().contains(nameFilter))
                .toList();
        try (ShapeBenchmark benchmark = new ShapeBenchmark(endpoint, sampleMillis)) {
            if (!benchmark.isGraphEmpty()) {
                throw new CommandException(
                        "The graph at " + endpoint + " is not empty; this benchmark drops every vertex");
            }
            new SchemaClient(new AdminClient(endpoint))
                    .apply(
                            SchemaFile.parse(ShapeGraph.SCHEMA, "shapes"),
                            ApplyOptions.KEEP_EXISTING,
                            output::printProgress);
            output.printProgress("Timing %d shapes".formatted(shapes.size()));
            List<ShapeBenchmark.Row> rows = benchmark.measureShapes(shapes);
            output.printResult(Map.of("shapes", rows), formatTable(rows));
        }
    }

    private static String formatTable(List<ShapeBenchmark.Row> rows) {
        StringBuilder table = new StringBuilder(
                "| Shape | Round trips | Bytecode ms | Script ms | HTTP ms | String ids ms |\n| --- | --- | --- | --- | --- | --- |\n");
        for (ShapeBenchmark.Row row : rows) {
            table.append("| %s | %d | %.2f | %.2f | %.2f | %.2f |\n"
                    .formatted(
                            row.shape(),
                            row.roundTrips(),
                            row.bytecodeMillis(),
                            row.scriptMillis(),
                            row.httpScriptMillis(),
                            row.stringIdMillis()));
        }
        return table.toString();
    }
}
