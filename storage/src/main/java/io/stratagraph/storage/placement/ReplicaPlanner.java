package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Starts the moves of one kind of replica set over the nodes of one role. In order of priority: replace replicas on
 * failed and decommissioned nodes, spread each set over zones, and even out the replica counts.
 *
 * <p>Invariant: no edit leaves a set with fewer targets than its minimum. A replica with nowhere to go stays.
 *
 * <p>Invariant: a replica moves to a zone with more of its set's replicas only if the operator has decommissioned its node.
 */
final class ReplicaPlanner {
    /** Each move streams a snapshot into its target, which also serves traffic. */
    private static final int MAX_REPAIRS_PER_TARGET = 2;

    private final ClusterMap map;
    private final ClusterHealth health;
    private final List<ReplicaSet> sets;

    /** The nodes that may receive a replica. */
    private final List<String> candidates;

    private final Map<String, Integer> replicaCounts = new HashMap<>();
    private final Map<String, Integer> incomingCounts = new HashMap<>();

    ReplicaPlanner(ClusterMap map, ClusterHealth health, NodeRole role, List<ReplicaSet> sets) {
        this.map = map;
        this.health = health;
        this.sets = sets;
        this.candidates = map.getNodes(role).stream()
                .map(NodeInfo::name)
                .filter(name -> health.upNodes().contains(name) && !mustVacate(name))
                .toList();

        for (ReplicaSet set : sets) {
            set.targets.forEach(name -> replicaCounts.merge(name, 1, Integer::sum));
            // A move cannot finish while another of its targets is dead, so it must not hold up that target's repair.
            if (set.isMoving() && set.isChangeable && set.targets.stream().noneMatch(this::mustVacate)) {
                incomingCounts.merge(set.targets.getLast(), 1, Integer::sum);
            }
        }
    }

    List<String> getCandidates() {
        return candidates;
    }

    boolean mustVacate(String nodeName) {
        return health.failedNodes().contains(nodeName) || map.findDecommissionState(nodeName) != null;
    }

    /** Gives each set {@code minimumCount} targets on nodes that stay. */
    void repairSets(int minimumCount) {
        for (ReplicaSet set : sets) {
            if (!set.isChangeable) {
                continue;
            }
            for (String source : set.targets.stream().filter(this::mustVacate).toList()) {
                if (set.targets.size() > minimumCount) {
                    retireReplica(set, source);
                } else {
                    findTarget(set, source)
                            .filter(target -> getIncomingCount(target) < MAX_REPAIRS_PER_TARGET)
                            .ifPresent(target -> moveReplica(set, source, target));
                }
            }
            if (set.targets.size() < minimumCount) {
                findTarget(set, null).ifPresent(target -> addReplica(set, target));
            }
        }
    }

    void spreadOverZones() {
        for (ReplicaSet set : sets) {
            if (!isHealthy(set)) {
                continue;
            }
            String source = set.targets.stream()
                    .max(Comparator.<String>comparingInt(name -> countZonePeers(set, name, name))
                            .thenComparingInt(this::getReplicaCount))
                    .orElseThrow();
            findTarget(set, source)
                    .filter(target -> countZonePeers(set, target, source) < countZonePeers(set, source, source))
                    .filter(target -> getIncomingCount(target) == 0)
                    .ifPresent(target -> moveReplica(set, source, target));
        }
    }

    /** Moves one replica to each idle target from the fullest node that has at least two more. */
    void balanceCounts() {
        Comparator<String> byCount = Comparator.comparingInt(this::getReplicaCount);
        for (String target : candidates.stream().sorted(byCount).toList()) {
            if (getIncomingCount(target) > 0) {
                continue;
            }
            List<String> sources = candidates.stream()
                    .filter(source -> getReplicaCount(source) >= getReplicaCount(target) + 2)
                    .sorted(byCount.reversed())
                    .toList();
            for (String source : sources) {
                Optional<ReplicaSet> movable = findMovableSet(source, target);
                if (movable.isPresent()) {
                    moveReplica(movable.get(), source, target);
                    break;
                }
            }
        }
    }

    /** Gives each node without a replica an additional one of the smallest set. For index shards, it adds capacity. */
    void occupyIdleNodes() {
        for (String target : candidates) {
            if (getReplicaCount(target) == 0) {
                sets.stream()
                        .min(Comparator.<ReplicaSet>comparingInt(set -> set.targets.size())
                                .thenComparingInt(set -> countZonePeers(set, target, null)))
                        .ifPresent(set -> addReplica(set, target));
            }
        }
    }

    /** Prefers a set that {@code source} does not lead, whose move needs no leadership transfer. */
    private Optional<ReplicaSet> findMovableSet(String source, String target) {
        return sets.stream()
                .filter(set -> set.targets.contains(source) && !set.targets.contains(target) && isHealthy(set))
                .filter(set -> countZonePeers(set, target, source) <= countZonePeers(set, source, source))
                .min(Comparator.comparing(set -> set.getPreferredLeader().equals(source)));
    }

    /** Prefers a retiring node, which still has the data, then the least used zone, then the emptiest node. */
    private Optional<String> findTarget(ReplicaSet set, @Nullable String source) {
        return candidates.stream()
                .filter(name -> !set.targets.contains(name))
                .filter(name -> source == null
                        || map.findDecommissionState(source) != null
                        || set.retiring.contains(name)
                        || map.keepsZoneSpread(set.targets, source, name))
                .min(Comparator.<String, Boolean>comparing(name -> !set.retiring.contains(name))
                        .thenComparingInt(name -> countZonePeers(set, name, source))
                        .thenComparingInt(this::getReplicaCount)
                        .thenComparingInt(this::getIncomingCount));
    }

    private int countZonePeers(ReplicaSet set, String nodeName, @Nullable String excluded) {
        return map.countZonePeers(set.targets, nodeName, excluded);
    }

    private boolean isHealthy(ReplicaSet set) {
        return set.isChangeable && !set.isMoving() && candidates.containsAll(set.targets);
    }

    private void moveReplica(ReplicaSet set, String source, String target) {
        retireReplica(set, source);
        addReplica(set, target);
    }

    private void retireReplica(ReplicaSet set, String source) {
        set.retireTarget(source);
        replicaCounts.merge(source, -1, Integer::sum);
    }

    private void addReplica(ReplicaSet set, String target) {
        set.addTarget(target);
        replicaCounts.merge(target, 1, Integer::sum);
        incomingCounts.merge(target, 1, Integer::sum);
    }

    private int getReplicaCount(String nodeName) {
        return replicaCounts.getOrDefault(nodeName, 0);
    }

    private int getIncomingCount(String nodeName) {
        return incomingCounts.getOrDefault(nodeName, 0);
    }
}
