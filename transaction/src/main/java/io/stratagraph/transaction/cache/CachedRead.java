package io.stratagraph.transaction.cache;

import io.stratagraph.transaction.read.FrontierRead;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One read through the cache. Its misses go to storage at once. A key that has an entry, but whose partition has yet to close the
 * timestamp, is evaluated after that partition's sync, so the read waits for no other partition.
 */
final class CachedRead implements Runnable {
    private static final int BYTES_PER_WORK_UNIT = 32;

    private final LaneReader lane;
    private final FrontierRead<?> read;
    private final BatchLookup.Query query;

    /** The indexes of the keys for the second run, and the partitions that they still wait for. */
    private @Nullable IntArrayList deferredIndexes;

    private List<PartitionCache> closingPartitions = List.of();
    private @Nullable IntArrayList missedIndexes;
    private int hitCount;

    CachedRead(LaneReader lane, FrontierRead<?> read, BatchLookup.Query query) {
        this.lane = lane;
        this.read = read;
        this.query = query;
    }

    /** Looks up all keys at the first call, and the deferred ones at the second. */
    @Override
    public void run() {
        if (read.isDone()) {
            return;
        }
        IntArrayList indexes = deferredIndexes;
        deferredIndexes = null;
        missedIndexes = null;
        hitCount = 0;
        int startBytes = query.lookup().resultBytes;
        try {
            read.getContext().throwIfCancelled();
            lookUpKeys(indexes);
            read.getContext().recordWork(hitCount + (query.lookup().resultBytes - startBytes) / BYTES_PER_WORK_UNIT);
            lane.countKeys(hitCount, missedIndexes == null ? 0 : missedIndexes.size());
            if (missedIndexes != null) {
                read.readFromStorage(missedIndexes.elements(), missedIndexes.size());
            }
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
        while (!closingPartitions.isEmpty() && !closingPartitions.getLast().isClosing(query.timestamp())) {
            closingPartitions.removeLast();
        }
        return !closingPartitions.isEmpty();
    }

    private void lookUpKeys(@Nullable IntArrayList indexes) {
        BatchLookup batch = lane.batch;
        int keyCount = indexes == null ? query.ids().size() : indexes.size();
        for (int start = 0; start < keyCount; start += BatchLookup.MAX_KEY_COUNT) {
            int count = Math.min(BatchLookup.MAX_KEY_COUNT, keyCount - start);
            for (int key = 0; key < count; key++) {
                batch.keyIndexes[key] = indexes == null ? start + key : indexes.getInt(start + key);
            }
            batch.lookUpKeys(query, lane.cache.streams.getCaches(), count);
            for (int key = 0; key < count; key++) {
                Outcome outcome = batch.outcomes[key];
                if (outcome == Outcome.HIT) {
                    hitCount++;
                } else if (outcome == Outcome.CLOSING && indexes == null) {
                    deferKey(batch.keyIndexes[key], Objects.requireNonNull(batch.partitions[key]));
                } else {
                    addMiss(batch.keyIndexes[key], batch.partitions[key], outcome);
                }
            }
        }
    }

    private void deferKey(int index, PartitionCache partition) {
        if (deferredIndexes == null) {
            deferredIndexes = new IntArrayList(query.ids().size());
            closingPartitions = new ArrayList<>(query.ids().size());
        }
        deferredIndexes.add(index);
        closingPartitions.add(partition);
    }

    private void addMiss(int index, @Nullable PartitionCache partition, Outcome outcome) {
        missedIndexes = missedIndexes == null ? new IntArrayList(4) : missedIndexes;
        missedIndexes.add(index);
        if (outcome == Outcome.ABSENT || outcome == Outcome.TOO_SHORT) {
            boolean isFull = partition != null && partition.table.isFull();
            lane.missQueue.recordMiss(read.getOperation(), query.lookup().target, query.ids(), index, outcome, isFull);
        }
    }
}
