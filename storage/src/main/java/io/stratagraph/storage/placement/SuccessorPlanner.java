package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Spreads the leaderships of a stopping node evenly. The result depends only on the map, so all of its loops agree. */
final class SuccessorPlanner {
    private final ClusterMap map;
    private final Map<Integer, String> plannedLeaders = new HashMap<>();

    SuccessorPlanner(ClusterMap map, String stoppingName) {
        this.map = map;
        Map<String, Integer> leaderCounts = new HashMap<>();
        map.partitions().forEach(placement -> leaderCounts.merge(getPreferredLeader(placement), 1, Integer::sum));
        for (PartitionPlacement placement : map.partitions()) {
            if (getPreferredLeader(placement).equals(stoppingName)) {
                placement.listTargets().stream()
                        .filter(name -> !name.equals(stoppingName))
                        .min(Comparator.comparing(this::isSlow)
                                .thenComparing(name -> leaderCounts.getOrDefault(name, 0)))
                        .ifPresent(name -> {
                            plannedLeaders.put(placement.id(), name);
                            leaderCounts.merge(name, 1, Integer::sum);
                        });
            }
        }
    }

    /** Returns the targets of {@code partition}, the best successor first. */
    List<String> rankSuccessors(int partition) {
        return map.getPlacement(partition).listTargets().stream()
                .sorted(Comparator.comparing(this::isSlow)
                        .thenComparing(name -> !name.equals(plannedLeaders.get(partition))))
                .toList();
    }

    private boolean isSlow(String nodeName) {
        return map.slowNodes().contains(nodeName);
    }

    private static String getPreferredLeader(PartitionPlacement placement) {
        return placement.listTargets().getFirst();
    }
}
