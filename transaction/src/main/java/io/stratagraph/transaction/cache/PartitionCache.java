package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.cache.CachePrefetcher;
import io.stratagraph.runtime.cache.CacheTable;
import io.stratagraph.runtime.cache.ChunkedCache;
import io.stratagraph.runtime.cache.Slice;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries that derive from one uninterrupted change stream: all that the lanes share. Thread-safe; only the cache's loop writes.
 * A new leader, epoch or gap replaces the whole object, so one that a lane still holds stays right for its closed timestamp.
 */
final class PartitionCache {
    private static final int NAMESPACE = ChunkedCache.CHUNK_NAMESPACE + 1;

    final long epoch;
    private final ChunkedCache table;

    /** Raised only after the entries reflect every write that was locked before it was closed. */
    private volatile long closedTimestamp;

    /** The highest timestamp whose sync has ended, whether or not it was closed. */
    private volatile long syncedTimestamp;

    /** False while the last sync has not closed its timestamp, so that no read waits for the next. */
    private volatile boolean isAvailable;

    private volatile Object2IntMap<String> ranks = Object2IntMap.ofEntries();

    PartitionCache(EventLoop loop, long epoch, long capacityBytes) {
        this.epoch = epoch;
        this.table = new ChunkedCache(loop, capacityBytes);
    }

    long getClosedTimestamp() {
        return closedTimestamp;
    }

    /** Returns whether a sync that has been requested for {@code timestamp} is still expected to close it. */
    boolean isClosing(long timestamp) {
        return closedTimestamp < timestamp && syncedTimestamp < timestamp && isAvailable;
    }

    /** Records the end of a sync at {@code timestamp}, which closed {@code newClosedTimestamp}, or 0 if it failed. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One loop writes.
    void finishSync(long timestamp, long newClosedTimestamp) {
        closedTimestamp = Math.max(closedTimestamp, newClosedTimestamp);
        syncedTimestamp = Math.max(syncedTimestamp, timestamp);
        isAvailable = newClosedTimestamp >= timestamp;
    }

    /** Ends all waits, when the cache is discarded. */
    void close() {
        isAvailable = false;
    }

    /** Returns where the partition stores the lists of {@code label} among those of a vertex. */
    int getRank(String label) {
        return ranks.getInt(label);
    }

    int getNameCount() {
        return ranks.size();
    }

    void setNames(List<String> names) {
        Object2IntMap<String> newRanks = new Object2IntOpenHashMap<>();
        names.forEach(name -> newRanks.put(name, newRanks.size()));
        newRanks.defaultReturnValue(newRanks.size());
        ranks = newRanks;
    }

    /** Returns a view of {@code buffer}, to which it copies the entry of {@code key}, or null. Delays the entry's eviction. */
    @Nullable
    CacheEntry readEntry(Slice key, ByteWriter buffer) {
        return copyEntry(key, buffer, true);
    }

    /** Like {@link #readEntry}, without an effect on eviction. */
    @Nullable
    CacheEntry peekEntry(Slice key, ByteWriter buffer) {
        return copyEntry(key, buffer, false);
    }

    private @Nullable CacheEntry copyEntry(Slice key, ByteWriter buffer, boolean isUse) {
        synchronized (this) {
            Slice value = table.get(NAMESPACE, key, isUse);
            if (value == null) {
                return null;
            }
            buffer.truncate(0);
            value.writeTo(buffer);
        }
        return CacheEntry.decode(Slice.of(buffer));
    }

    void prefetchEntry(CachePrefetcher prefetcher, byte[] array, int keyOffset, int keyLength) {
        prefetcher.addKey(table.getTable(), NAMESPACE, array, keyOffset, keyLength);
    }

    /** May return true for an entry that is partly evicted. */
    synchronized boolean mayContain(byte[] array, int keyOffset, int keyLength) {
        return table.contains(NAMESPACE, array, keyOffset, keyLength);
    }

    /** Stores the entry, or else leaves the key absent. */
    synchronized void putEntry(Slice key, Slice encodedEntry) {
        table.put(NAMESPACE, key, encodedEntry, CacheTable.Insertion.EVICTING);
    }

    synchronized void removeEntry(Slice key) {
        table.remove(NAMESPACE, key);
    }

    synchronized long getUsedBytes() {
        return table.getTable().getUsedBytes();
    }
}
