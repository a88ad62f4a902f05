package io.stratagraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.storage.placement.SplitRules;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class LoopAssignmentTest {
    private static final String NODE_NAME = "storage2";

    @Property(tries = 100, seed = "1")
    void spreadsLedPartitionsEvenlyAndKeepsThemAtTheNextStart(
            @ForAll @IntRange(min = 3, max = 60) int nodeCount,
            @ForAll @IntRange(min = 2, max = 6) int dataLoopCount,
            @ForAll @IntRange(min = 1, max = 8) int earlierLoopCount) {
        ClusterMap map = createMap(nodeCount, nodeCount * dataLoopCount);
        LoopAssignment earlier =
                new LoopAssignment(NODE_NAME, earlierLoopCount, Map.of(ClusterMap.METADATA_PARTITION, 0));
        earlier.addPartitions(map, listHeldPartitions(map));

        LoopAssignment current = new LoopAssignment(NODE_NAME, dataLoopCount + 1, earlier.getLoopIndexes());
        current.rebalance(map);
        LoopAssignment next = new LoopAssignment(NODE_NAME, dataLoopCount + 1, current.getLoopIndexes());
        next.rebalance(map);

        assertThat(current.listPartitions(0)).isEmpty();
        for (int index = 1; index <= dataLoopCount; index++) {
            assertThat(current.listPartitions(index))
                    .hasSize(3)
                    .filteredOn(partition -> isLed(map, partition))
                    .hasSize(1);
        }
        assertThat(next.getLoopIndexes())
                .isEqualTo(current.getLoopIndexes())
                .containsEntry(ClusterMap.METADATA_PARTITION, 0);
    }

    @Test
    void separatesTheLedPartitionsOfOneSharedLogWithoutAMap() {
        ClusterMap map = createMap(60, 120);
        LoopAssignment assignment = new LoopAssignment(
                NODE_NAME, 4, listHeldPartitions(map).stream().collect(Collectors.toMap(id -> id, _ -> 0)));

        assignment.rebalance(ClusterMap.EMPTY);

        assertThat(listHeldPartitions(map).stream()
                        .filter(partition -> isLed(map, partition))
                        .map(assignment.getLoopIndexes()::get))
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void usesNoMoreLoopsThanTheNodeHasReplicas() {
        ClusterMap map = createMap(6, 4);
        LoopAssignment assignment = new LoopAssignment(NODE_NAME, 9, Map.of());

        assignment.dropIdleLoops(map);
        assignment.addPartitions(map, List.of(0, 1, 2, 3));

        assertThat(assignment.getDataLoopCount())
                .isEqualTo(listHeldPartitions(map).size());
        assertThat(assignment.getLoopIndexes().values()).allMatch(index -> index <= assignment.getDataLoopCount());
    }

    @Test
    void keepsAllLoopsForTheTargetsOfASplit() {
        ClusterMap map = SplitRules.beginSplit(
                createMap(3, 3),
                0,
                SlotTable.divideEvenly(3).getRange(0).divideEvenly(2).stream()
                        .map(slots -> new SplitRules.Target(slots, List.of("storage3", "storage4", "storage5")))
                        .toList());
        LoopAssignment assignment = new LoopAssignment("storage3", 9, Map.of());

        assignment.dropIdleLoops(map);

        assertThat(assignment.getDataLoopCount()).isEqualTo(8);
    }

    @Test
    void asksForARestartOnceItLeadsMorePartitionsThanItHasKeptLoopsFor() {
        LoopAssignment assignment = new LoopAssignment(NODE_NAME, 9, Map.of());
        assignment.dropIdleLoops(createMap(3, 3));
        assignment.addPartitions(createMap(3, 3), List.of(0, 1, 2));
        assertThat(assignment.findNotice(createMap(3, 3))).isEmpty();

        ClusterMap grown = createMap(3, 24);
        assignment.addPartitions(grown, listHeldPartitions(grown));

        assertThat(assignment.findNotice(grown).orElseThrow()).contains("8 partitions on 3 of its 8 storage loops");
    }

    private static boolean isLed(ClusterMap map, int partition) {
        return map.getPlacement(partition).replicas().getFirst().equals(NODE_NAME);
    }

    private static List<Integer> listHeldPartitions(ClusterMap map) {
        return map.partitions().stream()
                .filter(placement -> placement.replicas().contains(NODE_NAME))
                .map(PartitionPlacement::id)
                .toList();
    }

    /** Places each partition on three consecutive nodes, as a new cluster does. */
    private static ClusterMap createMap(int nodeCount, int partitionCount) {
        List<PartitionPlacement> partitions = IntStream.range(0, partitionCount)
                .mapToObj(id -> new PartitionPlacement(
                        id,
                        List.of(),
                        IntStream.range(id, id + 3)
                                .mapToObj(index -> "storage" + index % nodeCount)
                                .toList(),
                        List.of()))
                .toList();
        return ClusterMap.EMPTY
                .withReplicaCounts(3, 1)
                .withSlots(SlotTable.divideEvenly(partitionCount))
                .withPlacements(ClusterMap.EMPTY.metadata(), partitions, List.of());
    }
}
