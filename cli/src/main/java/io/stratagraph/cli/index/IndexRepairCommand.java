package io.stratagraph.cli.index;

import io.stratagraph.cli.EndpointOptions;
import io.stratagraph.cli.Json;
import io.stratagraph.cli.OutputOptions;
import io.stratagraph.front.admin.index.IndexOperations;
import io.stratagraph.front.admin.index.RepairReport;
import java.util.Map;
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
        RepairReport report = Json.MAPPER.convertValue(
                endpoint.createClient().callJsonWithoutTimeout(IndexOperations.REPAIR, Map.of()), RepairReport.class);
        output.printResult(report, ReportFormatter.format(report));
        return report.verification().clean() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
