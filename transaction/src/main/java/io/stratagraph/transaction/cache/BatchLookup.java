package io.stratagraph.transaction.cache;

import io.stratagraph.model.IdList;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Slots;
import io.stratagraph.protocol.stream.InterestSet;
import org.jspecify.annotations.Nullable;

/**
 * Looks up keys of one read, a batch at a time. A hit takes no lock, and writes shared memory only if its entry has lost credit. An
 * instance is short-lived, because G1's barrier makes each store of a reference into an old array a memory fence.
 */
final class BatchLookup {
    /** Further keys are read from storage, whose reads charge their results to the request's memory. */
    private static final int MAX_RESULT_BYTES = 128 << 10;

    /** Few keys pass a replicated filter. */
    private static final int MAX_FILTERED_KEY_COUNT = 8;

    /** What the keys of one read have in common. */
    record Query(KeyLookup lookup, IdList ids, SlotTable slots, long epoch, long timestamp) {}

    /** Receives each key that is no hit. */
    interface MissListener {
        void onMiss(int index, Outcome outcome, @Nullable PartitionCache partition);
    }

    private final Query query;
    private final KeyLookup lookup;
    private final @Nullable PartitionCache[] caches;
    private final MissListener listener;
    private final TableProbe probe;

    /** For each key of the batch, its index among the ids, or the complement of that if its partition is closing. */
    private final int[] keyIndexes;

    private final PartitionCache[] partitions;
    private int keyCount;
    private int hitCount;

    BatchLookup(Query query, @Nullable PartitionCache[] caches, int expectedCount, MissListener listener) {
        this.query = query;
        this.lookup = query.lookup;
        this.caches = caches;
        this.listener = listener;
        int capacity =
                Math.min(expectedCount, lookup.filter == null ? TableProbe.MAX_KEY_COUNT : MAX_FILTERED_KEY_COUNT);
        this.probe = new TableProbe(capacity);
        this.keyIndexes = new int[capacity];
        this.partitions = new PartitionCache[capacity];
    }

    /** Looks up the id at {@code index}, at the latest in {@link #finishKeys}. */
    void addKey(int index) {
        long hash = query.ids.getHash(index);
        int partitionId = query.slots.getPartition(Slots.getSlot(hash));
        PartitionCache partition = partitionId < caches.length ? caches[partitionId] : null;
        if (partition == null || partition.epoch != query.epoch) {
            listener.onMiss(index, partition == null ? Outcome.ABSENT : Outcome.UNUSABLE, null);
            return;
        }
        // In this order, a sync that ends meanwhile causes no miss, and sets and entries are read after its events are
        // applied.
        boolean isClosing = partition.isClosing(query.timestamp);
        if (!isClosing && partition.getClosedTimestamp() < query.timestamp) {
            listener.onMiss(index, Outcome.UNUSABLE, partition);
            return;
        }
        MatchSet matches = lookup.filter == null ? null : partition.findMatchSet(lookup.filter);
        if (matches == null || !matches.excludesVertex(hash, query.timestamp)) {
            enqueueKey(isClosing ? ~index : index, hash, partition);
        } else if (isClosing) {
            listener.onMiss(index, Outcome.CLOSING, partition);
        } else {
            lookup.rejectVertex(index);
            hitCount++;
        }
    }

    /** Returns the number of hits. */
    int finishKeys() {
        probe.locateKeys(keyCount);
        for (int key = 0; key < keyCount; key++) {
            int index = keyIndexes[key];
            Outcome outcome = probe.locations[key] == EntryIndex.NO_LOCATION || !lookup.hasAllTokens
                    ? Outcome.ABSENT
                    : index < 0 ? Outcome.CLOSING : readEntry(partitions[key], key, index);
            if (outcome == Outcome.HIT) {
                hitCount++;
            } else {
                listener.onMiss(index < 0 ? ~index : index, outcome, partitions[key]);
            }
        }
        keyCount = 0;
        return hitCount;
    }

    private void enqueueKey(int keyIndex, long hash, PartitionCache partition) {
        keyIndexes[keyCount] = keyIndex;
        partitions[keyCount] = partition;
        probe.setKey(keyCount, partition.table, InterestSet.computeTag(lookup.target, hash));
        if (++keyCount == keyIndexes.length) {
            finishKeys();
        }
    }

    private Outcome readEntry(PartitionCache partition, int key, int index) {
        if (lookup.resultBytes > MAX_RESULT_BYTES || !partition.names.equals(lookup.names)) {
            return Outcome.UNUSABLE;
        }
        if (probe.locations[key] > 0) {
            return readPackedEntry(partition, probe.segments[key], probe.locations[key], index);
        }
        OpenEntry entry = partition.table.findOpenEntry(probe.locations[key]);
        if (entry != null && entry.target == lookup.target && query.ids.equalsEncoded(index, entry.encodedId, 0)) {
            return readOpenEntry(partition, entry, index);
        }
        // The entry has been packed since its location was read.
        int location = partition.table.findLocation(probe.getTag(key));
        return location > 0
                ? readPackedEntry(partition, partition.table.peekSegment(location), location, index)
                : Outcome.UNUSABLE;
    }

    private Outcome readPackedEntry(PartitionCache partition, byte @Nullable [] segment, int location, int index) {
        int entry = EntryLog.getOffset(location);
        if (segment == null
                || !EntryLog.holdsLocation(segment, location)
                || PackedEntry.getTarget(segment, entry) != lookup.target
                || !query.ids.equalsEncoded(index, segment, PackedEntry.getIdOffset(entry))) {
            return Outcome.ABSENT;
        }
        PackedEntry.recordHit(segment, entry);
        int start = PackedEntry.getValueOffset(segment, entry);
        int end = start + PackedEntry.getValueLength(segment, entry);
        lookup.recordHit(segment, start, end);
        if (!CacheEntry.servesSnapshot(PackedEntry.getTimestamp(segment, entry), query.timestamp)) {
            return Outcome.UNUSABLE;
        }
        return lookup.evaluateValue(partition, segment, start, end, index);
    }

    private Outcome readOpenEntry(PartitionCache partition, OpenEntry entry, int index) {
        CacheEntry state = entry.state;
        if (state.hasBlockingChange(query.timestamp, lookup)) {
            return Outcome.UNUSABLE;
        }
        int credit = entry.credit;
        if (Credits.hasRoom(credit)) {
            entry.credit = credit + Credits.HIT_GAIN;
        }
        byte[] newest = state.getValue(Long.MAX_VALUE);
        lookup.recordHit(newest, 0, newest.length);
        if (!CacheEntry.servesSnapshot(state.baseTimestamp(), query.timestamp)) {
            return Outcome.UNUSABLE;
        }
        byte[] value = state.getValue(query.timestamp);
        return lookup.evaluateValue(partition, value, 0, value.length, index);
    }
}
