package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphCommandTest {
    private static final String REPORT = """
            {"edge_half_count": 3, "claim_count": 0, "difference_counts": {"UNMATCHED_EDGE_HALF": 1, "SECOND_HOLDER": 0},
             "examples": [{"kind": "UNMATCHED_EDGE_HALF", "description": "edge=e1"}]}
            """;

    @ParameterizedTest
    @CsvSource({"verify, 1, Found 1", "repair, 0, Repaired 1"})
    void reportsDifference(String subcommand, int expectedExitStatus, String expectedSummary) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        Map.of("graph/" + subcommand, REPORT, "cluster/id", "0123456789abcdef", "status", "{\"nodes\": []}")
                .forEach((operation, response) -> server.createContext("/admin/" + operation, exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(response.getBytes(StandardCharsets.UTF_8));
                    }
                }));
        server.start();
        try {
            StringWriter output = new StringWriter();

            int exitStatus = Main.createCommandLine()
                    .setOut(new PrintWriter(output, true))
                    .execute(
                            "graph",
                            subcommand,
                            "--endpoint=127.0.0.1:" + server.getAddress().getPort());

            assertThat(exitStatus).isEqualTo(expectedExitStatus);
            assertThat(output.toString())
                    .contains(expectedSummary, "UNMATCHED_EDGE_HALF: 1\n  edge=e1")
                    .doesNotContain("SECOND_HOLDER");
        } finally {
            server.stop(0);
        }
    }
}
