package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cucumber.core.options.CommandlineOptionsParser;
import io.cucumber.core.options.RuntimeOptions;
import io.cucumber.plugin.ConcurrentEventListener;
import io.cucumber.plugin.event.Status;
import io.cucumber.plugin.event.TestCaseFinished;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.util.ser.Serializers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs TinkerPop's Gherkin suite through the stock Java driver on a running cluster. */
@Tag("cluster")
@Tag("large")
class GherkinTest {
    private static final String EXCLUDED_TAGS =
            "not @GraphComputerOnly and not @AllowNullPropertyValues and not @StepRead and not @StepWrite";
    /** Every failing scenario is a list item of this page, under its reason. */
    private static final Path CONFORMANCE_PAGE = Path.of("../docs/conformance.md");

    private static final Pattern LISTED_SCENARIO = Pattern.compile("^- `(\\w+)`$", Pattern.MULTILINE);

    @Test
    void passesEveryScenarioThatIsNotListed(@TempDir Path directory) throws Exception {
        checkScenarios(Serializers.GRAPHBINARY_V1, directory);
    }

    static void checkScenarios(Serializers serializer, Path directory) throws Exception {
        List<TestCaseFinished> results = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start(directory)) {
            NodeAddress endpoint = cluster.getEndpoint(0);
            Cluster driver = Cluster.build(endpoint.host())
                    .port(endpoint.port())
                    .serializer(serializer)
                    .create();
            try {
                ClusterWorld.install(driver.connect());
                // Without a registry that no driver configures by default, GraphSON cannot read a graph.
                runScenarios(
                        serializer == Serializers.GRAPHSON_V3
                                ? EXCLUDED_TAGS + " and not @StepSubgraph"
                                : EXCLUDED_TAGS,
                        results);
            } finally {
                driver.close();
            }
        }
        Map<String, String> failures = new TreeMap<>();
        results.stream()
                .filter(result -> !result.getResult().getStatus().isOk())
                .forEach(result -> failures.put(
                        result.getTestCase().getName(),
                        String.valueOf(result.getResult().getError())));
        long passedCount = results.stream()
                .filter(result -> result.getResult().getStatus() == Status.PASSED)
                .count();
        System.out.printf(
                "Gherkin: %d of %d scenarios passed, %d failed%n", passedCount, results.size(), failures.size());

        List<String> listed = LISTED_SCENARIO
                .matcher(Files.readString(CONFORMANCE_PAGE))
                .results()
                .map(match -> match.group(1))
                .toList();
        failures.keySet().removeAll(listed);
        failures.forEach((name, error) -> System.out.println("FAILED " + name + ": " + error.replace('\n', ' ')));
        assertThat(failures.keySet()).isEmpty();
        assertThat(results).hasSizeGreaterThan(1_980);
        assertThat((double) passedCount / results.size()).isGreaterThanOrEqualTo(0.98);
    }

    private static void runScenarios(String tags, List<TestCaseFinished> results) {
        RuntimeOptions options = new CommandlineOptionsParser(System.out)
                .parse(
                        "--glue",
                        "org.apache.tinkerpop.gremlin.features",
                        "--object-factory",
                        ClusterWorld.Factory.class.getName(),
                        "--tags",
                        tags,
                        "classpath:/org/apache/tinkerpop/gremlin/test/features")
                // Each change of the first step, which names the graph, reloads the cluster.
                .setPickleOrder(pickles -> pickles.stream()
                        .sorted(Comparator.comparing(
                                pickle -> pickle.getSteps().getFirst().getText()))
                        .toList())
                .build();
        ConcurrentEventListener collector =
                publisher -> publisher.registerHandlerFor(TestCaseFinished.class, results::add);
        io.cucumber.core.runtime.Runtime.builder()
                .withRuntimeOptions(options)
                .withAdditionalPlugins(collector)
                .build()
                .run();
    }
}
