package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.RecoveryClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Resume the partitions of which a majority of replicas came back with empty or old disks, or whose sole replica has rebooted.",
            "Without --accept-data-loss, only name them. For dead nodes, use `node decommission`."
        })
@SuppressWarnings("NullAway.Init")
final class ClusterRecoverCommand implements Callable<Integer> {
    private record Result(List<Integer> recoveredPartitions) {}

    @Option(
            names = "--accept-data-loss",
            description = "Continue with the remaining replicas, and lose the acknowledged writes that they lack.")
    private boolean acceptsDataLoss;

    @Mixin
    private FrontSelection front;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Integer> partitions = new RecoveryClient(
                        front.createClient().withLazyBinding(), List.of(), output::printProgress)
                .resumePartitions(acceptsDataLoss);
        output.printResult(
                new Result(partitions),
                partitions.isEmpty()
                        ? "No partition has lost its majority"
                        : "Recovered %d partitions".formatted(partitions.size()));
        return 0;
    }
}
