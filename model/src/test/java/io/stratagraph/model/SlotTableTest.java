package io.stratagraph.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.SlotTable.Entry;
import io.stratagraph.model.SlotTable.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SlotTableTest {
    private static final SlotTable SPARSE = new SlotTable(
            List.of(
                    new Entry(300, new SlotRange(0, 10), State.SERVING),
                    new Entry(4, new SlotRange(10, Slots.SLOT_COUNT), State.SERVING),
                    new Entry(301, new SlotRange(0, 5), State.INCOMING),
                    new Entry(1, SlotRange.ALL, State.RETIRED)),
            303);

    @Property(tries = 30, seed = "1")
    void evenTableKeepsEverySlotInThePartitionOfRelease010(@ForAll @IntRange(min = 1, max = 1_024) int partitionCount) {
        SlotTable table = SlotTable.divideEvenly(partitionCount);

        assertThat(IntStream.range(0, Slots.SLOT_COUNT)
                        .filter(slot -> table.getPartition(slot) != slot * partitionCount / 65_536))
                .isEmpty();
    }

    @Property(tries = 30, seed = "2")
    void routesEachSlotToTheRangeThatContainsIt(@ForAll long seed) {
        Random random = new Random(seed);
        List<SlotRange> ranges = new ArrayList<>();
        for (int start = 0; start < Slots.SLOT_COUNT; start = ranges.getLast().end()) {
            ranges.add(new SlotRange(start, Math.min(Slots.SLOT_COUNT, start + (1 << random.nextInt(16)))));
        }
        Collections.shuffle(ranges, random);

        SlotTable table = SlotTable.CODEC.fromBytes(SlotTable.CODEC.toBytes(new SlotTable(ranges)));

        assertThat(IntStream.range(0, Slots.SLOT_COUNT)
                        .filter(slot -> !ranges.get(table.getPartition(slot)).containsSlot(slot)))
                .isEmpty();
    }

    @Example
    void refusesGapsAndOverlaps() {
        SlotRange low = new SlotRange(0, 10);

        assertThatThrownBy(() -> new SlotTable(List.of(low))).hasMessageContaining("0..9");
        assertThatThrownBy(() -> new SlotTable(List.of(low, SlotRange.ALL))).hasMessageContaining("overlap");
    }

    @Example
    void routesOnlyToServingPartitions() {
        assertThat(SPARSE.listServingPartitions()).containsExactly(300, 4);
        assertThat(IntStream.of(0, 9, 10, 65_535).map(SPARSE::getPartition)).containsExactly(300, 300, 4, 4);
        assertThat(IntStream.of(1, 4, 300, 301).filter(SPARSE::isServing)).containsExactly(4, 300);
    }

    @Example
    void distinguishesDeletedIdsFromLaterOnes() {
        assertThat(IntStream.of(-1, 0, 1, 4, 301, 302, 303).filter(SPARSE::isDeleted))
                .containsExactly(0, 302);
    }

    @Example
    void keepsBothEncodings() {
        assertEncoding(SlotTable.EMPTY, "00");
        assertEncoding(SlotTable.divideEvenly(1), "0100808004");
        assertEncoding(SPARSE, "010000af0204" + "010080800402" + "040a80800400" + "ac02000a00" + "ad02000501");
        assertEncoding(new SlotTable(SlotTable.divideEvenly(1).getEntries(), 2), "0100000201" + "000080800400");
    }

    @Example
    void refusesRepeatedIdsAndIdsOutOfRange() {
        Entry serving = new Entry(1, SlotRange.ALL, State.SERVING);

        assertThatThrownBy(() -> new SlotTable(List.of(serving), 1)).hasMessageContaining("nextPartitionId=1");
        assertThatThrownBy(() -> new SlotTable(List.of(serving), 65_537)).hasMessageContaining("nextPartitionId=65537");
        assertThatThrownBy(() -> new SlotTable(List.of(serving, new Entry(1, SlotRange.ALL, State.RETIRED)), 2))
                .hasMessageContaining("distinct");
    }

    private static void assertEncoding(SlotTable table, String hex) {
        assertThat(HexFormat.of().formatHex(SlotTable.CODEC.toBytes(table))).isEqualTo(hex);
        assertThat(SlotTable.CODEC.fromBytes(HexFormat.of().parseHex(hex))).isEqualTo(table);
    }
}
