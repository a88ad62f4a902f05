package io.stratagraph.storage;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.storage.placement.SplitRules;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Which loop of a storage node owns each partition. The metadata partition has loop 0, and shares it with data
 * partitions only if there is no other. The partitions that the node should lead are spread evenly, and so are all of its
 * replicas. A partition keeps its loop until the process ends. Performs no I/O.
 */
final class LoopAssignment {
    private final String nodeName;
    private final int initialDataLoopCount;
    private List<Integer> dataLoopIndexes;
    private final NavigableMap<Integer, Integer> loopIndexes;

    /** {@code storedLoopIndexes} holds the loop of each partition that has a log, by partition id. */
    LoopAssignment(String nodeName, int loopCount, Map<Integer, Integer> storedLoopIndexes) {
        this.nodeName = nodeName;
        this.dataLoopIndexes =
                IntStream.range(loopCount == 1 ? 0 : 1, loopCount).boxed().toList();
        this.initialDataLoopCount = dataLoopIndexes.size();
        this.loopIndexes = new TreeMap<>(storedLoopIndexes);
    }

    int getDataLoopCount() {
        return dataLoopIndexes.size();
    }

    /**
     * Gives up the loops beyond this node's replica count, or the mean one, because they would waste their share of the cache. A node that
     * receives the targets of a split keeps all, since a round of splits creates a partition for each.
     */
    void dropIdleLoops(ClusterMap map) {
        if (!SplitRules.computeIncomingShares(map, nodeName).isEmpty()) {
            return;
        }
        List<String> holders = map.partitions().stream()
                .flatMap(placement -> placement.replicas().stream())
                .toList();
        int replicaCount = Math.max(
                Collections.frequency(holders, nodeName),
                Math.ceilDiv(holders.size(), Set.copyOf(holders).size()));
        dataLoopIndexes = dataLoopIndexes.stream()
                .filter(index -> index <= replicaCount || loopIndexes.containsValue(index))
                .toList();
    }

    /** Returns a sentence for the operator if the node leads more partitions than it has kept loops for. */
    Optional<String> findNotice(ClusterMap map) {
        long ledCount = loopIndexes.keySet().stream()
                .filter(partition -> map.slots().isServing(partition) && isLed(map, partition))
                .count();
        return getDataLoopCount() < initialDataLoopCount && ledCount > getDataLoopCount()
                ? Optional.of(
                        "It leads %d partitions on %d of its %d storage loops, since it had fewer replicas at its start. Restart it to use all."
                                .formatted(ledCount, getDataLoopCount(), initialDataLoopCount))
                : Optional.empty();
    }

    NavigableMap<Integer, Integer> getLoopIndexes() {
        return Collections.unmodifiableNavigableMap(loopIndexes);
    }

    List<Integer> listPartitions(int loopIndex) {
        return loopIndexes.entrySet().stream()
                .filter(entry -> entry.getValue() == loopIndex && entry.getKey() != ClusterMap.METADATA_PARTITION)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether every partition is on a loop that exists and may own it. */
    boolean isValid() {
        return loopIndexes.entrySet().stream()
                .allMatch(entry -> entry.getKey() == ClusterMap.METADATA_PARTITION
                        ? entry.getValue() == 0
                        : dataLoopIndexes.contains(entry.getValue()));
    }

    /** Assigns all partitions anew, unless they are valid and even under {@code map}. Only for start-up. */
    void rebalance(ClusterMap map) {
        if (isValid() && isEven(partition -> isLed(map, partition)) && isEven(partition -> isHeld(map, partition))) {
            return;
        }
        List<Integer> partitions = List.copyOf(loopIndexes.keySet());
        loopIndexes.keySet().retainAll(Set.of(ClusterMap.METADATA_PARTITION));
        loopIndexes.replace(ClusterMap.METADATA_PARTITION, 0);
        addPartitions(map, partitions);
    }

    /** Chooses a loop for each of {@code partitions} that has none. */
    void addPartitions(ClusterMap map, List<Integer> partitions) {
        Comparator<Integer> byLedCount =
                Comparator.comparingLong(index -> countPartitions(index, partition -> isLed(map, partition)));
        Comparator<Integer> byHeldCount =
                Comparator.comparingLong(index -> countPartitions(index, partition -> isHeld(map, partition)));
        for (int partition : partitions) {
            if (isLed(map, partition) && !loopIndexes.containsKey(partition)) {
                loopIndexes.put(partition, Collections.min(dataLoopIndexes, byLedCount.thenComparing(byHeldCount)));
            }
        }
        List<Integer> others = partitions.stream()
                .filter(partition -> !loopIndexes.containsKey(partition))
                .toList();
        others.forEach(partition -> loopIndexes.put(partition, Collections.min(dataLoopIndexes, byHeldCount)));

        // Release 0.1.0 stored no map. The ids of the partitions that it led are far apart, so consecutive ids share a
        // loop.
        List<Integer> held =
                others.stream().filter(partition -> isHeld(map, partition)).toList();
        Iterator<Integer> sortedIndexes =
                held.stream().map(loopIndexes::get).sorted().toList().iterator();
        held.forEach(partition -> loopIndexes.put(partition, sortedIndexes.next()));
    }

    private boolean isEven(IntPredicate filter) {
        LongSummaryStatistics counts = dataLoopIndexes.stream()
                .mapToLong(index -> countPartitions(index, filter))
                .summaryStatistics();
        return counts.getMax() - counts.getMin() <= 1;
    }

    private long countPartitions(int loopIndex, IntPredicate filter) {
        return listPartitions(loopIndex).stream().filter(filter::test).count();
    }

    private boolean isLed(ClusterMap map, int partition) {
        PartitionPlacement placement = map.findPlacement(partition);
        return placement != null
                && !map.slots().hasState(partition, SlotTable.State.RETIRED)
                && placement.listTargets().indexOf(nodeName) == 0;
    }

    private boolean isHeld(ClusterMap map, int partition) {
        return !map.isPlaced() || map.listReplicas(partition).contains(nodeName);
    }
}
