package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.storage.partition.state.PartitionState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A leader's pending transactions, by id and by the vertices and claims that they read or write. Followers keep none: a
 * new leader builds it from the prepare records.
 */
public final class LockTable {
    /** The maps shrink back to this after a large transaction, and so stay in the processor's cache. */
    private static final int EXPECTED_ENTRY_COUNT = 128;

    private final Long2ObjectLinkedOpenHashMap<PendingTransaction> transactions =
            new Long2ObjectLinkedOpenHashMap<>(EXPECTED_ENTRY_COUNT);

    private final Map<Object, KeyLocks> locksByKey = new Object2ObjectOpenHashMap<>(EXPECTED_ENTRY_COUNT);

    private final WriterFilter writerFilter = new WriterFilter();
    private final EdgeKeySource edgeKeys;
    private long addedCount;

    public LockTable(PartitionState state) {
        this(new EdgeKeySource.Stored(state));
    }

    LockTable(EdgeKeySource edgeKeys) {
        this.edgeKeys = edgeKeys;
    }

    /** Transactions are added in the order of their {@code minCommitTimestamp}. */
    public void add(PendingTransaction transaction) {
        long timestamp = transaction.prepared.getMinCommitTimestamp();
        long newestTimestamp = getNewestTimestamp();
        if (timestamp < newestTimestamp) {
            throw new IllegalStateException("A lock with minCommitTimestamp=%d follows one with minCommitTimestamp=%d"
                    .formatted(timestamp, newestTimestamp));
        }
        transactions.put(transaction.prepared.getId(), transaction);
        addedCount++;
        for (AccessSet accessSet : transaction.accessSets) {
            accessSet.setOwner(transaction, addedCount);
            locksByKey.computeIfAbsent(accessSet.key, _ -> new KeyLocks()).add(accessSet);
            accessSet.countWrites(writerFilter, 1);
        }
    }

    public void remove(PendingTransaction transaction) {
        transactions.remove(transaction.prepared.getId());
        for (AccessSet accessSet : transaction.accessSets) {
            KeyLocks locks = accessSet.getLocks();
            locks.remove(accessSet);
            accessSet.countWrites(writerFilter, -1);
            if (locks.isEmpty()) {
                locksByKey.remove(accessSet.key);
            }
        }
    }

    @Nullable
    public PendingTransaction find(long transactionId) {
        return transactions.get(transactionId);
    }

    /** Returns a view of the pending transactions, oldest first. */
    public Collection<PendingTransaction> getAll() {
        return transactions.values();
    }

    /** Returns the transactions that may be visible at {@code timestamp} but not at {@code knownTimestamp}, oldest first. Visits no older ones. */
    public List<PendingTransaction> listNewlyVisible(long knownTimestamp, long timestamp) {
        if (transactions.isEmpty() || timestamp <= knownTimestamp) {
            return List.of();
        }
        List<PendingTransaction> visible = new ArrayList<>();
        for (LongBidirectionalIterator ids = transactions.keySet().iterator(transactions.lastLongKey());
                ids.hasPrevious(); ) {
            PendingTransaction transaction = transactions.get(ids.previousLong());
            if (transaction.mayBeVisibleAt(knownTimestamp)) {
                break;
            }
            if (transaction.mayBeVisibleAt(timestamp)) {
                visible.add(transaction);
            }
        }
        return visible.reversed();
    }

    /** Returns the highest {@code minCommitTimestamp}, or 0. */
    public long getNewestTimestamp() {
        return transactions.isEmpty()
                ? 0
                : transactions.get(transactions.lastLongKey()).prepared.getMinCommitTimestamp();
    }

    /** Returns the lowest {@code minCommitTimestamp} of the transactions with mutations, or {@link Long#MAX_VALUE}. */
    public long getOldestWriteTimestamp() {
        for (PendingTransaction transaction : transactions.values()) {
            if (!transaction.prepared.getMutations().isEmpty()) {
                return transaction.prepared.getMinCommitTimestamp();
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns an access set in the table that conflicts with one of {@code requested}, or null. */
    @Nullable
    public AccessSet findConflict(List<AccessSet> requested) {
        for (AccessSet accessSet : requested) {
            KeyLocks locks = locksByKey.get(accessSet.key);
            AccessSet conflict = locks == null ? null : locks.findConflict(accessSet);
            if (conflict != null) {
                return conflict;
            }
        }
        return null;
    }

    /**
     * Returns a pending write to the properties of a vertex whose properties {@code requested} writes too, if the pending writes
     * to it may exceed its {@code freeBytes}. Otherwise returns null.
     */
    @Nullable
    public AccessSet findSizeConflict(List<AccessSet> requested, ToLongFunction<ElementId> freeBytes) {
        for (AccessSet accessSet : requested) {
            KeyLocks locks = accessSet.writesKind(LockScope.PROPERTIES) ? locksByKey.get(accessSet.key) : null;
            long pendingBytes = locks == null ? 0 : locks.getPropertyWriteBytes();
            if (locks != null && pendingBytes > 0 && pendingBytes > freeBytes.applyAsLong((ElementId) accessSet.key)) {
                return locks.findNewest(
                        List.of(LockScope.PROPERTY_WRITES),
                        Long.MAX_VALUE,
                        held -> held.writesKind(LockScope.PROPERTIES));
            }
        }
        return null;
    }

    /** Returns a pending first mark of a vertex whose mark one of {@code mutations} renews, or null. It may already be acknowledged. */
    public @Nullable AccessSet findPendingMark(List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.MarkVertex mark && mark.isRenewal()) {
                KeyLocks locks = locksByKey.get(mark.vertex());
                Mutation firstMark = new Mutation.MarkVertex(mark.vertex(), false);
                AccessSet marker = locks == null
                        ? null
                        : locks.findNewest(
                                List.of(LockScope.PROPERTY_WRITES),
                                Long.MAX_VALUE,
                                held -> held.getWrites().contains(firstMark));
                if (marker != null) {
                    return marker;
                }
            }
        }
        return null;
    }

    /** Returns whether {@code predicate}, which rejects the access sets that do not write {@code key}, accepts one on {@code vertex}. */
    boolean hasPropertyWriter(ElementId vertex, String key, Predicate<AccessSet> predicate) {
        KeyLocks locks = locksByKey.get(vertex);
        List<LockScope> scopes = List.of(new LockScope(true, LockScope.PROPERTIES, key));
        return locks != null && locks.findNewest(scopes, Long.MAX_VALUE, predicate) != null;
    }

    /** Returns false if no transaction writes a key whose hash code is {@code keyHash}. */
    public boolean mayHaveWriter(int keyHash) {
        return writerFilter.mayContainKey(keyHash);
    }

    /** Returns false if no transaction writes what {@code template} reads at a key whose hash code is {@code keyHash}. */
    public boolean mayHaveWriter(int keyHash, ReadOperation template) {
        if (template instanceof ReadOperation.Vertices read) {
            return writerFilter.mayContainScope(keyHash, LockScope.listWriteScopes(read.query()));
        }
        return template instanceof ReadOperation.Adjacency read
                ? writerFilter.mayContainScope(keyHash, LockScope.listWriteScopes(read.query()))
                : mayHaveWriter(keyHash);
    }

    /** Returns a transaction whose commit could change the result of {@code operation}, or null. */
    @Nullable
    public PendingTransaction findBlockingWriter(ReadOperation operation, long readTimestamp) {
        return findBlockingWriter(operation, readTimestamp, _ -> true);
    }

    /**
     * Like the other overload, but skips the access sets on vertices that {@code isBlocking} rejects. If the result is null, it has
     * tested each of them that could change the result, perhaps more than once.
     */
    @Nullable
    public PendingTransaction findBlockingWriter(
            ReadOperation operation, long readTimestamp, Predicate<AccessSet> isBlocking) {
        if (transactions.isEmpty()) {
            return null;
        }
        return switch (operation) {
            case ReadOperation.Vertices read ->
                findWriter(
                        read.ids(),
                        (_, locks) -> locks.findNewest(
                                LockScope.listWriteScopes(read.query()),
                                readTimestamp,
                                held -> held.changes(read.query()) && isBlocking.test(held)));
            case ReadOperation.Adjacency read ->
                findWriter(
                        read.ids(), (vertex, locks) -> findEdgeWriter(locks, read, vertex, readTimestamp, isBlocking));
            case ReadOperation.Claims read ->
                findWriter(
                        read.keys(),
                        (_, locks) -> locks.findNewest(
                                List.of(LockScope.EXISTENCE_WRITES),
                                readTimestamp,
                                held -> held.writesKind(LockScope.EXISTENCE)));
            case ReadOperation.VertexScan _, ReadOperation.EdgeScan _, ReadOperation.EdgeCount _ ->
                findAnyWriter(readTimestamp);
        };
    }

    /** Returns any transaction that may commit a write at or below {@code readTimestamp}, or null. */
    @Nullable
    public PendingTransaction findAnyWriter(long readTimestamp) {
        for (PendingTransaction transaction : transactions.values()) {
            if (transaction.mayBeVisibleAt(readTimestamp)
                    && !transaction.prepared.getMutations().isEmpty()) {
                return transaction;
            }
        }
        return null;
    }

    private <K> @Nullable PendingTransaction findWriter(
            List<K> keys, BiFunction<K, KeyLocks, @Nullable AccessSet> search) {
        for (K key : keys) {
            KeyLocks locks = locksByKey.get(key);
            AccessSet writer = locks == null ? null : search.apply(key, locks);
            if (writer != null) {
                return writer.getOwner();
            }
        }
        return null;
    }

    /** The vertex with the most edges also has the most pending ones, and those past the limit of {@code read} are ignored. */
    private @Nullable AccessSet findEdgeWriter(
            KeyLocks locks,
            ReadOperation.Adjacency read,
            ElementId vertex,
            long readTimestamp,
            Predicate<AccessSet> isBlocking) {
        List<LockScope> scopes = LockScope.listWriteScopes(read.query());
        AccessSet newest =
                locks.findNewest(scopes, readTimestamp, held -> held.changes(read.query()) && isBlocking.test(held));
        byte[] limitKey = newest == null ? null : edgeKeys.findLimitKey(read, vertex, readTimestamp);
        if (limitKey == null) {
            return newest;
        }
        for (LockScope scope : scopes) {
            AccessSetList writers = locks.findList(scope);
            AccessSet writer = writers == null
                    ? null
                    : writers.findEdgeWriter(scope, limitKey, readTimestamp, edgeKeys, isBlocking);
            if (writer != null) {
                return writer;
            }
        }
        return null;
    }
}
