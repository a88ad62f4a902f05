package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stratagraph.client.AdminClient;
import io.stratagraph.server.local.LocalNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class MonitoringTest {
    private static final Path DEPLOY_DIRECTORY = Path.of("..", "deploy");
    private static final Pattern METRIC_NAME = Pattern.compile("\\b(stratagraph|process)_[a-z0-9_]+");

    @Test
    void nodesExportEveryMetricThatAlertsDashboardAndDocsUseAndNoValue(@TempDir Path directory) throws Exception {
        String value = "confidential-4111";
        StringBuilder metrics = new StringBuilder();
        StringBuilder logs = new StringBuilder();
        String secret;
        try (TestCluster cluster = TestCluster.start(directory);
                HttpClient http = AdminClient.createHttpBuilder().build()) {
            cluster.applySchema(ConsistencyTest.SCHEMA);
            String insert = "g.addV('account').property('email', '" + value + "')";
            cluster.runSuccessfully("query", insert);
            assertThat(cluster.runCommand("query", insert).errorOutput()).startsWith("CONSTRAINT_VIOLATION:");
            assertThat(cluster.runCommand("query", "g.V().has('" + value).errorOutput())
                    .startsWith("INVALID_REQUEST:");
            // The counter of fallbacks exists only after the first.
            cluster.runSuccessfully("query", "g.V().match(__.as('a').out().as('b'))");
            Path root = cluster.getCluster().getDirectory();
            secret = Files.readString(root.resolve("secret")).strip();
            for (LocalNode node : cluster.getCluster().getNodes()) {
                URI uri = URI.create("http://" + node.toAdminAddress() + "/metrics");
                metrics.append(http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                        .body());
                logs.append(Files.readString(root.resolve("logs").resolve(node.name() + ".log")));
            }
        }

        for (String file : List.of("prometheus/alerts.yml", "grafana/stratagraph.json", "../docs/monitoring.md")) {
            assertThat(findMetricNames(Files.readString(DEPLOY_DIRECTORY.resolve(file))))
                    .as(file)
                    .isNotEmpty()
                    .isSubsetOf(findMetricNames(metrics));
        }
        assertThat(findCommentedMetrics(metrics, "TYPE"))
                .as("Every metric needs a description")
                .isNotEmpty()
                .isSubsetOf(findCommentedMetrics(metrics, "HELP"));
        assertThat(metrics.append(logs).toString()).doesNotContain(value, secret);
    }

    @Test
    void promtoolAcceptsTheConfigurationAndPassesTheRuleTests() throws Exception {
        boolean installed =
                new ProcessBuilder("sh", "-c", "command -v promtool").start().waitFor() == 0;
        assumeTrue(installed || System.getenv("CI") != null, "promtool is not installed");

        runPromtool("check", "config", "prometheus.yml");
        runPromtool("test", "rules", "alerts.test.yml");
    }

    private static void runPromtool(String command, String kind, String file) throws Exception {
        Process process = new ProcessBuilder("promtool", command, kind, file)
                .directory(DEPLOY_DIRECTORY.resolve("prometheus").toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Returns the metrics that have a comment line of {@code keyword} with a value. */
    private static Set<String> findCommentedMetrics(CharSequence page, String keyword) {
        return Pattern.compile("# " + keyword + " (\\S+) +\\S")
                .matcher(page)
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.toSet());
    }

    private static Set<String> findMetricNames(CharSequence text) {
        return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }
}
