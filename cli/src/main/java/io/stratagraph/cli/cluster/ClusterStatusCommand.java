package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.index.ReplicaStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Show nodes, leaders, replicas, index lag and what needs attention.")
@SuppressWarnings("NullAway.Init")
final class ClusterStatusCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-12s %-8s %-22s %-9s %7s %8s %9s %8s %8s%n";

    @Mixin
    private FrontSelection front;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        StatusReport status = front.createClient().call(AdminProtocol.GET_STATUS);
        output.printResult(status, formatStatus(status));
        return 0;
    }

    /** The JSON form keeps the states of release 0.2.0, which programs may enumerate. */
    private static String describeState(StatusReport.Node node) {
        return node.state().equals("starting") && node.indexLag() > ReplicaStatus.MAX_SERVING_LAG
                ? "lagging"
                : node.state();
    }

    static String formatStatus(StatusReport status) {
        StringBuilder text = new StringBuilder(String.format(
                ROW_FORMAT,
                "NODE",
                "ROLE",
                "ADDRESS",
                "STATE",
                "LEADERS",
                "REPLICAS",
                "INDEX LAG",
                "VERSIONS",
                "CAN STOP"));
        for (StatusReport.Node node : status.nodes()) {
            text.append(String.format(
                    ROW_FORMAT,
                    node.name(),
                    node.role(),
                    node.address(),
                    describeState(node),
                    node.leaderCount(),
                    node.replicaCount(),
                    node.indexLag(),
                    Objects.toString(node.featureVersions(), "?"),
                    node.canStop() ? "yes" : "no"));
        }
        text.append("%n%d partitions, %d index shards, metadata leader %s, feature version %d%n"
                .formatted(
                        status.partitions().size(),
                        status.shards().size(),
                        status.metadataLeader(),
                        status.featureVersion()));
        List<String> problems = status.attention();
        text.append(problems.isEmpty() ? "Nothing needs attention.\n" : "Needs attention:\n");
        problems.forEach(problem -> text.append("- ").append(problem).append('\n'));
        return text.toString();
    }
}
