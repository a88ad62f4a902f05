package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.SlotTable.State;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.storage.placement.SplitRules.Target;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPlannerTest {
    private static final int PARTITIONS_PER_NODE = 2;

    private ClusterMap map;

    @ParameterizedTest
    @CsvSource({"3, 3, 9, 3", "3, 6, 60, 6", "12, 24, 60, 6", "60, 60, 120, 4"})
    void growsInFewRoundsWithoutOverloadingANode(
            int oldNodeCount, int partitionCount, int nodeCount, int maxRoundCount) {
        createMap(oldNodeCount, partitionCount);

        int roundCount = 0;
        for (; beginSplits(nodeCount) > 0; roundCount++) {
            for (String name : listNodeNames(nodeCount)) {
                assertThat(SplitRules.computeIncomingShares(map, name).values().stream()
                                .mapToDouble(Double::doubleValue)
                                .sum())
                        .isLessThan(2);
            }
            assertThat(map.listServingPartitions().stream()
                            .filter(placement -> map.slots().isSplitting(placement.id()))
                            .flatMap(placement -> placement.replicas().stream()))
                    .doesNotHaveDuplicates();
            finishSplits();
        }

        assertThat(roundCount).isBetween(1, maxRoundCount);
        assertThat(map.listServingPartitions().stream()
                        .map(placement -> placement.replicas().getFirst())
                        .distinct())
                .hasSize(nodeCount);
    }

    @ParameterizedTest
    @CsvSource({"4, 7", "6, 9", "6, 12", "5, 40"})
    void nodesThatJoinDuringARoundLeaveEvenWidths(int firstNodeCount, int finalNodeCount) {
        createMap(3, 3);
        SplitPlanner planner = new SplitPlanner(map, listNodeNames(firstNodeCount));
        map = SplitRules.beginSplit(
                map, 0, planner.placeTargets(0, planner.divideForNodes(0, PARTITIONS_PER_NODE), true));

        do {
            finishSplits();
        } while (beginSplits(finalNodeCount) > 0);

        IntSummaryStatistics widths = map.slots().listServingPartitions().stream()
                .mapToInt(partition -> map.slots().getRange(partition).getSlotCount())
                .summaryStatistics();
        assertThat(widths.getMax() - widths.getMin()).isLessThanOrEqualTo(2);
    }

    @Test
    void cancellationLeavesTheOtherSplits() {
        createMap(6, 6);
        beginSplits(18);
        List<Integer> otherTargets = SplitRules.listTargets(map, 3);

        map = SplitRules.cancelSplit(map, 0, SplitRules.listTargets(map, 0).getFirst());

        assertThat(map.slots().isSplitting(0)).isFalse();
        assertThat(SplitRules.listTargets(map, 3)).isNotEmpty().isEqualTo(otherTargets);
    }

    /** Begins splits until the next must wait, and returns their number. */
    private int beginSplits(int nodeCount) {
        for (int splitCount = 0; ; splitCount++) {
            SplitPlanner planner = new SplitPlanner(map, listNodeNames(nodeCount));
            Integer source = planner.listWidePartitions().stream()
                    .filter(planner::hasIdleSourceNodes)
                    .findFirst()
                    .orElse(null);
            if (source == null) {
                return splitCount;
            }
            List<Target> targets =
                    planner.placeTargets(source, planner.divideForNodes(source, PARTITIONS_PER_NODE), true);
            if (!planner.hasIdleReceivers(targets)) {
                return splitCount;
            }
            map = SplitRules.beginSplit(map, source, targets);
        }
    }

    private void finishSplits() {
        for (int target : map.slots().listPartitions(State.INCOMING)) {
            map = SplitRules.finishSplit(map, SplitRules.getSource(map, target), target);
        }
    }

    private void createMap(int nodeCount, int partitionCount) {
        List<String> names = listNodeNames(nodeCount);
        List<PartitionPlacement> partitions = IntStream.range(0, partitionCount)
                .mapToObj(id -> new PartitionPlacement(
                        id,
                        List.of(),
                        IntStream.range(id, id + 3)
                                .mapToObj(index -> names.get(index % nodeCount))
                                .toList(),
                        List.of()))
                .toList();
        map = ClusterMap.EMPTY
                .withReplicaCounts(3, 1)
                .withSlots(SlotTable.divideEvenly(partitionCount))
                .withPlacements(ClusterMap.EMPTY.metadata(), partitions, List.of());
    }

    private static List<String> listNodeNames(int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> "storage" + index)
                .toList();
    }
}
