package io.stratagraph.cli.index;

import io.stratagraph.cli.EndpointOptions;
import io.stratagraph.cli.Json;
import io.stratagraph.cli.OutputOptions;
import io.stratagraph.front.admin.index.IndexOperations;
import io.stratagraph.front.admin.index.VerificationReport;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        description =
                "Compare every replica's live postings with storage in both directions. Exits with 1 if one differs or does not answer.")
@SuppressWarnings("NullAway.Init")
final class IndexVerifyCommand implements Callable<Integer> {
    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() {
        VerificationReport report = Json.MAPPER.convertValue(
                endpoint.createClient().callJsonWithoutTimeout(IndexOperations.VERIFY, Map.of()),
                VerificationReport.class);
        output.printResult(report, ReportFormatter.format(report));
        return report.clean() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
