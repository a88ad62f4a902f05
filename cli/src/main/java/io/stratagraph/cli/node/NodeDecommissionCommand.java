package io.stratagraph.cli.node;

import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.RecoveryClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.cluster.Decommission.State;
import io.stratagraph.protocol.cluster.MetadataProtocol.DecommissionProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    /** {@code node} holds all names, separated by commas. */
    private record Result(String node, String state, boolean declaredLost, List<Integer> recoveredPartitions) {}

    @Parameters(
            paramLabel = "NAME",
            arity = "1..*",
            description = "The node, as `cluster status` names it. Name dead nodes together.")
    private List<String> names;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Required if a partition loses its majority: continue with its running replicas, and lose the acknowledged writes that they lack.")
    private boolean acceptsDataLoss;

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

    private final List<Integer> recoveredPartitions = new ArrayList<>();
    private String lastProgressLine = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminClient client = endpoint.createClient();
        if (directory != null) {
            client = client.withEndpoint(LocalCluster.open(directory).findRunningFront(names.getFirst()));
        }
        client = client.withLazyBinding();
        RecoveryClient recovery = new RecoveryClient(client, names, output::printProgress);
        boolean isLost = false;
        for (String name : names) {
            if (pollProgress(client, recovery, name, acceptsDataLoss).state() == State.LOST) {
                isLost = true;
                output.printProgress(
                        "%s is down and is declared lost. Acknowledged writes are lost only where a majority of a partition's replicas were lost or have old disks."
                                .formatted(name));
                retireLocalNode(name);
            }
        }
        for (String name : names) {
            waitUntilRemoved(client, recovery, name);
            retireLocalNode(name);
        }
        String nodes = String.join(",", names);
        output.printResult(new Result(nodes, "removed", isLost, recoveredPartitions), "Decommissioned " + nodes);
        return 0;
    }

    private void retireLocalNode(String name) throws IOException, InterruptedException {
        if (directory != null) {
            LocalCluster.open(directory).retireNode(name);
        }
    }

    /** The operator's consent does not cover a majority that fails during the rebuild, which may take hours. */
    private void waitUntilRemoved(AdminClient client, RecoveryClient recovery, String name)
            throws IOException, InterruptedException {
        while (true) {
            DecommissionProgress progress = pollProgress(client, recovery, name, false);
            if (progress.state() == State.REMOVED) {
                return;
            }
            if (progress.blockingReason() != null) {
                throw new CommandException(
                        "The replicas of node=%s cannot be rebuilt yet. %s The rebuild then starts by itself."
                                .formatted(name, progress.blockingReason()));
            }
            printChangedProgress(
                    "%d replicas of %s remain to be replaced".formatted(progress.remainingReplicaCount(), name));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Each attempt resumes the node's partitions first, since the cluster declares it lost only while they serve. */
    private DecommissionProgress pollProgress(
            AdminClient client, RecoveryClient recovery, String name, boolean mayLoseData)
            throws IOException, InterruptedException {
        recoveredPartitions.addAll(recovery.resumePartitions(mayLoseData));
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return client.call(AdminProtocol.DECOMMISSION_NODE, name);
            } catch (StratagraphException e) {
                if (!e.getCode().isTransient() || System.nanoTime() - startNanos > UNAVAILABLE_TIMEOUT.toNanos()) {
                    throw e;
                }
                printChangedProgress("Retrying: " + e.getDetail());
            }
            Thread.sleep(POLL_INTERVAL);
            recoveredPartitions.addAll(recovery.resumePartitions(mayLoseData));
        }
    }

    private void printChangedProgress(String line) {
        if (!line.equals(lastProgressLine)) {
            lastProgressLine = line;
            output.printProgress(line);
        }
    }
}
