package io.stratagraph.protocol.audit;

import java.util.List;

/**
 * The result of a {@link ReplicaComparison}.
 *
 * @param mismatches one for each partition whose replicas differ
 * @param nodesToRefill the nodes with a damaged replica; empty if a node was skipped, or some partition has no intact replica on another node
 * @param skippedNodes the nodes with a replica that could not be reached
 */
public record ReplicaReport(
        int comparedCount, List<Mismatch> mismatches, List<String> nodesToRefill, List<String> skippedNodes) {
    /** Summarizes the vertices, edge halves and claims of one replica. {@code recordCount} is -1 if its node cannot decode them. */
    public record Digest(String node, long recordCount, long checksum) {
        static Digest ofUndecodable(String node) {
            return new Digest(node, -1, 0);
        }

        public boolean hasRecordCount() {
            return recordCount >= 0;
        }

        boolean hasSameContent(Digest other) {
            return hasRecordCount() && recordCount == other.recordCount && checksum == other.checksum;
        }
    }

    /**
     * The replicas of one partition. {@code intact} is empty if the comparison cannot tell which are.
     *
     * @param hasUnrelatedReplicas whether the largest replica lacks a vertex of more numerous equal ones, or most vertices of as many
     */
    public record Mismatch(int partition, List<Digest> intact, List<Digest> damaged, boolean hasUnrelatedReplicas) {}

    /** Returns whether some node may have the data of another graph, so that no record count shows which replica to keep. */
    public boolean hasUnrelatedReplicas() {
        return mismatches.stream().anyMatch(Mismatch::hasUnrelatedReplicas);
    }
}
