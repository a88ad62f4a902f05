package io.stratagraph.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SlotTableTest {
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
}
