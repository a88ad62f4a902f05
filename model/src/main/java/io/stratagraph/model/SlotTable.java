package io.stratagraph.model;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The slot range of each partition. The ranges are disjoint and cover all slots, in any order of partition ids. */
public final class SlotTable {
    public static final Codec<SlotTable> CODEC = Codec.of(
            (writer, table) -> writer.writeList(table.ranges, SlotRange.CODEC),
            reader -> new SlotTable(reader.readList(SlotRange.CODEC)));

    /** The table of a cluster without partitions. */
    public static final SlotTable EMPTY = new SlotTable(List.of());

    private final List<SlotRange> ranges;

    /** The partition ids in slot order. */
    private final int[] partitions;

    /** {@code partitions[i]} has the slots from {@code boundaries[i]} to {@code boundaries[i + 1] - 1}. */
    private final int[] boundaries;

    /** {@code ranges} is indexed by partition id. */
    public SlotTable(List<SlotRange> ranges) {
        this.ranges = List.copyOf(ranges);
        partitions = IntStream.range(0, ranges.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        partition -> ranges.get(partition).start()))
                .mapToInt(Integer::intValue)
                .toArray();
        boundaries = new int[partitions.length + 1];
        for (int index = 0; index < partitions.length; index++) {
            SlotRange range = ranges.get(partitions[index]);
            if (range.start() != boundaries[index]
                    || (index == partitions.length - 1 && range.end() != Slots.SLOT_COUNT)) {
                throw new MalformedDataException("The slot ranges overlap or have a gap: " + ranges);
            }
            boundaries[index + 1] = range.end();
        }
    }

    /** Returns the table of a new cluster, and of every cluster of release 0.1.0. It agrees with {@link Slots#getPartition}. */
    public static SlotTable divideEvenly(int partitionCount) {
        IntUnaryOperator getStart =
                partition -> (int) Math.ceilDiv((long) partition * Slots.SLOT_COUNT, partitionCount);
        return new SlotTable(IntStream.range(0, partitionCount)
                .mapToObj(
                        partition -> new SlotRange(getStart.applyAsInt(partition), getStart.applyAsInt(partition + 1)))
                .toList());
    }

    public int getPartitionCount() {
        return partitions.length;
    }

    public SlotRange getRange(int partition) {
        return ranges.get(partition);
    }

    /** Takes constant time while the ranges are even. */
    public int getPartition(int slot) {
        int index = Slots.getPartition(slot, partitions.length);
        if (slot < boundaries[index] || slot >= boundaries[index + 1]) {
            int match = Arrays.binarySearch(boundaries, slot);
            index = match >= 0 ? match : -match - 2;
        }
        return partitions[index];
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SlotTable table && ranges.equals(table.ranges);
    }

    @Override
    public int hashCode() {
        return ranges.hashCode();
    }

    @Override
    public String toString() {
        return ranges.toString();
    }
}
