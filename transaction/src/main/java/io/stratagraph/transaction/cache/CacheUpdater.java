package io.stratagraph.transaction.cache;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.runtime.cache.CachePrefetcher;
import io.stratagraph.runtime.cache.Slice;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Makes all changes to the entries of one {@link PartitionCache}: it records events as {@link Change}s, and merges those into the base
 * once no recent snapshot precedes them. Removing an entry is always safe. Performs no I/O.
 */
final class CacheUpdater implements ChangeEvents.Listener {
    static final int MAX_BASE_BYTES = 16 << 10;

    /** A fill of a long list cannot tell yet which changes lie past its end, so it keeps this many times the usual number. */
    private static final int FILL_CHANGE_FACTOR = 16;

    /** A property with more than this fraction of a row's allowed changes is excluded, so that the other properties stay cached. */
    private static final int HOT_PROPERTY_DIVISOR = 4;

    /** A row with an excluded property is removed after this time, since the property may have become quiet or been erased. */
    private static final long EXCLUSION_LENGTH = Timestamps.fromMillis(10_000);

    /** An entry that has a committed change, or an exclusion, at {@code timestamp}. */
    private record ChangedKey(byte[] key, long timestamp) {}

    final PartitionCache cache;
    private final CacheOptions options;
    private final long retention;

    /** The cached keys of each pending transaction. One that changes no cached key has no object. */
    private final Long2ObjectMap<List<byte[]>> pendingKeys = new Long2ObjectOpenHashMap<>();

    private final Queue<ChangedKey> changedKeys = new ArrayDeque<>();
    private final Queue<ChangedKey> excludedKeys = new ArrayDeque<>();

    /** The filling entries by the id of their fill. The table has only an empty copy of each, whose eviction ends the fill. */
    private final Long2ObjectMap<CacheEntry> fills = new Long2ObjectOpenHashMap<>();

    private final CachePrefetcher prefetcher = new CachePrefetcher();
    private final ChangeEvents.Listener prefetchListener;
    private final ByteWriter readBuffer = new ByteWriter();
    private final ByteWriter writeBuffer = new ByteWriter();

    CacheUpdater(PartitionCache cache, CacheOptions options) {
        this.cache = cache;
        this.options = options;
        this.prefetchListener = (_, _, events, keyOffset, keyLength, _, _) ->
                cache.prefetchEntry(prefetcher, events, keyOffset, keyLength);
        this.retention = Timestamps.fromNanos(options.retention().toNanos());
    }

    /** Applies {@code events} from {@code offset} on. A first pass overlaps the memory accesses for their keys. */
    void applyEvents(byte[] events, int offset) {
        ChangeEvents.readEvents(events, offset, prefetchListener);
        prefetcher.loadEntries();
        ChangeEvents.readEvents(events, offset, this);
    }

    @Override
    public void onLocked(
            long transactionId,
            long minCommitTimestamp,
            byte[] events,
            int keyOffset,
            int keyLength,
            int mutationOffset,
            int mutationLength) {
        if (cache.mayContain(events, keyOffset, keyLength)) {
            addChange(
                    Arrays.copyOfRange(events, keyOffset, keyOffset + keyLength),
                    transactionId,
                    minCommitTimestamp,
                    new Slice(events, mutationOffset, mutationLength));
        }
    }

    @Override
    public void onReleased(long transactionId, long commitTimestamp) {
        List<byte[]> keys = pendingKeys.remove(transactionId);
        if (keys == null) {
            return;
        }
        for (byte[] key : keys) {
            CacheEntry entry = findEntry(key);
            if (entry != null) {
                Long outcome = commitTimestamp == ChangeEvents.ABORTED ? null : commitTimestamp;
                putAndScheduleMerge(key, entry.withOutcome(transactionId, outcome));
            }
        }
    }

    /** Returns a view that is valid until the next call of any method. */
    @Nullable
    CacheEntry findEntry(byte[] key) {
        CacheEntry entry = cache.peekEntry(Slice.of(key), readBuffer);
        return entry != null && entry.state() == CacheEntry.State.FILLING ? fills.get(entry.baseTimestamp()) : entry;
    }

    /** Makes {@code key} collect the changes that are locked from now on. */
    void beginFill(byte[] key, long fillId) {
        CacheEntry entry = new CacheEntry(CacheEntry.State.FILLING, fillId, Slice.EMPTY, List.of());
        fills.put(fillId, entry);
        writeEntry(key, entry);
    }

    /**
     * Makes the entry of the fill ready, unless it has been removed.
     *
     * @param timestamp above the commit of every write to {@code key} that was locked before {@link #beginFill}
     * @param base the value at {@code timestamp}, or null if it is too large
     */
    void finishFill(byte[] key, long fillId, long timestamp, @Nullable Slice base) {
        CacheEntry entry = takeFill(key, fillId);
        if (entry != null && (base == null || base.length() > MAX_BASE_BYTES)) {
            putEntry(key, new CacheEntry(CacheEntry.State.OVERSIZED, 0, Slice.EMPTY, List.of()));
        } else if (entry != null) {
            CacheEntry ready = entry.withBase(timestamp, Objects.requireNonNull(base));
            putAndScheduleMerge(key, ready.withoutChanges(change -> isPastEnd(key, ready, change)));
        }
    }

    void cancelFill(byte[] key, long fillId) {
        if (takeFill(key, fillId) != null) {
            cache.removeEntry(Slice.of(key));
        }
    }

    /** Returns whether an entry holds overwritten values, which {@link #mergeOldChanges} removes as the closed timestamp advances. */
    boolean hasUnmergedChanges() {
        return !changedKeys.isEmpty() || !excludedKeys.isEmpty();
    }

    void mergeOldChanges() {
        long horizon = cache.getClosedTimestamp() - retention;
        while (!changedKeys.isEmpty() && changedKeys.element().timestamp <= horizon) {
            byte[] key = changedKeys.remove().key;
            CacheEntry entry = findEntry(key);
            CacheEntry merged = entry == null ? null : tryMerge(key, entry, horizon);
            if (merged != null) {
                putEntry(key, merged);
            }
        }
        while (!excludedKeys.isEmpty() && excludedKeys.element().timestamp <= horizon - EXCLUSION_LENGTH) {
            cache.removeEntry(Slice.of(excludedKeys.remove().key));
        }
    }

    private void addChange(byte[] key, long transactionId, long minCommitTimestamp, Slice encodedMutation) {
        CacheEntry entry = findEntry(key);
        if (entry == null || entry.state() == CacheEntry.State.OVERSIZED) {
            return;
        }
        if (encodedMutation.isEmpty()) {
            cache.removeEntry(Slice.of(key));
            return;
        }
        int scope = ChangeEvents.isRowKey(key)
                        && ChangeEvents.MUTATION_CODEC.decode(encodedMutation.newReader())
                                instanceof Mutation.SetProperty write
                ? Change.computeScope(write.key())
                : Change.WHOLE_ENTRY;
        Change change = new Change(transactionId, minCommitTimestamp, false, scope, encodedMutation);
        if (entry.isExcluded(scope) || isPastEnd(key, entry, change)) {
            return;
        }
        if (scope != Change.WHOLE_ENTRY
                && entry.countChanges(scope) > options.maxChangeCount() / HOT_PROPERTY_DIVISOR) {
            excludedKeys.add(new ChangedKey(key, cache.getClosedTimestamp()));
            putEntry(
                    key,
                    entry.withoutChanges(other -> other.scope() == scope).withChange(Change.createExclusion(scope)));
            return;
        }
        entry = entry.withChange(change);
        if (entry.changes().size() > options.maxChangeCount()) {
            entry = Objects.requireNonNullElse(tryMerge(key, entry, cache.getClosedTimestamp()), entry);
        }
        putEntry(key, entry);
        List<byte[]> keys = pendingKeys.computeIfAbsent(transactionId, _ -> new ArrayList<>(2));
        if (keys.isEmpty() || !Arrays.equals(keys.getLast(), key)) {
            keys.add(key);
        }
    }

    private static boolean isPastEnd(byte[] key, CacheEntry entry, Change change) {
        if (entry.state() != CacheEntry.State.READY || ChangeEvents.isRowKey(key)) {
            return false;
        }
        CachedList list = CachedList.decode(entry.base());
        return list.isTruncated() && list.isPastEnd(change.decodeMutation());
    }

    /** Merges the changes through {@code horizon}, which must be closed, that no pending one can precede. Returns null without any. */
    private @Nullable CacheEntry tryMerge(byte[] key, CacheEntry entry, long horizon) {
        long timestamp = entry.findLastCommit(Math.min(horizon, entry.findFirstPending() - 1));
        if (timestamp == 0 || entry.state() != CacheEntry.State.READY) {
            return null;
        }
        List<Mutation> mutations = Objects.requireNonNull(entry.listMutations(timestamp, _ -> true, _ -> false));
        return entry.withBase(
                timestamp,
                ChangeEvents.isRowKey(key)
                        ? CachedRow.applyMutations(entry.base(), mutations)
                        : CachedList.decode(entry.base())
                                .applyMutations(mutations, options.longListLength())
                                .encode());
    }

    private @Nullable CacheEntry takeFill(byte[] key, long fillId) {
        CacheEntry entry = findEntry(key);
        fills.remove(fillId);
        return entry != null && entry.state() == CacheEntry.State.FILLING && entry.baseTimestamp() == fillId
                ? entry
                : null;
    }

    private void putAndScheduleMerge(byte[] key, CacheEntry entry) {
        long lastCommit = entry.findLastCommit(Long.MAX_VALUE);
        if (lastCommit != 0) {
            changedKeys.add(new ChangedKey(key, lastCommit));
        }
        putEntry(key, entry);
    }

    private void putEntry(byte[] key, CacheEntry entry) {
        boolean isFilling = entry.state() == CacheEntry.State.FILLING;
        if (entry.changes().size() > options.maxChangeCount() * (isFilling ? FILL_CHANGE_FACTOR : 1)
                || entry.base().length() > MAX_BASE_BYTES) {
            cache.removeEntry(Slice.of(key));
        } else if (isFilling) {
            fills.put(entry.baseTimestamp(), entry);
        } else {
            writeEntry(key, entry);
        }
    }

    private void writeEntry(byte[] key, CacheEntry entry) {
        writeBuffer.truncate(0);
        entry.writeTo(writeBuffer);
        cache.putEntry(Slice.of(key), Slice.of(writeBuffer));
    }
}
