package io.stratagraph.cli.index;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.VerificationClient;
import io.stratagraph.protocol.admin.VerificationReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description =
                "Compare every replica's live postings with storage in both directions. Exits with 1 if one differs or does not respond.")
@SuppressWarnings("NullAway.Init")
final class IndexVerifyCommand implements Callable<Integer> {
    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description =
                    "Record the exact shards in this file until the run ends, and skip those of an interrupted run.")
    private @Nullable Path checkpointFile;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        VerificationReport report = new VerificationClient(endpoint.discoverServers(output), output::printProgress)
                .verifyIndex(checkpointFile);
        output.printResult(report, ReportFormatter.format(report));
        return report.clean() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
