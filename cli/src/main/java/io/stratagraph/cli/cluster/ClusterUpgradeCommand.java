package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.protocol.admin.AdminProtocol;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Groups the commands of a rolling upgrade. */
@Command(
        name = "upgrade",
        description = "Complete a rolling upgrade.",
        subcommands = ClusterUpgradeCommand.FinalizeCommand.class)
final class ClusterUpgradeCommand {
    @Command(
            name = "finalize",
            description = {
                "Switch to the formats of the release that every node now runs.",
                "Afterwards the previous release refuses to start."
            })
    @SuppressWarnings("NullAway.Init")
    static final class FinalizeCommand implements Callable<Integer> {
        @Mixin
        private FrontSelection front;

        @Mixin
        private OutputOptions output;

        @Override
        public Integer call() throws IOException {
            AdminProtocol.UpgradeResult result = front.createClient().call(AdminProtocol.FINALIZE_UPGRADE);
            output.printResult(result, "Feature version %d is active".formatted(result.featureVersion()));
            return 0;
        }
    }
}
