package io.stratagraph.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.cli.OutputOptions;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Show nodes, leaders, replicas, index lag and what needs attention.")
@SuppressWarnings("NullAway.Init")
final class ClusterStatusCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-12s %-8s %-22s %-9s %7s %8s %9s%n";

    @Mixin
    private FrontSelection front;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        JsonNode status = front.createClient().callJson("status", Map.of());
        output.printResult(status, formatStatus(status));
        return 0;
    }

    private static String formatStatus(JsonNode status) {
        StringBuilder text = new StringBuilder(
                String.format(ROW_FORMAT, "NODE", "ROLE", "ADDRESS", "STATE", "LEADERS", "REPLICAS", "INDEX LAG"));
        for (JsonNode node : status.path("nodes")) {
            text.append(String.format(
                    ROW_FORMAT,
                    Stream.of("name", "role", "address", "state", "leader_count", "replica_count", "index_lag")
                            .map(field -> node.path(field).asText("-"))
                            .toArray()));
        }
        text.append("%n%d partitions, %d index shards, metadata leader %s%n"
                .formatted(
                        status.path("partitions").size(),
                        status.path("shards").size(),
                        status.path("metadata_leader").asText()));
        JsonNode problems = status.path("attention");
        text.append(problems.isEmpty() ? "Nothing needs attention.\n" : "Needs attention:\n");
        problems.forEach(problem -> text.append("- ").append(problem.asText()).append('\n'));
        return text.toString();
    }
}
