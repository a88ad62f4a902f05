package io.stratagraph.transaction.cache;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.stream.ChangeEvents;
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

    /** An entry that has a committed change at {@code commitTimestamp}. */
    private record ChangedKey(byte[] key, long commitTimestamp) {}

    final PartitionCache cache;
    private final CacheOptions options;
    private final long retention;

    /** The cached keys of each pending transaction. One that changes no cached key has no object. */
    private final Long2ObjectMap<List<byte[]>> pendingKeys = new Long2ObjectOpenHashMap<>();

    private final Queue<ChangedKey> changedKeys = new ArrayDeque<>();
    private final ByteWriter readBuffer = new ByteWriter();
    private final ByteWriter writeBuffer = new ByteWriter();

    CacheUpdater(PartitionCache cache, CacheOptions options) {
        this.cache = cache;
        this.options = options;
        this.retention = Timestamps.fromNanos(options.retention().toNanos());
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
        return cache.peekEntry(Slice.of(key), readBuffer);
    }

    /** Makes {@code key} collect the changes that are locked from now on. */
    void beginFill(byte[] key, long fillId) {
        putEntry(key, new CacheEntry(CacheEntry.State.FILLING, fillId, Slice.EMPTY, List.of()));
    }

    /**
     * Makes the entry of the fill ready, unless it has been removed.
     *
     * @param timestamp above the commit of every write to {@code key} that was locked before {@link #beginFill}
     * @param base the value at {@code timestamp}, or null if it is too large
     */
    void finishFill(byte[] key, long fillId, long timestamp, @Nullable Slice base) {
        CacheEntry entry = findFill(key, fillId);
        if (entry != null && (base == null || base.length() > MAX_BASE_BYTES)) {
            putEntry(key, new CacheEntry(CacheEntry.State.OVERSIZED, 0, Slice.EMPTY, List.of()));
        } else if (entry != null) {
            putAndScheduleMerge(key, entry.withBase(timestamp, Objects.requireNonNull(base)));
        }
    }

    void cancelFill(byte[] key, long fillId) {
        if (findFill(key, fillId) != null) {
            cache.removeEntry(Slice.of(key));
        }
    }

    /** Returns whether an entry holds overwritten values, which {@link #mergeOldChanges} removes as the closed timestamp advances. */
    boolean hasUnmergedChanges() {
        return !changedKeys.isEmpty();
    }

    void mergeOldChanges() {
        long horizon = cache.getClosedTimestamp() - retention;
        while (!changedKeys.isEmpty() && changedKeys.element().commitTimestamp <= horizon) {
            byte[] key = changedKeys.remove().key;
            CacheEntry entry = findEntry(key);
            CacheEntry merged = entry == null ? null : tryMerge(key, entry, horizon);
            if (merged != null) {
                putEntry(key, merged);
            }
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
        Mutation mutation = ChangeEvents.MUTATION_CODEC.decode(encodedMutation.newReader());
        if (entry.state() == CacheEntry.State.READY
                && !ChangeEvents.isRowKey(key)
                && CachedList.decode(entry.base()).isPastEnd(mutation)) {
            return;
        }
        int scope =
                mutation instanceof Mutation.SetProperty write ? Change.computeScope(write.key()) : Change.WHOLE_ENTRY;
        entry = entry.withChange(new Change(transactionId, minCommitTimestamp, false, scope, encodedMutation));
        if (entry.changes().size() > options.maxChangeCount()) {
            entry = Objects.requireNonNullElse(tryMerge(key, entry, cache.getClosedTimestamp()), entry);
        }
        putEntry(key, entry);
        List<byte[]> keys = pendingKeys.computeIfAbsent(transactionId, _ -> new ArrayList<>(2));
        if (keys.isEmpty() || !Arrays.equals(keys.getLast(), key)) {
            keys.add(key);
        }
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

    private @Nullable CacheEntry findFill(byte[] key, long fillId) {
        CacheEntry entry = findEntry(key);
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
        if (entry.changes().size() > options.maxChangeCount() || entry.base().length() > MAX_BASE_BYTES) {
            cache.removeEntry(Slice.of(key));
            return;
        }
        writeBuffer.truncate(0);
        entry.writeTo(writeBuffer);
        cache.putEntry(Slice.of(key), Slice.of(writeBuffer));
    }
}
