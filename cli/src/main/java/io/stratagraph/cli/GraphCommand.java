package io.stratagraph.cli;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.VerificationClient;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.audit.AuditReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that audit claims and edge halves. */
@Command(
        name = "graph",
        description = "Check that replicas, unique claims and edge halves agree, and repair the claims and halves.")
final class GraphCommand {
    @Command(
            name = "verify",
            description =
                    "Compare the replicas of every partition, both halves of every edge, every unique value and edge id with its claim, and the counts per label with the elements. Exits with 1 on a difference, or if it could not compare every replica.")
    int verifyGraph(
            @Mixin EndpointOptions endpoint,
            @Mixin OutputOptions output,
            @Option(
                            names = "--require-all-replicas",
                            negatable = true,
                            defaultValue = "true",
                            fallbackValue = "true",
                            description =
                                    "Exit with 1 if a replica could not be read, as when its node is down. On by default.")
                    boolean requiresAllReplicas)
            throws IOException, InterruptedException {
        AuditReport report =
                new VerificationClient(endpoint.discoverServers(output), output::printProgress).verifyGraph();
        output.printResult(report, formatReport(report, "Found %d differences; `graph repair` removes them."));
        boolean isIncomplete = report.replicas() == null || (requiresAllReplicas && !report.coversAllReplicas());
        return report.hasDifferences() || isIncomplete ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    @Command(
            name = "repair",
            description =
                    "Remove the differences that `graph verify` finds. An edge without a vertex is removed, and the second holder of a unique value loses it. Exits with 1, and changes nothing, if replicas differ.")
    int repairGraph(
            @Mixin EndpointOptions endpoint,
            @Mixin OutputOptions output,
            @Option(
                            names = "--accept-data-loss",
                            description =
                                    "First replace the replicas that differ with copies of the one with the most records. What only they have is lost. Run `index repair` afterwards.")
                    boolean acceptsDataLoss) {
        AuditReport report = endpoint.createClient()
                .callWithoutTimeout(
                        acceptsDataLoss ? AdminProtocol.REFILL_AND_REPAIR_GRAPH : AdminProtocol.REPAIR_GRAPH,
                        new AdminProtocol.AuditRequest());
        output.printResult(report, formatReport(report, "Repaired %d differences; the front server's log names each."));
        return report.hasDamagedReplicas() ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private static String formatReport(AuditReport report, String summaryFormat) {
        List<String> lines = new ArrayList<>(ReplicaReportFormat.formatLines(report.replicas()));
        if (report.hasDamagedReplicas()) {
            lines.add("Edge halves and claims are neither checked nor repaired while replicas differ.");
            return String.join("\n", lines);
        }
        lines.add("Checked %d edge halves and %d claims.".formatted(report.edgeHalfCount(), report.claimCount()));
        if (report.countDifferences() > 0) {
            lines.add(summaryFormat.formatted(report.countDifferences()));
        } else {
            lines.add(
                    report.coversAllReplicas()
                            ? "No differences."
                            : "No differences in what was read, but a replica that was not compared may be damaged.");
        }
        report.differenceCounts().forEach((kind, count) -> {
            if (count > 0) {
                lines.add(kind + ": " + count);
                report.examples().stream()
                        .filter(example -> example.kind() == kind)
                        .forEach(example -> lines.add("  " + example.description()));
            }
        });
        if (!report.wrongLabelCounts().isEmpty()) {
            lines.add("WRONG_LABEL_COUNT: " + report.wrongLabelCounts().size());
            report.wrongLabelCounts().forEach(description -> lines.add("  " + description));
        }
        return String.join("\n", lines);
    }
}
