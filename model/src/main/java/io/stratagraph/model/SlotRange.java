package io.stratagraph.model;

import io.stratagraph.model.codec.Codec;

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
}
