package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.SlotTable.Entry;
import io.stratagraph.model.SlotTable.State;
import io.stratagraph.model.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.random.RandomGenerator;

/** Draws the partitions with which a simulated cluster starts. */
public final class SlotTables {
    /** Each range has at least 1 in this many slots, so that the few vertices of a run reach most partitions. */
    private static final int BOUNDARY_COUNT = 12;

    private static final int SMALL_ID_COUNT = 8;

    /** More ids than the splits of a run take. */
    static final int SPLIT_ID_COUNT = 1024;

    private SlotTables() {}

    /**
     * Returns the table of a new cluster, or equally often one as splits leave it, which needs feature version 4: sparse ids in
     * random order, and uneven ranges.
     */
    public static SlotTable drawTable(int servingCount, RandomGenerator random) {
        if (random.nextBoolean()) {
            return SlotTable.divideEvenly(servingCount);
        }
        // Small ids are also valid indexes, so a confusion of the two gives a wrong result instead of an exception.
        int idCount =
                random.nextBoolean() ? servingCount + SMALL_ID_COUNT : SlotTable.PARTITION_ID_COUNT - SPLIT_ID_COUNT;
        PrimitiveIterator.OfInt ids = random.ints(0, idCount).distinct().iterator();
        int[] boundaries = random.ints(1, BOUNDARY_COUNT)
                .distinct()
                .limit(servingCount - 1L)
                .sorted()
                .map(boundary -> boundary * Slots.SLOT_COUNT / BOUNDARY_COUNT)
                .toArray();
        List<Entry> entries = new ArrayList<>();
        for (int index = 0; index < servingCount; index++) {
            SlotRange slots = new SlotRange(
                    index == 0 ? 0 : boundaries[index - 1],
                    index == boundaries.length ? Slots.SLOT_COUNT : boundaries[index]);
            entries.add(new Entry(ids.nextInt(), slots, State.SERVING));
        }
        return new SlotTable(entries, idCount);
    }
}
