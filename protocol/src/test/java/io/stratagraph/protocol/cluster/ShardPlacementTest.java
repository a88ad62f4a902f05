package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.SlotTable.Entry;
import io.stratagraph.model.SlotTable.State;
import io.stratagraph.model.Slots;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardPlacementTest {
    /** Partition 0 was split into 3 and 4, and 2 is deleted. */
    private static final SlotTable SLOTS = new SlotTable(
            List.of(
                    new Entry(0, new SlotRange(0, 100), State.RETIRED),
                    new Entry(1, new SlotRange(100, Slots.SLOT_COUNT), State.SERVING),
                    new Entry(3, new SlotRange(0, 30), State.SERVING),
                    new Entry(4, new SlotRange(30, 100), State.SERVING)),
            5);

    @Test
    void keepsThePostingsOfASplitPartition() {
        assertThat(createShard(0, 3, 4).canContinueFrom(List.of(0), SLOTS)).isTrue();
        assertThat(createShard(3, 4).canContinueFrom(List.of(4, 3), SLOTS)).isTrue();
    }

    @Test
    void refusesThePostingsOfOtherSlots() {
        assertThat(createShard(0, 1).canContinueFrom(List.of(0), SLOTS)).isFalse();
        assertThat(createShard(0, 3, 4).canContinueFrom(List.of(3), SLOTS)).isFalse();
        assertThat(createShard(1).canContinueFrom(List.of(0, 1), SLOTS)).isFalse();
    }

    @Test
    void refusesThePostingsOfALogThatIsNoLongerFollowed() {
        assertThat(createShard(3, 4).canContinueFrom(List.of(0), SLOTS)).isFalse();
        assertThat(createShard(3, 4).canContinueFrom(List.of(2, 3, 4), SLOTS)).isFalse();
    }

    private static ShardPlacement createShard(Integer... partitions) {
        return new ShardPlacement(0, List.of(partitions), List.of("index1"), List.of());
    }
}
