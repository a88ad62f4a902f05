package io.stratagraph.transaction.cache;

import io.stratagraph.transaction.read.FrontierRead;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read through the cache. Its misses go to storage at once. A key that has an entry, but whose partition has yet to close the
 * timestamp, is evaluated after that partition's sync, so the read waits for no other partition.
 */
final class CachedRead implements Runnable, BatchLookup.MissListener {
    private static final int BYTES_PER_WORK_UNIT = 32;

    private final LaneReader lane;
    private final FrontierRead<?> read;
    private final BatchLookup.Query query;

    /** The indexes of the keys for the second run, and the partitions that they still wait for. */
    private @Nullable IntArrayList deferredIndexes;

    private List<PartitionCache> closingPartitions = List.of();
    private @Nullable IntArrayList missedIndexes;
    private boolean hasWaited;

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
        hasWaited = indexes != null;
        int hitCount;
        int startRejectedCount = query.lookup().rejectedCount;
        int startBytes = query.lookup().resultBytes;
        try {
            read.getContext().throwIfCancelled();
            hitCount = lookUpKeys(indexes);
            read.getContext().recordWork(hitCount + (query.lookup().resultBytes - startBytes) / BYTES_PER_WORK_UNIT);
            lane.countKeys(
                    hitCount,
                    query.lookup().rejectedCount - startRejectedCount,
                    missedIndexes == null ? 0 : missedIndexes.size());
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

    @Override
    public void onMiss(int index, Outcome outcome, @Nullable PartitionCache partition) {
        if (outcome == Outcome.CLOSING && partition != null && !hasWaited) {
            deferKey(index, partition);
        } else {
            addMiss(index, partition, outcome);
        }
    }

    /** Returns the number of hits among the keys at {@code indexes}, or among all if that is null. */
    private int lookUpKeys(@Nullable IntArrayList indexes) {
        int keyCount = indexes == null ? query.ids().size() : indexes.size();
        BatchLookup batch = new BatchLookup(query, lane.cache.streams.getCaches(), keyCount, this);
        lane.sections.beginSection();
        try {
            for (int key = 0; key < keyCount; key++) {
                batch.addKey(indexes == null ? key : indexes.getInt(key));
            }
            return batch.finishKeys();
        } finally {
            lane.sections.endSection();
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
            ReplicatedFilter filter = query.lookup().filter;
            MatchSet matches = partition == null || filter == null ? null : partition.findMatchSet(filter);
            boolean isRare = matches != null && matches.servesSnapshot(query.timestamp());
            if (isRare || lane.admitsAllKeys) {
                lane.missQueue.recordMiss(
                        read.getOperation(), query.lookup().target, query.ids(), index, outcome, isFull, isRare);
            }
        }
    }
}
