package io.stratagraph.protocol.audit;

import io.stratagraph.protocol.audit.GraphAuditMethods.LabelBalance;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Compares the counts per label and the label keys of each replica with its own vertices and edges. Each replica derives them by itself. */
final class LabelCheck {
    /** A replica whose {@code balances} are not zero. */
    record Violation(int partition, String nodeName, List<LabelBalance> balances) {
        String describe() {
            return "partition=%d on node=%s has wrong %s".formatted(partition, nodeName, balances);
        }
    }

    private LabelCheck() {}

    /** Returns the violations by partition, among the replicas that have pinned {@code snapshot} and are not on {@code skippedNodes}. */
    static CompletableFuture<List<Violation>> findViolations(AuditSnapshot snapshot, List<String> skippedNodes) {
        List<Violation> violations = new ArrayList<>();
        return snapshot.visitPartitions(partition -> Futures.collectAll(partition.replicas().stream()
                                .filter(nodeName ->
                                        snapshot.isPinned(partition.id(), nodeName) && !skippedNodes.contains(nodeName))
                                .map(nodeName -> checkReplica(snapshot, partition.id(), nodeName))
                                .toList())
                        .thenAccept(violations::addAll))
                .thenApply(_ -> violations.stream()
                        .filter(violation -> !violation.balances.isEmpty())
                        .sorted(Comparator.comparingInt(Violation::partition))
                        .toList());
    }

    private static CompletableFuture<Violation> checkReplica(AuditSnapshot snapshot, int partition, String nodeName) {
        long[] sums = new long[LabelBalance.values().length];
        return snapshot.scanReplicaOrFail(
                        partition, nodeName, List.of(new GraphAuditMethods.ScanLabelBalances()), (_, page) -> {
                            Arrays.setAll(sums, index -> sums[index] + page.fingerprints()[index]);
                            return CompletableFuture.completedFuture(null);
                        })
                .thenApply(_ -> new Violation(
                        partition,
                        nodeName,
                        Arrays.stream(LabelBalance.values())
                                .filter(balance -> sums[balance.ordinal()] != 0)
                                .toList()));
    }
}
