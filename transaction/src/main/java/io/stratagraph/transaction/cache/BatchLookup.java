package io.stratagraph.transaction.cache;

import io.stratagraph.model.IdList;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Slots;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a batch of keys. A hit takes no lock, allocates nothing, and
 * writes shared memory only if its entry has lost credit. It belongs to one lane.
 */
final class BatchLookup {
    static final int MAX_KEY_COUNT = TableProbe.MAX_KEY_COUNT;

    /** Further keys are read from storage, whose reads charge their results to the request's memory. */
    private static final int MAX_RESULT_BYTES = 128 << 10;

    /** What one read has in common. */
    record Query(KeyLookup lookup, IdList ids, SlotTable slots, long epoch, long timestamp) {}

    /** The index among the read's ids of each key, which the caller sets. */
    final int[] keyIndexes = new int[MAX_KEY_COUNT];

    final Outcome[] outcomes = new Outcome[MAX_KEY_COUNT];
    final @Nullable PartitionCache[] partitions = new PartitionCache[MAX_KEY_COUNT];

    private final CacheOptions options;
    private final TableProbe probe = new TableProbe();

    BatchLookup(CacheOptions options) {
        this.options = options;
    }

    /** Sets the first {@code count} of {@link #outcomes} and {@link #partitions}, and the result of each hit. */
    void lookUpKeys(Query query, @Nullable PartitionCache[] caches, int count) {
        for (int key = 0; key < count; key++) {
            long hash = query.ids.getHash(keyIndexes[key]);
            int partitionId = query.slots.getPartition(Slots.getSlot(hash));
            PartitionCache partition = partitionId < caches.length ? caches[partitionId] : null;
            partitions[key] = partition;
            outcomes[key] = partition == null ? Outcome.ABSENT : checkPartition(query, partition);
            probe.setKey(
                    key, partition == null ? null : partition.table, EntryTable.computeTag(query.lookup.target, hash));
        }
        probe.locateKeys(count);
        for (int key = 0; key < count; key++) {
            if (probe.locations[key] == EntryIndex.NO_LOCATION || !query.lookup.hasAllTokens) {
                outcomes[key] = Outcome.ABSENT;
            } else if (outcomes[key] == Outcome.HIT) {
                outcomes[key] = readEntry(query, Objects.requireNonNull(partitions[key]), key);
            }
        }
    }

    /** Lets the collector remove the caches that have been discarded. */
    void clearPartitions() {
        Arrays.fill(partitions, null);
        probe.clearKeys();
    }

    /** Returns a hit if the entries that are located after this call may serve the snapshot. */
    private static Outcome checkPartition(Query query, PartitionCache partition) {
        if (partition.epoch != query.epoch || !partition.names.equals(query.lookup.names)) {
            return Outcome.UNUSABLE;
        }
        // In this order, a sync that ends meanwhile causes no miss.
        if (partition.isClosing(query.timestamp)) {
            return Outcome.CLOSING;
        }
        return partition.getClosedTimestamp() >= query.timestamp ? Outcome.HIT : Outcome.UNUSABLE;
    }

    private Outcome readEntry(Query query, PartitionCache partition, int key) {
        if (query.lookup.resultBytes > MAX_RESULT_BYTES) {
            return Outcome.UNUSABLE;
        }
        int index = keyIndexes[key];
        if (probe.locations[key] > 0) {
            return readPackedEntry(query, partition, probe.segments[key], probe.locations[key], index);
        }
        OpenEntry entry = partition.table.findOpenEntry(probe.locations[key]);
        if (entry != null
                && entry.target == query.lookup.target
                && query.ids.equalsEncoded(index, entry.encodedId, 0)) {
            return readOpenEntry(query, partition, entry, index);
        }
        // The entry has been packed since its location was read.
        int location = partition.table.findLocation(probe.getTag(key));
        return location > 0
                ? readPackedEntry(query, partition, partition.table.peekSegment(location), location, index)
                : Outcome.UNUSABLE;
    }

    private static Outcome readPackedEntry(
            Query query, PartitionCache partition, byte @Nullable [] segment, int location, int index) {
        int entry = EntryLog.getOffset(location);
        if (segment == null
                || !EntryLog.holdsLocation(segment, location)
                || PackedEntry.getTarget(segment, entry) != query.lookup.target
                || !query.ids.equalsEncoded(index, segment, PackedEntry.getIdOffset(entry))) {
            return Outcome.ABSENT;
        }
        if (!CacheEntry.servesSnapshot(PackedEntry.getTimestamp(segment, entry), query.timestamp)) {
            return Outcome.UNUSABLE;
        }
        if (PackedEntry.getCredit(segment, entry) <= EntryTable.RENEWED_CREDIT) {
            PackedEntry.setCredit(segment, entry, EntryTable.MAX_CREDIT);
        }
        int start = PackedEntry.getValueOffset(segment, entry);
        int end = start + PackedEntry.getValueLength(segment, entry);
        return query.lookup.evaluateValue(partition, segment, start, end, index);
    }

    private Outcome readOpenEntry(Query query, PartitionCache partition, OpenEntry entry, int index) {
        CacheEntry state = entry.state;
        if (entry.credit <= EntryTable.RENEWED_CREDIT) {
            entry.credit = EntryTable.MAX_CREDIT;
        }
        if (!CacheEntry.servesSnapshot(state.baseTimestamp(), query.timestamp)
                || state.hasBlockingChange(query.timestamp, query.lookup)) {
            return Outcome.UNUSABLE;
        }
        byte[] value = state.computeValue(query.timestamp, options);
        return query.lookup.evaluateValue(partition, value, 0, value.length, index);
    }
}
