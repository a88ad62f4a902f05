package io.stratagraph.cli;

import io.stratagraph.protocol.audit.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes a {@link ReplicaReport} and its remedy for the operator. */
final class ReplicaReportFormat {
    private ReplicaReportFormat() {}

    /** {@code report} is null if the front server runs release 0.2.0. */
    static List<String> formatLines(@Nullable ReplicaReport report) {
        if (report == null) {
            return List.of(
                    "The replicas were not compared, because the front server runs an earlier release. Name an upgraded one with --endpoint.");
        }
        List<String> lines = new ArrayList<>();
        lines.add("Compared %d replicas.".formatted(report.comparedCount()));
        if (!report.skippedNodes().isEmpty()) {
            lines.add("Replicas on nodes=%s could not be read. Run the command again when those nodes are ready."
                    .formatted(report.skippedNodes()));
        }
        for (ReplicaReport.Mismatch mismatch : report.mismatches()) {
            lines.add(
                    mismatch.intact().isEmpty()
                            ? "It is unknown which replica of partition %d is intact: %s."
                                    .formatted(mismatch.partition(), formatDigests(mismatch.damaged()))
                            : "Partition %d is damaged on %s, and intact on %s."
                                    .formatted(
                                            mismatch.partition(),
                                            formatDigests(mismatch.damaged()),
                                            formatDigests(mismatch.intact())));
        }
        if (report.hasUnrelatedReplicas()) {
            lines.add(
                    "The largest replica lacks vertices that the others have, so its node may have the data directory of another cluster. If so, move that directory aside, restart the node with an empty one, and verify again. Or restore a backup into a new cluster.");
        } else if (!report.mismatches().isEmpty() && report.skippedNodes().isEmpty()) {
            lines.add(formatRemedy(report.nodesToRefill()));
            lines.add("Then run `index repair`, since an index may have been built from a damaged replica.");
        } else if (report.skippedNodes().size() == 1) {
            findRemedyForFailedRefill(report).ifPresent(lines::add);
        }
        return lines;
    }

    /** A node exits if it receives a replica that lacks intent records, so it never becomes ready while a damaged node leads. */
    private static Optional<String> findRemedyForFailedRefill(ReplicaReport report) {
        SortedSet<String> nodes = new TreeSet<>(report.skippedNodes());
        report.mismatches().forEach(mismatch -> mismatch.damaged().forEach(digest -> nodes.add(digest.node())));
        boolean keepsIntactReplicas = report.mismatches().stream()
                .allMatch(mismatch -> mismatch.intact().stream().anyMatch(digest -> !nodes.contains(digest.node())));
        return nodes.size() > 1 && keepsIntactReplicas
                ? Optional.of(
                        "If node=%s exits although it started with an empty data directory, it receives a damaged replica. In that case, check that every partition has a replica outside nodes=%s. %s"
                                .formatted(report.skippedNodes().getFirst(), nodes, formatRemedy(List.copyOf(nodes))))
                : Optional.empty();
    }

    private static String formatDigests(List<ReplicaReport.Digest> digests) {
        return digests.stream()
                .map(digest -> "%s (%s records)"
                        .formatted(digest.node(), digest.hasRecordCount() ? digest.recordCount() : "undecodable"))
                .collect(Collectors.joining(", "));
    }

    /** Nodes that are refilled in turn can copy each other's damage. */
    private static String formatRemedy(List<String> nodesToRefill) {
        return switch (nodesToRefill.size()) {
            case 0 ->
                "Empty no data directory: a damaged node may have the only intact replica of a partition. Take a backup before you restart a storage node, because a damaged one may not start again. Run `graph repair --accept-data-loss`, which keeps the replica of each partition with the most records, or restore a backup into a new cluster.";
            case 1 ->
                "Restart node=%s with an empty data directory, and verify again when it is ready."
                        .formatted(nodesToRefill.getFirst());
            default ->
                ("Stop all writes. Then stop all of nodes=%s, start them with empty data directories, run `cluster recover"
                                + " --accept-data-loss`, and verify again when they are ready.")
                        .formatted(nodesToRefill);
        };
    }
}
