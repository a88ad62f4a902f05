package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.report.ClusterMonitor;
import io.stratagraph.bench.shapes.QueryShape;
import io.stratagraph.bench.stress.StressGraph;
import io.stratagraph.bench.stress.StressReport;
import io.stratagraph.bench.stress.StressRun;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.runtime.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "stress",
        showDefaultValues = true,
        description = "Send seeded large and expensive requests to a test cluster without users or TLS."
                + " Exits with 1 if a node stops or hangs, or a request gets no response.")
@SuppressWarnings("NullAway.Init")
final class StressCommand implements Callable<Integer> {
    @Option(
            names = "--endpoints",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The front servers.")
    private List<NodeAddress> endpoints;

    @Option(names = "--seed", paramLabel = "S", description = "Selects the requests.")
    private long seed = 1;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The time in which requests start.")
    private int durationSeconds = 1_800;

    @Option(names = "--clients", paramLabel = "N", description = "Concurrent clients.")
    private int clientCount = 16;

    @Option(names = "--items", paramLabel = "N", description = "The size of the graph and of the longest lists.")
    private int itemCount = 100_000;

    @Option(names = "--max-timeout-ms", paramLabel = "MILLIS", description = "The longest timeout of a request.")
    private int maxTimeoutMillis = 30_000;

    @Option(names = "--only", paramLabel = "REGEX", description = "Send the requests whose name contains a match.")
    private Pattern nameFilter = Pattern.compile("");

    @Option(names = "--log-requests", description = "Print the outcome of each request.")
    private boolean logsRequests;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        requireWithin(command, "--duration", durationSeconds, 1, 1_000_000);
        requireWithin(command, "--clients", clientCount, 1, 1_000);
        requireWithin(command, "--items", itemCount, 1, 100_000);
        requireWithin(command, "--max-timeout-ms", maxTimeoutMillis, 100, 3_600_000);
        List<QueryShape> templates = StressRun.readTemplates().stream()
                .filter(template -> nameFilter.matcher(template.name()).find())
                .toList();
        if (templates.isEmpty()) {
            throw new ParameterException(command.commandLine(), "--only=%s matches no request".formatted(nameFilter));
        }
        AdminClient admin = new AdminClient(endpoints.getFirst());
        StressGraph graph = new StressGraph(itemCount);
        loadGraph(admin, graph);
        output.printProgress("Sending requests with seed=%d for seconds=%d".formatted(seed, durationSeconds));
        StressRun.Settings settings = new StressRun.Settings(
                endpoints,
                graph,
                templates,
                seed,
                clientCount,
                Duration.ofSeconds(durationSeconds),
                Duration.ofMillis(maxTimeoutMillis));
        StressReport report = new StressRun(settings, logsRequests ? output::printProgress : _ -> {})
                .runClients(new ClusterMonitor(admin));
        output.printResult(report, report.formatText());
        return report.listViolations().isEmpty() ? 0 : 1;
    }

    private void loadGraph(AdminClient admin, StressGraph graph) throws InterruptedException {
        new SchemaClient(admin)
                .apply(
                        SchemaFile.parse(StressGraph.SCHEMA, "stress"),
                        ApplyOptions.KEEP_EXISTING,
                        output::printProgress);
        Cluster driver = Cluster.build(endpoints.getFirst().host())
                .port(endpoints.getFirst().port())
                .create();
        try {
            graph.load(driver.connect());
        } finally {
            driver.closeAsync();
        }
    }
}
