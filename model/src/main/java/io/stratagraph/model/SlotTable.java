package io.stratagraph.model;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a cluster, each with its slot range and its state. The ranges of the serving ones are disjoint and cover all
 * slots. Ids need not be consecutive or in slot order.
 *
 * <p>Invariant: an id never changes its range and is never used again, so an absent id below {@code nextPartitionId} is deleted.
 *
 * <p>A <b>dense</b> table has only serving partitions, whose ids are 0 to {@code nextPartitionId - 1}. It is encoded as the list of
 * their ranges. Any other needs feature version 4, and its encoding starts with a list of one empty range.
 */
public final class SlotTable {
    public static final Codec<SlotTable> CODEC = Codec.of((writer, table) -> table.encode(writer), SlotTable::decode);

    /** Stored keys have two bytes for the id. */
    public static final int PARTITION_ID_COUNT = 1 << 16;

    /** The table of a cluster without partitions. */
    public static final SlotTable EMPTY = new SlotTable(List.of());

    private static final byte[] SPARSE_PREFIX = {1, 0, 0};

    /** Whether requests are routed to a partition. It has replicas in every state. The ordinal is stored. */
    public enum State {
        /** Owns its slots. */
        SERVING,
        /** Is to take its slots over from a serving partition. */
        INCOMING,
        /** Has handed its slots over, and is kept for earlier snapshots and for the outcomes of its transactions. */
        RETIRED
    }

    /** One partition. */
    public record Entry(int partition, SlotRange slots, State state) {}

    /** In id order. */
    private final List<Entry> entries;

    /** {@code ids[i] == entries.get(i).partition() < nextPartitionId}. */
    private final int[] ids;

    private final int nextPartitionId;

    /** The ids of the serving partitions in slot order. */
    private final int[] servingIds;

    /** {@code servingIds[i]} has the slots from {@code boundaries[i]} to {@code boundaries[i + 1] - 1}. */
    private final int[] boundaries;

    /** Creates a dense table; {@code ranges} is indexed by partition id. */
    public SlotTable(List<SlotRange> ranges) {
        this(
                IntStream.range(0, ranges.size())
                        .mapToObj(id -> new Entry(id, ranges.get(id), State.SERVING))
                        .toList(),
                ranges.size());
    }

    /** {@code nextPartitionId} is above every id that the cluster has ever had. */
    public SlotTable(Collection<Entry> entries, int nextPartitionId) {
        this.entries = entries.stream()
                .sorted(Comparator.comparingInt(Entry::partition))
                .toList();
        this.ids = this.entries.stream().mapToInt(Entry::partition).toArray();
        this.nextPartitionId = nextPartitionId;
        if (nextPartitionId > PARTITION_ID_COUNT
                || Arrays.stream(ids)
                                .filter(id -> id >= 0 && id < nextPartitionId)
                                .distinct()
                                .count()
                        != ids.length) {
            throw new MalformedDataException(
                    "Expected distinct partition ids=%s from 0 and below nextPartitionId=%d <= %d"
                            .formatted(Arrays.toString(ids), nextPartitionId, PARTITION_ID_COUNT));
        }
        List<Entry> serving = entries.stream()
                .filter(entry -> entry.state() == State.SERVING)
                .sorted(Comparator.comparingInt(entry -> entry.slots().start()))
                .toList();
        servingIds = serving.stream().mapToInt(Entry::partition).toArray();
        boundaries = IntStream.concat(
                        IntStream.of(0),
                        serving.stream().mapToInt(entry -> entry.slots().end()))
                .toArray();
        if ((ids.length > 0 && boundaries[servingIds.length] != Slots.SLOT_COUNT)
                || IntStream.range(0, servingIds.length)
                        .anyMatch(index -> serving.get(index).slots().start() != boundaries[index])) {
            throw new MalformedDataException(
                    "The slot ranges of the serving partitions overlap or have a gap: " + this.entries);
        }
    }

    /** Returns the table of a new cluster, and of every cluster of release 0.1.0. It agrees with {@link Slots#getPartition}. */
    public static SlotTable divideEvenly(int partitionCount) {
        return new SlotTable(SlotRange.ALL.divideEvenly(partitionCount));
    }

    /** Returns the partitions of all states, in id order. */
    public List<Entry> getEntries() {
        return entries;
    }

    public int getNextPartitionId() {
        return nextPartitionId;
    }

    public boolean isDense() {
        return servingIds.length == nextPartitionId;
    }

    /** Returns null for an id that is deleted, or newer than this table. */
    public @Nullable Entry findEntry(int partition) {
        int index = partition >= 0 && partition < ids.length && ids[partition] == partition
                ? partition
                : Arrays.binarySearch(ids, partition);
        return index < 0 ? null : entries.get(index);
    }

    public boolean isServing(int partition) {
        return hasState(partition, State.SERVING);
    }

    public boolean hasState(int partition, State state) {
        Entry entry = findEntry(partition);
        return entry != null && entry.state() == state;
    }

    /** Returns the partitions that have {@code state}, in id order. */
    public List<Integer> listPartitions(State state) {
        return entries.stream()
                .filter(entry -> entry.state() == state)
                .map(Entry::partition)
                .toList();
    }

    /** Returns the partitions that have {@code state} and a proper subset of the slots of {@code source}, in id order. */
    public List<Entry> listSuccessors(int source, State state) {
        Entry outer = findEntry(source);
        return entries.stream()
                .filter(entry ->
                        outer != null && entry.state() == state && entry.slots().isNarrowerThan(outer.slots()))
                .toList();
    }

    /** Returns whether {@code partition} is serving, and is being copied to incoming ones. */
    public boolean isSplitting(int partition) {
        return isServing(partition)
                && !listSuccessors(partition, State.INCOMING).isEmpty();
    }

    /** Returns whether a partition from whose split {@code partition} descends is not yet deleted. */
    public boolean hasRetiredAncestor(int partition) {
        SlotRange slots = getRange(partition);
        return entries.stream()
                .anyMatch(entry -> entry.state() == State.RETIRED && slots.isNarrowerThan(entry.slots()));
    }

    /** Returns false also for an id that only a later table has. */
    public boolean isDeleted(int partition) {
        return !isDense() && partition >= 0 && partition < nextPartitionId && findEntry(partition) == null;
    }

    public SlotRange getRange(int partition) {
        Entry entry = findEntry(partition);
        if (entry == null) {
            throw new IllegalArgumentException("The slot table has no partition=" + partition);
        }
        return entry.slots();
    }

    /** Returns the union of the ranges of {@code partitions}. */
    public BitSet collectSlots(Collection<Integer> partitions) {
        BitSet slots = new BitSet();
        partitions.stream().map(this::getRange).forEach(range -> slots.set(range.start(), range.end()));
        return slots;
    }

    public int getServingCount() {
        return servingIds.length;
    }

    /** Returns the ids of the serving partitions in slot order. */
    public List<Integer> listServingPartitions() {
        return Arrays.stream(servingIds).boxed().toList();
    }

    /** Returns the id of the partition that serves {@code slot}. */
    public int getPartition(int slot) {
        return servingIds[getServingIndex(slot)];
    }

    /** Returns the index in {@link #listServingPartitions} for {@code slot}. Takes constant time while the ranges are even. */
    public int getServingIndex(int slot) {
        int index = Slots.getPartition(slot, servingIds.length);
        if (slot < boundaries[index] || slot >= boundaries[index + 1]) {
            int match = Arrays.binarySearch(boundaries, slot);
            index = match >= 0 ? match : -match - 2;
        }
        return index;
    }

    /** Returns the id at {@code servingIndex} of {@link #listServingPartitions}. */
    public int getServingPartition(int servingIndex) {
        return servingIds[servingIndex];
    }

    private void encode(ByteWriter writer) {
        if (isDense()) {
            writer.writeList(entries.stream().map(Entry::slots).toList(), SlotRange.CODEC);
            return;
        }
        writer.writeRaw(SPARSE_PREFIX);
        writer.writeVarInt(nextPartitionId);
        writer.writeVarInt(entries.size());
        for (Entry entry : entries) {
            writer.writeVarInt(entry.partition());
            SlotRange.CODEC.encode(writer, entry.slots());
            writer.writeByte(entry.state().ordinal());
        }
    }

    private static SlotTable decode(ByteReader reader) {
        int start = reader.getPosition();
        int end = start + Math.min(SPARSE_PREFIX.length, reader.getRemaining());
        if (!Arrays.equals(reader.getBuffer(), start, end, SPARSE_PREFIX, 0, SPARSE_PREFIX.length)) {
            return new SlotTable(reader.readList(SlotRange.CODEC));
        }
        reader.skip(SPARSE_PREFIX.length);
        int nextPartitionId = reader.readVarInt();
        List<Entry> entries = new ArrayList<>();
        for (int count = reader.readCount(); count > 0; count--) {
            entries.add(new Entry(reader.readVarInt(), SlotRange.CODEC.decode(reader), decodeState(reader.readByte())));
        }
        return new SlotTable(entries, nextPartitionId);
    }

    private static State decodeState(int tag) {
        if (tag >= State.values().length) {
            throw new MalformedDataException("Unknown tag=%d for the state of a partition".formatted(tag));
        }
        return State.values()[tag];
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SlotTable table
                && entries.equals(table.entries)
                && nextPartitionId == table.nextPartitionId;
    }

    @Override
    public int hashCode() {
        return Objects.hash(entries, nextPartitionId);
    }

    @Override
    public String toString() {
        return entries.toString();
    }
}
