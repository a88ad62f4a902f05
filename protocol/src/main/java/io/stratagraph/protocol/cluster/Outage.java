package io.stratagraph.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * Partitions that have no serving leader for the same reason.
 *
 * @param unreachableNodes the nodes of their replicas that do not respond
 * @param emptyNodes the running nodes whose replicas are empty or incomplete
 */
public record Outage(List<Integer> partitions, Cause cause, List<String> unreachableNodes, List<String> emptyNodes) {
    /** Why the partitions do not serve, which determines what the operator can do. */
    public enum Cause {
        /** An election or a catch-up is in progress. */
        RESUMING,
        /**
         * The metadata leader has no placement: the cluster is new, or empty disks have just created the group again. If it is
         * among the unreachable nodes, it has not returned its map.
         */
        MAP_MISSING,
        /** A majority is intact, but has restarted and waits for the unreachable nodes. */
        MINORITY_UNREACHABLE,
        /** Without the unreachable nodes, the majority would be lost. */
        MAJORITY_UNREACHABLE,
        /** The majority is lost or empty, so the operator must accept data loss. */
        MAJORITY_LOST,
        /** Only an unreachable node can have a complete replica. */
        LAST_REPLICA_UNREACHABLE,
        /** No replica is left from which the partition could resume. */
        UNRECOVERABLE
    }

    /** Returns whether the outage ends only by an operator's decision, even if every node is started. */
    public boolean needsDecision() {
        return cause == Cause.MAJORITY_LOST || cause == Cause.UNRECOVERABLE;
    }

    /** Returns a sentence that names the partitions and the nodes. */
    public String describeProblem() {
        List<String> facts = new ArrayList<>();
        if (!unreachableNodes.isEmpty()) {
            facts.add("unreachable nodes=" + unreachableNodes);
        }
        if (!emptyNodes.isEmpty()) {
            facts.add("empty or incomplete replicas on nodes=" + emptyNodes);
        }
        String problem = switch (cause) {
            case MAJORITY_LOST ->
                concernsOldDisks()
                        ? "Acknowledged writes may be missing because of old disks in"
                        : "A majority of the replicas is lost in";
            case MAP_MISSING ->
                unreachableNodes.isEmpty() ? "There is no cluster map in" : "The leader did not respond in";
            default -> "There is no leader in";
        };
        return "%s %s%s."
                .formatted(problem, describePartitions(), facts.isEmpty() ? "" : ": " + String.join(", ", facts));
    }

    /** Returns {@link #describeProblem} and what the operator can do. */
    public String describeWithAdvice() {
        String names = String.join(" ", unreachableNodes);
        String advice = switch (cause) {
            case RESUMING -> "An election is in progress; no action is needed.";
            case MAP_MISSING ->
                "Start all storage and index nodes"
                        + (unreachableNodes.isEmpty() ? "." : ", and check the links to them.");
            case MINORITY_UNREACHABLE ->
                "Start the unreachable nodes, or run `node decommission %s` if they are gone for good."
                        .formatted(names);
            case MAJORITY_UNREACHABLE ->
                "Start the unreachable nodes. If they are gone for good, `node decommission %s --accept-data-loss` continues without them, which can lose acknowledged writes."
                        .formatted(names);
            case MAJORITY_LOST ->
                describeLosslessRemedy()
                        + " Otherwise `cluster recover --accept-data-loss` continues with what is left, which can lose acknowledged writes.";
            case LAST_REPLICA_UNREACHABLE ->
                "One of the unreachable nodes holds the last replica: start it. If its data is gone, restore a backup into a new cluster, or start it with an empty data directory and run `cluster recover`.";
            case UNRECOVERABLE ->
                "Restart the nodes with their own data directories, or restore a backup into a new cluster.";
        };
        return describeProblem() + " " + advice;
    }

    /** Returns how a lost majority comes back without a loss. One replica that has resumed from an old disk would overwrite newer ones. */
    public String describeLosslessRemedy() {
        return concernsOldDisks()
                ? "If newer data directories exist, stop all nodes of these partitions, and start each with its newer directory or an empty one."
                : "Restart the nodes with their own data directories if those still exist.";
    }

    private boolean concernsOldDisks() {
        return unreachableNodes.isEmpty() && emptyNodes.isEmpty();
    }

    Outage withPartitions(List<Integer> newPartitions) {
        return new Outage(newPartitions, cause, unreachableNodes, emptyNodes);
    }

    private String describePartitions() {
        List<String> parts = new ArrayList<>();
        if (partitions.contains(ClusterMap.METADATA_PARTITION)) {
            parts.add("the metadata partition");
        }
        List<Integer> dataPartitions = partitions.stream()
                .filter(id -> id != ClusterMap.METADATA_PARTITION)
                .toList();
        if (!dataPartitions.isEmpty()) {
            parts.add("partitions=" + dataPartitions);
        }
        return String.join(" and ", parts);
    }
}
