package io.stratagraph.cli.index;

import io.stratagraph.protocol.admin.RepairReport;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.admin.VerificationReport.Difference;
import io.stratagraph.protocol.admin.VerificationReport.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The text output of the {@code index} commands. */
final class ReportFormatter {
    private ReportFormatter() {}

    static String format(RepairReport report) {
        List<String> lines = new ArrayList<>();
        lines.add("Replayed %d intent records.".formatted(report.replayedRecordCount()));
        report.rebuilt().forEach(replica -> lines.add("Rebuilt " + formatName(replica) + "."));
        lines.add(format(report.verification()));
        return String.join("\n", lines);
    }

    static String format(VerificationReport report) {
        List<String> lines = new ArrayList<>();
        for (Replica replica : report.replicas()) {
            lines.add(formatName(replica) + ": " + replica.state().name().toLowerCase(Locale.ROOT)
                    + (replica.lagRecordCount() > 0 ? ", " + replica.lagRecordCount() + " intent records behind" : "")
                    + (replica.error() == null ? "" : " (" + replica.error() + ")"));
            replica.differences().forEach(difference -> lines.add(formatDifference(difference)));
        }
        if (!report.rebuilding().isEmpty()) {
            lines.add("Rebuilding, and not compared:");
            report.rebuilding().forEach(replica -> lines.add("  " + formatName(replica)));
        }
        lines.add(
                report.clean()
                        ? "Clean: %d replicas match the %d postings of storage."
                                .formatted(report.replicas().size(), report.postingCount())
                        : "Not clean: start the replicas that do not respond, and run `index repair` for those that"
                                + " differ.");
        return String.join("\n", lines);
    }

    private static String formatName(Replica replica) {
        return "shard %d on %s".formatted(replica.shard(), replica.node());
    }

    private static String formatDifference(Difference difference) {
        return "  %s: %d postings for %d in storage; %s%d missing (vertices %s), %d extra (vertices %s)"
                .formatted(
                        difference.index(),
                        difference.replicaPostingCount(),
                        difference.storagePostingCount(),
                        difference.exhaustive() ? "" : "at least ",
                        difference.missingCount(),
                        difference.missingVertices(),
                        difference.extraCount(),
                        difference.extraVertices());
    }
}
