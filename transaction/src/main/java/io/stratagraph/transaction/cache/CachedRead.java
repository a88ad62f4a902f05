package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.cache.CachePrefetcher;
import io.stratagraph.transaction.read.CachedReads;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One read through the cache. Its misses go to storage at once. A key that would hit, but whose partition has yet to close the
 * timestamp, is looked up again after that partition's sync, so the read waits for no other partition.
 */
final class CachedRead<V extends @Nullable Object> extends CompletableFuture<List<V>> {
    /** Further keys are read from storage, whose reads charge their results to the request's memory. */
    private static final int MAX_RESULT_BYTES = 128 << 10;

    private static final int BYTES_PER_WORK_UNIT = 32;

    private final LaneReader lane;
    private final CachedReads.Read<V> read;
    private final KeyLookup lookup;
    private final long epoch;
    private final ElementId[] ids;
    private final @Nullable Object[] values;

    /** The indexes of the keys for the second lookup, and their partitions; null without any. */
    private @Nullable IntArrayList deferredIndexes;

    private @Nullable Queue<PartitionCache> closingPartitions;
    private @Nullable IntArrayList missedIndexes;
    private int remainingCount;
    private int resultBytes;

    CachedRead(LaneReader lane, CachedReads.Read<V> read, KeyLookup lookup, long epoch) {
        this.lane = lane;
        this.read = read;
        this.lookup = lookup;
        this.epoch = epoch;
        this.ids = read.ids().toArray(new ElementId[0]);
        this.values = new Object[ids.length];
        this.remainingCount = values.length;
    }

    /** Looks up all keys at the first call, and the deferred ones at the second. */
    void lookUpKeys() {
        IntArrayList indexes = deferredIndexes;
        deferredIndexes = null;
        int startBytes = resultBytes;
        int hitCount = 0;
        int batchSize = CachePrefetcher.MAX_KEY_COUNT / lookup.getEntryCount();
        try {
            read.context().throwIfCancelled();
            for (int count = 0; count < (indexes == null ? values.length : indexes.size()); count++) {
                if (indexes == null && ids.length > 1 && count % batchSize == 0) {
                    prefetchEntries(count, Math.min(ids.length, count + batchSize));
                }
                hitCount += lookUpKey(indexes == null ? count : indexes.getInt(count), indexes == null) ? 1 : 0;
            }
            read.context().recordWork(hitCount + (resultBytes - startBytes) / BYTES_PER_WORK_UNIT);
            lane.cache.metrics.hits.increment(hitCount);
            readMisses();
        } catch (RuntimeException e) {
            completeExceptionally(e);
            return;
        }
        if (deferredIndexes != null) {
            lane.waitForPartitions(this);
        }
        finishKeys(hitCount);
    }

    boolean isWaiting() {
        while (closingPartitions != null && !closingPartitions.isEmpty()) {
            if (closingPartitions.element().isClosing(read.timestamp())) {
                return true;
            }
            closingPartitions.remove();
        }
        return false;
    }

    private @Nullable PartitionCache findPartition(ElementId id) {
        return lane.cache.streams.findCache(read.slots().getPartition(id.getSlot()));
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
            boolean isClosing = mayDefer && partition.isClosing(read.timestamp());
            boolean isClosed = partition.getClosedTimestamp() >= read.timestamp();
            ByteWriter result = lane.resultBuffer;
            result.truncate(0);
            outcome = lookup.writeResult(partition, id, read.timestamp(), result);
            if (outcome == Outcome.HIT && isClosed) {
                resultBytes += result.getSize();
                values[index] = read.valueDecoder().apply(new ByteReader(result.getBuffer(), 0, result.getSize()), id);
                return true;
            }
            if (outcome == Outcome.HIT && isClosing) {
                deferKey(index, partition);
                return false;
            }
        }
        lane.recordMiss(read.operation(), lookup, id, outcome == Outcome.HIT ? Outcome.UNUSABLE : outcome);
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
        List<ElementId> missedIds = new ArrayList<>(indexes.size());
        indexes.forEach(index -> missedIds.add(ids[index]));
        read.storageReader().apply(missedIds).whenComplete((loaded, error) -> {
            if (error != null) {
                completeExceptionally(Futures.unwrap(error));
                return;
            }
            for (int count = 0; count < indexes.size(); count++) {
                values[indexes.getInt(count)] = loaded.get(count);
            }
            finishKeys(indexes.size());
        });
    }

    @SuppressWarnings("unchecked")
    private void finishKeys(int count) {
        remainingCount -= count;
        if (remainingCount == 0) {
            complete((List<V>) Arrays.asList(values));
        }
    }
}
