package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.cache.CachePrefetcher;
import io.stratagraph.transaction.read.FrontierRead;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One read through the cache. Its misses go to storage at once. A key that would hit, but whose partition has yet to close the
 * timestamp, is looked up again after that partition's sync, so the read waits for no other partition.
 */
final class CachedRead {
    /** Further keys are read from storage, whose reads charge their results to the request's memory. */
    private static final int MAX_RESULT_BYTES = 128 << 10;

    private static final int BYTES_PER_WORK_UNIT = 32;

    private final LaneReader lane;
    private final FrontierRead<?> read;
    private final KeyLookup lookup;
    private final long epoch;
    private final ElementId[] ids;

    /** The indexes of the keys for the second lookup, and their partitions; null without any. */
    private @Nullable IntArrayList deferredIndexes;

    private @Nullable Queue<PartitionCache> closingPartitions;
    private @Nullable IntArrayList missedIndexes;
    private int resultBytes;

    CachedRead(LaneReader lane, FrontierRead<?> read, KeyLookup lookup, long epoch) {
        this.lane = lane;
        this.read = read;
        this.lookup = lookup;
        this.epoch = epoch;
        this.ids = read.getIds().toArray(new ElementId[0]);
    }

    /** Looks up all keys at the first call, and the deferred ones at the second. */
    void lookUpKeys() {
        IntArrayList indexes = deferredIndexes;
        deferredIndexes = null;
        int startBytes = resultBytes;
        int hitCount = 0;
        int batchSize = CachePrefetcher.MAX_KEY_COUNT / lookup.getEntryCount();
        try {
            read.getContext().throwIfCancelled();
            for (int count = 0; count < (indexes == null ? ids.length : indexes.size()); count++) {
                if (indexes == null && ids.length > 1 && count % batchSize == 0) {
                    prefetchEntries(count, Math.min(ids.length, count + batchSize));
                }
                hitCount += lookUpKey(indexes == null ? count : indexes.getInt(count), indexes == null) ? 1 : 0;
            }
            read.getContext().recordWork(hitCount + (resultBytes - startBytes) / BYTES_PER_WORK_UNIT);
            lane.cache.metrics.hits.increment(hitCount);
            readMisses();
        } catch (RuntimeException e) {
            read.completeExceptionally(e);
            return;
        }
        if (deferredIndexes != null) {
            lane.waitForPartitions(this);
        }
        read.finishKeys(hitCount);
    }

    boolean isWaiting() {
        while (closingPartitions != null && !closingPartitions.isEmpty()) {
            if (closingPartitions.element().isClosing(read.getTimestamp())) {
                return true;
            }
            closingPartitions.remove();
        }
        return false;
    }

    private @Nullable PartitionCache findPartition(ElementId id) {
        return lane.cache.streams.findCache(read.getSlots().getPartition(id.getSlot()));
    }

    private void prefetchEntries(int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            PartitionCache partition = findPartition(ids[index]);
            for (int entryIndex = 0; partition != null && entryIndex < lookup.getEntryCount(); entryIndex++) {
                ByteWriter key = lookup.createKey(ids[index], entryIndex);
                partition.prefetchEntry(lane.prefetcher, key.getBuffer(), 0, key.getSize());
            }
        }
        lane.prefetcher.loadEntries();
    }

    /** Returns whether the key has its value. */
    private boolean lookUpKey(int index, boolean mayDefer) {
        ElementId id = ids[index];
        PartitionCache partition = findPartition(id);
        Outcome outcome = partition == null ? Outcome.ABSENT : Outcome.UNUSABLE;
        if (partition != null && partition.epoch == epoch && resultBytes < MAX_RESULT_BYTES) {
            // In this order, a sync that ends meanwhile causes no miss, and the entry is read after its events are
            // applied.
            boolean isClosing = mayDefer && partition.isClosing(read.getTimestamp());
            boolean isClosed = partition.getClosedTimestamp() >= read.getTimestamp();
            ByteWriter result = lane.resultBuffer;
            result.truncate(0);
            outcome = lookup.writeResult(partition, id, read.getTimestamp(), result);
            if (outcome == Outcome.HIT && isClosed) {
                resultBytes += result.getSize();
                read.getResults().readValue(index, new ByteReader(result.getBuffer(), 0, result.getSize()));
                return true;
            }
            if (outcome == Outcome.HIT && isClosing) {
                deferKey(index, partition);
                return false;
            }
        }
        lane.recordMiss(read.getOperation(), lookup, id, outcome == Outcome.HIT ? Outcome.UNUSABLE : outcome);
        missedIndexes = missedIndexes == null ? new IntArrayList() : missedIndexes;
        missedIndexes.add(index);
        return false;
    }

    private void deferKey(int index, PartitionCache partition) {
        if (deferredIndexes == null || closingPartitions == null) {
            deferredIndexes = new IntArrayList(1);
            closingPartitions = new ArrayDeque<>(1);
        }
        deferredIndexes.add(index);
        closingPartitions.add(partition);
    }

    private void readMisses() {
        IntArrayList indexes = missedIndexes;
        missedIndexes = null;
        if (indexes == null) {
            return;
        }
        lane.cache.metrics.misses.increment(indexes.size());
        read.readFromStorage(indexes.elements(), indexes.size());
    }
}
