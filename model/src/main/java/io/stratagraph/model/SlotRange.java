package io.stratagraph.model;

import io.stratagraph.model.codec.Codec;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The slots from {@code start} to {@code end - 1}; at least one. */
public record SlotRange(int start, int end) {
    public static final Codec<SlotRange> CODEC = Codec.of(
            (writer, range) -> {
                writer.writeVarInt(range.start);
                writer.writeVarInt(range.end);
            },
            reader -> new SlotRange(reader.readVarInt(), reader.readVarInt()));
    public static final SlotRange ALL = new SlotRange(0, Slots.SLOT_COUNT);

    public SlotRange {
        if (start < 0 || start >= end || end > Slots.SLOT_COUNT) {
            throw new IllegalArgumentException(
                    "Expected 0 <= start=%d < end=%d <= %d".formatted(start, end, Slots.SLOT_COUNT));
        }
    }

    public boolean containsSlot(int slot) {
        return start <= slot && slot < end;
    }

    /** Returns whether this is a proper subset of {@code other}. */
    public boolean isNarrowerThan(SlotRange other) {
        return other.start <= start && end <= other.end && !equals(other);
    }

    @Override
    public String toString() {
        return start + ".." + (end - 1);
    }

    public int getSlotCount() {
        return end - start;
    }

    /** Returns {@code count} consecutive ranges of nearly equal size; {@code count} is at most {@link #getSlotCount}. */
    public List<SlotRange> divideEvenly(int count) {
        IntUnaryOperator getStart = index -> start + (int) Math.ceilDiv((long) index * getSlotCount(), count);
        return IntStream.range(0, count)
                .mapToObj(index -> new SlotRange(getStart.applyAsInt(index), getStart.applyAsInt(index + 1)))
                .toList();
    }
}
