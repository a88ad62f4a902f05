package io.stratagraph.storage.placement;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable.State;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses which partition to split, into how many, and the nodes of the targets. Performs no I/O. */
public final class SplitPlanner {
    /** Bounds the calls per page of a copy. */
    private static final int MAX_TARGET_COUNT = 64;

    /** One whole copy, less the rounding of slot ranges. */
    private static final double MAX_INCOMING_SHARE = 0.99;

    private final ClusterMap map;
    private final List<String> nodeNames;

    /** {@code nodeNames} are the storage nodes that may get replicas. */
    public SplitPlanner(ClusterMap map, List<String> nodeNames) {
        this.map = map;
        this.nodeNames = nodeNames;
    }

    /** Returns the serving partitions that have more slots than one node should lead, the widest first. Some may be splitting. */
    public List<Integer> listWidePartitions() {
        return map.slots().listServingPartitions().stream()
                .filter(this::isWide)
                .sorted(Comparator.comparingInt(this::getSlotCount).reversed())
                .toList();
    }

    /**
     * Divides a wide partition so that, once all of its width are divided alike, the busiest node leads the fewest slots. Of equal counts,
     * it takes the one that is closest to {@code partitionsPerNode}, and it stays below twice that.
     *
     * <p>Leaderships are balanced by their count, so the width of the partitions that are already divided takes precedence.
     */
    public List<SlotRange> divideForNodes(int partition, int partitionsPerNode) {
        int equalCount = Math.round((float) Slots.SLOT_COUNT / getSlotCount(partition));
        int nodeCount = nodeNames.size();
        int preferredCount = nodeCount * partitionsPerNode;
        int maxCount =
                Math.min(Math.clamp(2L * preferredCount / equalCount, 2, MAX_TARGET_COUNT), getSlotCount(partition));
        int matchingCount = listPlannedPartitions()
                .filter(placement -> !isWide(placement.id()))
                .map(placement -> Math.round((float) getSlotCount(partition) / getSlotCount(placement.id())))
                .min(Comparator.naturalOrder())
                .orElse(0);
        Comparator<Integer> byBusiestShare = Comparator.comparingDouble(
                count -> (double) Math.ceilDiv(equalCount * count, nodeCount) / (equalCount * count));
        return map.slots()
                .getRange(partition)
                .divideEvenly(IntStream.rangeClosed(2, maxCount)
                        .boxed()
                        .min(Comparator.<Integer, Boolean>comparing(count -> count != matchingCount)
                                .thenComparing(byBusiestShare)
                                .thenComparingInt(count -> Math.abs(equalCount * count - preferredCount)))
                        .orElseThrow());
    }

    /**
     * Returns whether no node of {@code source} has a replica of a partition that is being split. A cluster of three nodes thus runs one split
     * at a time; see journal/measurements/growth.md.
     */
    public boolean hasIdleSourceNodes(int source) {
        return map.slots().listPartitions(State.INCOMING).stream()
                .allMatch(target -> Collections.disjoint(
                        map.listReplicas(SplitRules.getSource(map, target)), map.listReplicas(source)));
    }

    /** Returns whether each node of {@code targets} receives less than one whole copy, summed over the splits that run. */
    public boolean hasIdleReceivers(List<Target> targets) {
        return targets.stream()
                .flatMap(target -> target.replicas().stream())
                .distinct()
                .allMatch(name -> SplitRules.computeIncomingShares(map, name).values().stream()
                                .mapToDouble(Double::doubleValue)
                                .sum()
                        < MAX_INCOMING_SHARE);
    }

    /**
     * Gives each of {@code ranges} the nodes with the fewest leaderships and replicas, in as many zones as possible.
     *
     * @param splitsWidePartitions whether the wide partitions are about to be replaced too, and so do not count
     */
    public List<Target> placeTargets(int source, List<SlotRange> ranges, boolean splitsWidePartitions) {
        List<List<String>> placed = listPlannedPartitions()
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

    /** Returns the partitions that serve once the running splits have finished. */
    private Stream<PartitionPlacement> listPlannedPartitions() {
        return map.partitions().stream()
                .filter(placement -> !map.slots().hasState(placement.id(), State.RETIRED)
                        && !map.slots().isSplitting(placement.id()));
    }

    private boolean isWide(int partition) {
        return getSlotCount(partition) > Math.ceilDiv(Slots.SLOT_COUNT, nodeNames.size());
    }

    private int getSlotCount(int partition) {
        return map.slots().getRange(partition).getSlotCount();
    }
}
