package io.stratagraph.cli.index;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.RepairReport;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "repair",
        description = "Replay intent records to lagging replicas, and rebuild those that still differ from storage.")
@SuppressWarnings("NullAway.Init")
final class IndexRepairCommand implements Callable<Integer> {
    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() {
        RepairReport report = endpoint.createClient().callWithoutTimeout(AdminProtocol.REPAIR_INDEX);
        output.printResult(report, ReportFormatter.format(report));
        return report.verification().clean() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
