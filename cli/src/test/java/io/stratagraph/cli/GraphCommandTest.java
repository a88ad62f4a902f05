package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.stratagraph.model.FeatureVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphCommandTest {
    private static final String REPORT = """
            {"edge_half_count": 3, "claim_count": 0, "difference_counts": {"UNMATCHED_EDGE_HALF": 1, "SECOND_HOLDER": 0},
             "examples": [{"kind": "UNMATCHED_EDGE_HALF", "description": "edge=e1"}]}
            """;

    private static final String CLEAN_REPORT = """
            {"edge_half_count": 2, "claim_count": 0, "difference_counts": {}, "examples": [], "replicas": %s}
            """;
    private static final String REPLICAS = """
            {"compared_count": 2, "mismatches": [], "nodes_to_refill": [], "skipped_nodes": [%s]}
            """;

    private final StringWriter output = new StringWriter();
    private int featureVersion = FeatureVersion.OLDEST_SERVED.getNumber();

    @ParameterizedTest
    @CsvSource({"verify, 1, Found 1", "repair, 0, Repaired 1"})
    void reportsDifference(String subcommand, int expectedExitStatus, String expectedSummary) throws IOException {
        assertThat(runCommand(REPORT, subcommand)).isEqualTo(expectedExitStatus);
        assertThat(output.toString())
                .contains(expectedSummary, "UNMATCHED_EDGE_HALF: 1\n  edge=e1")
                .doesNotContain("SECOND_HOLDER");
    }

    @Test
    void verifyFailsForAWrongLabelCount() throws IOException {
        String report = CLEAN_REPORT.formatted(REPLICAS.formatted("") + ", \"wrong_label_counts\": [\"partition=0\"]");

        assertThat(runCommand(report, "verify")).isOne();
        assertThat(output.toString()).contains("Found 1", "WRONG_LABEL_COUNT: 1\n  partition=0");
    }

    @Test
    void verifyFailsIfTheFrontServerComparesNoReplicas() throws IOException {
        assertThat(runCommand(CLEAN_REPORT.formatted("null"), "verify")).isOne();
        assertThat(output.toString()).contains("--endpoint").doesNotContain("No differences.");
    }

    @Test
    void verifyFailsForASkippedNodeUnlessTheUserAcceptsIt() throws IOException {
        String report = CLEAN_REPORT.formatted(REPLICAS.formatted("\"storage3\""));

        assertThat(runCommand(report, "verify")).isOne();
        assertThat(runCommand(report, "verify", "--require-all-replicas")).isOne();
        assertThat(runCommand(report, "verify", "--no-require-all-replicas")).isZero();
        assertThat(output.toString()).contains("storage3", "may be damaged").doesNotContain("No differences.");
    }

    @Test
    void verifySucceedsIfAllRequiredReplicasAgree() throws IOException {
        String report = CLEAN_REPORT.formatted(REPLICAS.formatted(""));

        assertThat(runCommand(report, "verify")).isZero();
        assertThat(output.toString()).contains("No differences.");
    }

    @Test
    void verifyRefusesAClusterOfAnUnsupportedFeatureVersion() throws IOException {
        featureVersion = FeatureVersion.VALUE_EQUALITY.getNumber();

        assertThat(runCommand(CLEAN_REPORT.formatted(REPLICAS.formatted("")), "verify"))
                .isOne();
        assertThat(output.toString()).contains("featureVersion=2", "upgrade the cluster");
    }

    /** Runs the command against a server that responds with {@code report}, and returns the exit status. */
    private int runCommand(String report, String subcommand, String... options) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        String status = "{\"feature_version\": %d, \"nodes\": []}".formatted(featureVersion);
        Map.of("graph/" + subcommand, report, "cluster/id", "0123456789abcdef", "status", status)
                .forEach((operation, response) -> server.createContext("/admin/" + operation, exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(response.getBytes(StandardCharsets.UTF_8));
                    }
                }));
        server.start();
        try {
            List<String> arguments = new ArrayList<>(List.of(
                    "graph",
                    subcommand,
                    "--endpoint=127.0.0.1:" + server.getAddress().getPort()));
            arguments.addAll(List.of(options));
            return Main.createCommandLine()
                    .setOut(new PrintWriter(output, true))
                    .setErr(new PrintWriter(output, true))
                    .execute(arguments.toArray(String[]::new));
        } finally {
            server.stop(0);
        }
    }
}
