package io.stratagraph.protocol.cluster;

import io.stratagraph.protocol.cluster.ElectionConsentProtocol.ElectionConsent;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Inventory;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Replica;
import io.stratagraph.protocol.cluster.Outage.Cause;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Concludes from the inventories of the reachable nodes why one partition does not serve, and how it can resume.
 * Performs no I/O. The inventories are not taken at one instant, so Raft checks every {@link ElectionConsent} again.
 */
final class PartitionDiagnosis {
    private final int partition;
    private final boolean hasMap;
    private final Map<String, Inventory> inventories;

    /** The open replicas by node name. */
    private final Map<String, Replica> replicas = new TreeMap<>();

    /** Those of the longest log or, if all logs are empty, the placed nodes. */
    private final List<String> voters;

    private final List<String> unreachableNodes;

    /** The placed nodes that respond and have not yet opened their replica. A metadata replica is late only if it is stored, and its directory is being checked. */
    private final List<String> startingNodes;

    /** The replica with the longest log among those that can lead. Of equal logs, Raft prefers the first voter's. */
    private final @Nullable Replica candidate;

    /** {@code inventories} are those of the reachable nodes, by name. {@code hasMap} says whether one of them has stored a map. */
    PartitionDiagnosis(int partition, List<String> placedNodes, Map<String, Inventory> inventories, boolean hasMap) {
        this.hasMap = hasMap;
        this.partition = partition;
        this.inventories = inventories;
        inventories.forEach((name, inventory) -> inventory.replicas().stream()
                .filter(replica -> replica.partition() == partition)
                .forEach(replica -> replicas.put(name, replica)));
        this.voters = replicas.values().stream()
                .filter(replica -> !replica.voters().isEmpty())
                .max(Replica.LOG_ORDER)
                .map(Replica::voters)
                .orElse(placedNodes);
        this.unreachableNodes = Stream.concat(voters.stream(), placedNodes.stream())
                .filter(name -> !inventories.containsKey(name))
                .distinct()
                .sorted()
                .toList();
        this.startingNodes = placedNodes.stream()
                .filter(name -> inventories.containsKey(name) && !replicas.containsKey(name))
                .filter(name -> partition != ClusterMap.METADATA_PARTITION || hasStoredLog(name))
                .toList();
        this.candidate = replicas.values().stream()
                .filter(Replica::hasState)
                .max(Replica.LOG_ORDER.thenComparingInt(
                        replica -> voters.reversed().indexOf(replica.nodeName())))
                .orElse(null);
    }

    /** After a loss, these can include a node from which the cluster map has already moved the replica. */
    List<String> getVoters() {
        return voters;
    }

    /**
     * Returns null if the partition serves, or if it is new and will be created without the unreachable nodes.
     *
     * @param declaredNodes the nodes that the operator's command declares lost if they are unreachable
     * @param decommissionedNodes the nodes that the cluster map lists as lost or removed
     */
    @Nullable
    Outage findOutage(Collection<String> declaredNodes, Collection<String> decommissionedNodes) {
        List<String> awaitedNodes = unreachableNodes.stream()
                .filter(name -> !declaredNodes.contains(name) && !decommissionedNodes.contains(name))
                .toList();
        if (isServing() || (canBeCreated() && awaitedNodes.isEmpty())) {
            return null;
        }
        Cause cause;
        if (replicas.values().stream()
                .anyMatch(replica -> replica.isLeader() && (replica.hasState() || hasCompleteReplica()))) {
            cause = Cause.RESUMING;
        } else if (canBeCreated() || canResumeWithoutLoss()) {
            cause = Collections.disjoint(awaitedNodes, voters) ? Cause.RESUMING : Cause.MINORITY_UNREACHABLE;
        } else if (!hasCompleteReplica() && !decommissionedNodes.containsAll(unreachableNodes)) {
            cause = Cause.LAST_REPLICA_UNREACHABLE;
        } else if (!awaitedNodes.isEmpty() && Collections.disjoint(declaredNodes, unreachableNodes)) {
            cause = Cause.MAJORITY_UNREACHABLE;
        } else {
            cause = canResumeWithLoss() || !startingNodes.isEmpty() ? Cause.MAJORITY_LOST : Cause.UNRECOVERABLE;
        }
        List<String> emptyNodes = voters.stream()
                .filter(name -> inventories.containsKey(name) && !isComplete(name) && !canBeCreated())
                .sorted()
                .toList();
        return new Outage(List.of(partition), cause, unreachableNodes, emptyNodes);
    }

    /** Returns, by receiver, the consent of those {@code lostNodes} that are unreachable voters. Only one replica receives it, because a second candidate makes a unanimous election fail. */
    Map<String, ElectionConsent> createConsent(Collection<String> lostNodes) {
        List<String> omittedVoters = unreachableNodes.stream()
                .filter(lostNodes::contains)
                .filter(voters::contains)
                .toList();
        if (candidate == null || omittedVoters.isEmpty()) {
            return Map.of();
        }
        return Map.of(
                candidate.nodeName(),
                new ElectionConsent(partition, candidate.term(), getVoterIncarnations(), omittedVoters, 0));
    }

    /** Returns, by receiver, the consent that starts {@code epoch}; none while a node may still open a longer log. */
    Map<String, ElectionConsent> createDataLossConsent(long epoch) {
        // A receiver without a state discards its log, and is the candidate of the next poll.
        Replica receiver = candidate != null
                ? candidate
                : listOpenVoters().min(Replica.LOG_ORDER).orElse(null);
        if (receiver == null || !startingNodes.isEmpty()) {
            return Map.of();
        }
        Map<String, Long> incarnations = getVoterIncarnations();
        incarnations.put(receiver.nodeName(), receiver.incarnation());
        return Map.of(
                receiver.nodeName(), new ElectionConsent(partition, receiver.term(), incarnations, List.of(), epoch));
    }

    private Map<String, Long> getVoterIncarnations() {
        Map<String, Long> incarnations = new TreeMap<>();
        listOpenVoters().forEach(voter -> incarnations.put(voter.nodeName(), voter.incarnation()));
        return incarnations;
    }

    /** A leader takes up to a second to notice that its followers have restarted with empty disks. */
    private boolean isServing() {
        return replicas.values().stream().anyMatch(Replica::isServing)
                && voters.stream()
                                .filter(name -> inventories.containsKey(name) && !isIntact(name))
                                .count()
                        < getMajoritySize();
    }

    /** Only a replica of a new group has voters and an empty log. The metadata partition is created by all of them. */
    private boolean canBeCreated() {
        int requiredCount = partition == ClusterMap.METADATA_PARTITION ? voters.size() : getMajoritySize();
        return replicas.values().stream().allMatch(replica -> replica.lastIndex() == 0)
                && replicas.values().stream()
                        .anyMatch(replica -> !replica.voters().isEmpty())
                && countRemainingVoters() >= requiredCount;
    }

    private boolean canResumeWithoutLoss() {
        Replica best = candidate;
        boolean hasWinner = !startingNodes.isEmpty()
                || (best != null && listOpenVoters().allMatch(voter -> Replica.LOG_ORDER.compare(best, voter) >= 0));
        return hasWinner
                && countRemainingVoters() >= getMajoritySize()
                && voters.stream().filter(name -> !isIntact(name)).count() < getMajoritySize();
    }

    /** A data partition may resume empty, but without a cluster map no node could be told what it holds. */
    private boolean canResumeWithLoss() {
        boolean mayResumeEmpty = partition != ClusterMap.METADATA_PARTITION || hasMap;
        return candidate == null
                ? mayResumeEmpty && listOpenVoters().findAny().isPresent()
                : mayResumeEmpty || candidate.lastIndex() > 0;
    }

    private boolean hasCompleteReplica() {
        return inventories.keySet().stream().anyMatch(this::isComplete);
    }

    private boolean isIntact(String nodeName) {
        Replica replica = replicas.get(nodeName);
        return replica == null ? isStartingWithLog(nodeName) : replica.isIntact();
    }

    private boolean isComplete(String nodeName) {
        Replica replica = replicas.get(nodeName);
        return replica == null ? isStartingWithLog(nodeName) : replica.isComplete();
    }

    private boolean isStartingWithLog(String nodeName) {
        return startingNodes.contains(nodeName) && hasStoredLog(nodeName);
    }

    private boolean hasStoredLog(String nodeName) {
        return Objects.requireNonNull(inventories.get(nodeName))
                .storedPartitions()
                .contains(partition);
    }

    private Stream<Replica> listOpenVoters() {
        return replicas.values().stream().filter(replica -> voters.contains(replica.nodeName()));
    }

    private long countRemainingVoters() {
        return voters.stream()
                .filter(name -> replicas.containsKey(name) || startingNodes.contains(name))
                .count();
    }

    private int getMajoritySize() {
        return voters.size() / 2 + 1;
    }
}
