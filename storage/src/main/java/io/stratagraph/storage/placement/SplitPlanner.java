package io.stratagraph.storage.placement;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.Slots;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.storage.placement.SplitRules.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses which partition to split, into how many, and the nodes of the targets. Performs no I/O. */
public final class SplitPlanner {
    /** Bounds the calls per page of a copy. */
    private static final int MAX_TARGET_COUNT = 64;

    private final ClusterMap map;
    private final List<String> nodeNames;

    /** {@code nodeNames} are the storage nodes that may get replicas. */
    public SplitPlanner(ClusterMap map, List<String> nodeNames) {
        this.map = map;
        this.nodeNames = nodeNames;
    }

    /** Returns the widest serving partition if it has more slots than one node should lead. */
    public Optional<Integer> findWidePartition() {
        return map.slots().listServingPartitions().stream()
                .filter(this::isWide)
                .max(Comparator.comparingInt(this::getSlotCount));
    }

    /**
     * Divides a wide partition so that, once all of its width are divided alike, the busiest node leads the fewest slots. Of equal counts,
     * it takes the one that is closest to {@code partitionsPerNode}, and it stays below twice that.
     */
    public List<SlotRange> divideForNodes(int partition, int partitionsPerNode) {
        int equalCount = Math.round((float) Slots.SLOT_COUNT / getSlotCount(partition));
        int nodeCount = nodeNames.size();
        int preferredCount = nodeCount * partitionsPerNode;
        int maxCount =
                Math.min(Math.clamp(2L * preferredCount / equalCount, 2, MAX_TARGET_COUNT), getSlotCount(partition));
        Comparator<Integer> byBusiestShare = Comparator.comparingDouble(
                count -> (double) Math.ceilDiv(equalCount * count, nodeCount) / (equalCount * count));
        return map.slots()
                .getRange(partition)
                .divideEvenly(IntStream.rangeClosed(2, maxCount)
                        .boxed()
                        .min(byBusiestShare.thenComparingInt(count -> Math.abs(equalCount * count - preferredCount)))
                        .orElseThrow());
    }

    /**
     * Gives each of {@code ranges} the nodes with the fewest leaderships and replicas, in as many zones as possible.
     *
     * @param splitsWidePartitions whether the wide partitions are about to be replaced too, and so do not count
     */
    public List<Target> placeTargets(int source, List<SlotRange> ranges, boolean splitsWidePartitions) {
        List<List<String>> placed = map.listServingPartitions().stream()
                .filter(placement -> placement.id() != source && !(splitsWidePartitions && isWide(placement.id())))
                .map(PartitionPlacement::listTargets)
                .collect(Collectors.toCollection(ArrayList::new));
        List<Target> targets = new ArrayList<>();
        for (SlotRange slots : ranges) {
            placed.add(chooseReplicas(placed));
            targets.add(new Target(slots, placed.getLast()));
        }
        return targets;
    }

    private List<String> chooseReplicas(List<List<String>> placed) {
        Map<String, Integer> leaderCounts = new HashMap<>();
        Map<String, Integer> replicaCounts = new HashMap<>();
        for (List<String> replicas : placed) {
            leaderCounts.merge(replicas.getFirst(), 1, Integer::sum);
            replicas.forEach(name -> replicaCounts.merge(name, 1, Integer::sum));
        }
        Comparator<String> byReplicaCount = Comparator.comparingInt(name -> replicaCounts.getOrDefault(name, 0));
        Comparator<String> byLeaderCount = Comparator.comparingInt(name -> leaderCounts.getOrDefault(name, 0));
        List<String> candidates = new ArrayList<>(nodeNames);
        String leader = Collections.min(
                candidates,
                Comparator.<String, Boolean>comparing(map.slowNodes()::contains)
                        .thenComparing(byLeaderCount)
                        .thenComparing(byReplicaCount));
        List<String> replicas = new ArrayList<>(List.of(leader));
        // A node that has yet to get a leadership also gets a replica with it.
        Comparator<String> byFinalCount = Comparator.comparingInt(
                name -> replicaCounts.getOrDefault(name, 0) - leaderCounts.getOrDefault(name, 0));
        Collections.rotate(candidates, -candidates.indexOf(leader));
        while (replicas.size() < map.replicaCount()) {
            candidates.remove(replicas.getLast());
            replicas.add(Collections.min(
                    candidates,
                    Comparator.<String>comparingInt(name -> map.countZonePeers(replicas, name, null))
                            .thenComparing(byFinalCount)));
        }
        return replicas;
    }

    private boolean isWide(int partition) {
        return getSlotCount(partition) > Math.ceilDiv(Slots.SLOT_COUNT, nodeNames.size());
    }

    private int getSlotCount(int partition) {
        return map.slots().getRange(partition).getSlotCount();
    }
}
