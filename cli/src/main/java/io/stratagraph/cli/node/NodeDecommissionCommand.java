package io.stratagraph.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.cli.AdminClient;
import io.stratagraph.cli.CommandException;
import io.stratagraph.cli.EndpointOptions;
import io.stratagraph.cli.Json;
import io.stratagraph.cli.OutputOptions;
import io.stratagraph.cli.Retries;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.protocol.cluster.Decommission.State;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Polls the cluster until a node is removed. The cluster continues if this command is interrupted. */
@Command(
        name = "decommission",
        description = {
            "Move a node's replicas away, or declare a dead node lost; return when they are rebuilt.",
            "The node then exits, and its name is never accepted again."
        })
@SuppressWarnings("NullAway.Init")
final class NodeDecommissionCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Long enough for the metadata partition to elect a leader without the node. */
    private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(20);

    private record Result(String node, String state, boolean declaredLost) {}

    @Parameters(paramLabel = "NAME", description = "The node, as `cluster status` names it.")
    private String name;

    @Mixin
    private EndpointOptions endpoint;

    @Option(
            names = "--directory",
            paramLabel = "D",
            description =
                    "Ask a front server of this local cluster instead of --endpoint, and update its cluster.json.")
    private @Nullable Path directory;

    @Mixin
    private OutputOptions output;

    private String lastProgressLine = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminClient client = endpoint.createClient();
        if (directory != null) {
            client = client.withEndpoint(LocalCluster.open(directory).findRunningFront(name));
        }
        boolean isLost = false;
        while (true) {
            JsonNode progress = pollProgress(client);
            State state = State.valueOf(progress.path("state").asText());
            if (state == State.REMOVED) {
                break;
            }
            if (state == State.LOST && !isLost) {
                isLost = true;
                output.printProgress(
                        "%s is down and is declared lost. Acknowledged writes are lost only where a majority of a partition's replicas were lost or have old disks."
                                .formatted(name));
            }
            if (progress.hasNonNull("blocking_reason")) {
                throw new CommandException(
                        "The replicas of node=%s cannot be rebuilt yet. %s The rebuild then starts by itself."
                                .formatted(
                                        name, progress.path("blocking_reason").asText()));
            }
            printChangedProgress("%d replicas of %s remain to be replaced"
                    .formatted(progress.path("remaining_replica_count").asInt(), name));
            Thread.sleep(POLL_INTERVAL);
        }
        if (directory != null) {
            LocalCluster.open(directory).retireNode(name);
        }
        output.printResult(new Result(name, "removed", isLost), "Decommissioned " + name);
        return 0;
    }

    private JsonNode pollProgress(AdminClient client) throws IOException {
        return Json.MAPPER.readTree(Retries.<byte[]>callWithRetries(
                UNAVAILABLE_TIMEOUT,
                failure -> printChangedProgress("Retrying: " + failure.getDetail()),
                () -> client.call("decommission", name.getBytes(StandardCharsets.UTF_8))));
    }

    private void printChangedProgress(String line) {
        if (!line.equals(lastProgressLine)) {
            lastProgressLine = line;
            output.printProgress(line);
        }
    }
}
