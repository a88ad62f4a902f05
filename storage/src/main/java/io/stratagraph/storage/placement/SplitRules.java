package io.stratagraph.storage.placement;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.SlotTable.Entry;
import io.stratagraph.model.SlotTable.State;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The changes of the cluster map during a split. Each returns {@code map} itself if it no longer applies. Performs no I/O. */
public final class SplitRules {
    /** A partition that a split creates, with its preferred leader first. */
    public record Target(SlotRange slots, List<String> replicas) {}

    private SplitRules() {}

    /** Adds {@code targets} as incoming partitions, unless {@code source} is being split. Their ranges must divide that of {@code source}. */
    public static ClusterMap beginSplit(ClusterMap map, int source, List<Target> targets) {
        if (!map.recovery().isServing()
                || !map.slots().isServing(source)
                || map.slots().isSplitting(source)
                || targets.stream()
                        .flatMap(target -> target.replicas.stream())
                        .anyMatch(name -> map.findDecommissionState(name) != null)) {
            return map;
        }
        List<Entry> entries = new ArrayList<>(map.slots().getEntries());
        List<PartitionPlacement> partitions = new ArrayList<>(map.partitions());
        int nextId = map.slots().getNextPartitionId();
        for (Target target : targets) {
            entries.add(new Entry(nextId, target.slots, State.INCOMING));
            partitions.add(new PartitionPlacement(nextId++, target.replicas, target.replicas, List.of()));
        }
        return map.withSlots(new SlotTable(entries, nextId)).withPlacements(map.metadata(), partitions, map.shards());
    }

    public static boolean hasTransfer(ClusterMap map) {
        return !map.slots().listPartitions(State.INCOMING).isEmpty();
    }

    /** Retires {@code source}, if {@code target} is still incoming. The shards that follow it also get its targets. */
    public static ClusterMap finishSplit(ClusterMap map, int source, int target) {
        if (!map.recovery().isServing() || !map.slots().hasState(target, State.INCOMING)) {
            return map;
        }
        List<Integer> targets = listTargets(map, source);
        List<Entry> entries = map.slots().getEntries().stream()
                .map(entry -> {
                    State state = targets.contains(entry.partition()) ? State.SERVING : entry.state();
                    return new Entry(
                            entry.partition(), entry.slots(), entry.partition() == source ? State.RETIRED : state);
                })
                .toList();
        // Empty disks must not create a partition that has data.
        List<PartitionPlacement> partitions = map.partitions().stream()
                .map(placement -> targets.contains(placement.id())
                        ? new PartitionPlacement(placement.id(), List.of(), placement.replicas(), placement.retiring())
                        : placement)
                .toList();
        return replacePartitions(
                map,
                entries,
                partitions,
                followed -> followed.contains(source)
                        ? Stream.concat(followed.stream(), targets.stream()).toList()
                        : followed);
    }

    /** Deletes the targets of {@code source}, if {@code target} is still incoming. */
    public static ClusterMap cancelSplit(ClusterMap map, int source, int target) {
        return map.recovery().isMapConfirmed() && map.slots().hasState(target, State.INCOMING)
                ? deletePartitions(map, listTargets(map, source))
                : map;
    }

    /** Returns the incoming partitions in the slots of {@code source}. */
    public static List<Integer> listTargets(ClusterMap map, int source) {
        return map.slots().listSuccessors(source, State.INCOMING).stream()
                .map(Entry::partition)
                .toList();
    }

    /** Returns the partition that the incoming {@code target} is copied from. */
    public static int getSource(ClusterMap map, int target) {
        return map.getPartitionOfSlot(map.slots().getRange(target).start());
    }

    /** Returns the share of each source that is being copied to {@code nodeName}, by the source's id. */
    public static Map<Integer, Double> computeIncomingShares(ClusterMap map, String nodeName) {
        Map<Integer, Double> shares = new TreeMap<>();
        for (int target : map.slots().listPartitions(State.INCOMING)) {
            if (map.listReplicas(target).contains(nodeName)) {
                int source = getSource(map, target);
                shares.merge(
                        source,
                        (double) map.slots().getRange(target).getSlotCount()
                                / map.slots().getRange(source).getSlotCount(),
                        Double::sum);
            }
        }
        return shares;
    }

    /** Deletes all partitions that have {@code state}, which is not {@link State#SERVING}. */
    public static ClusterMap deletePartitions(ClusterMap map, State state) {
        return deletePartitions(map, map.slots().listPartitions(state));
    }

    /** Deletes the partitions {@code ids}, none of which serves. */
    public static ClusterMap deletePartitions(ClusterMap map, List<Integer> ids) {
        return ids.isEmpty()
                ? map
                : replacePartitions(
                        map,
                        map.slots().getEntries().stream()
                                .filter(entry -> !ids.contains(entry.partition()))
                                .toList(),
                        map.partitions().stream()
                                .filter(placement -> !ids.contains(placement.id()))
                                .toList(),
                        followed -> followed.stream()
                                .filter(id -> !ids.contains(id))
                                .toList());
    }

    private static ClusterMap replacePartitions(
            ClusterMap map,
            List<Entry> entries,
            List<PartitionPlacement> partitions,
            UnaryOperator<List<Integer>> shardChange) {
        UnaryOperator<List<ShardPlacement>> changeShards = shards -> shards.stream()
                .map(shard -> new ShardPlacement(
                        shard.id(), shardChange.apply(shard.partitions()), shard.replicas(), shard.retiring()))
                .toList();
        return map.withSlots(new SlotTable(entries, map.slots().getNextPartitionId()))
                .withPlacements(map.metadata(), partitions, map.shards())
                .withShards(changeShards.apply(map.shards()), changeShards.apply(map.standbyShards()));
    }
}
