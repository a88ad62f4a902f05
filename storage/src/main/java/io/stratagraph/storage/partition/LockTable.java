package io.stratagraph.storage.partition;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.storage.graph.GraphStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's pending transactions, by id and by the vertices and claims that they read or write. Followers keep none: a
 * new leader builds it from the prepare records.
 */
final class LockTable {
    private static final int FILTER_SIZE = 512;

    private final Long2ObjectMap<PendingTransaction> transactions = new Long2ObjectLinkedOpenHashMap<>();

    private final Map<Object, KeyLocks> locksByKey = new HashMap<>();

    /** The number of footprints per hash of their key. It stays in the processor's cache, and clears most reads. */
    private final int[] footprintCounts = new int[FILTER_SIZE];

    private final BiFunction<ReadOperation.Adjacency, Long, Predicate<EdgeRecord>> limitTestFactory;

    /** @param limitTestFactory see {@link GraphStore#createLimitTest} */
    LockTable(BiFunction<ReadOperation.Adjacency, Long, Predicate<EdgeRecord>> limitTestFactory) {
        this.limitTestFactory = limitTestFactory;
    }

    /** Transactions are added in the order of their {@code minCommitTimestamp}. */
    void add(PendingTransaction transaction) {
        transactions.put(transaction.prepared.getId(), transaction);
        for (Footprint footprint : transaction.footprints) {
            footprint.setOwner(transaction);
            footprintCounts[getFilterIndex(footprint.key)]++;
            locksByKey.computeIfAbsent(footprint.key, _ -> new KeyLocks()).add(footprint);
        }
    }

    void remove(PendingTransaction transaction) {
        transactions.remove(transaction.prepared.getId());
        for (Footprint footprint : transaction.footprints) {
            KeyLocks locks = Objects.requireNonNull(locksByKey.get(footprint.key));
            locks.remove(footprint);
            footprintCounts[getFilterIndex(footprint.key)]--;
            if (locks.isEmpty()) {
                locksByKey.remove(footprint.key);
            }
        }
    }

    @Nullable
    PendingTransaction find(long transactionId) {
        return transactions.get(transactionId);
    }

    /** Returns a view of the pending transactions, oldest first. */
    Collection<PendingTransaction> getAll() {
        return transactions.values();
    }

    /** Returns a footprint in the table that conflicts with one of {@code requested}, or null. */
    @Nullable
    Footprint findConflict(List<Footprint> requested) {
        for (Footprint footprint : requested) {
            KeyLocks locks = locksByKey.get(footprint.key);
            Footprint conflict = locks == null ? null : locks.findConflict(footprint);
            if (conflict != null) {
                return conflict;
            }
        }
        return null;
    }

    /** Returns a transaction whose commit could change the result of {@code operation}, or null. */
    @Nullable
    PendingTransaction findBlockingWriter(ReadOperation operation, long readTimestamp) {
        if (transactions.isEmpty() || areKeysUnlocked(operation.getKeys())) {
            return null;
        }
        return switch (operation) {
            case ReadOperation.Vertices read ->
                findWriter(
                        read.ids(),
                        Footprint.getKinds(read.query()),
                        readTimestamp,
                        held -> held.changes(read.query()));
            case ReadOperation.Adjacency read -> {
                Predicate<EdgeRecord> isPastLimit = limitTestFactory.apply(read, readTimestamp);
                yield findWriter(
                        read.ids(),
                        Footprint.getKinds(read.query()),
                        readTimestamp,
                        held -> held.changes(read.query(), isPastLimit));
            }
            case ReadOperation.Claims read ->
                findWriter(read.keys(), Footprint.EXISTENCE, readTimestamp, held -> held.getWriteKinds() != 0);
            case ReadOperation.VertexScan _, ReadOperation.EdgeScan _ -> findAnyWriter(readTimestamp);
        };
    }

    /** Returns any transaction that may commit a write at or below {@code readTimestamp}, or null. */
    @Nullable
    PendingTransaction findAnyWriter(long readTimestamp) {
        for (PendingTransaction transaction : transactions.values()) {
            if (transaction.mayBeVisibleAt(readTimestamp)
                    && !transaction.prepared.getMutations().isEmpty()) {
                return transaction;
            }
        }
        return null;
    }

    private @Nullable PendingTransaction findWriter(
            List<?> keys, int readKinds, long readTimestamp, Predicate<Footprint> changesResult) {
        for (Object key : keys) {
            KeyLocks locks = locksByKey.get(key);
            Footprint writer = locks == null ? null : locks.findWriter(readKinds, readTimestamp, changesResult);
            if (writer != null) {
                return writer.getOwner();
            }
        }
        return null;
    }

    /** Returns true only if there are {@code keys} and none has a footprint. */
    private boolean areKeysUnlocked(List<?> keys) {
        for (int index = 0; index < keys.size(); index++) {
            if (footprintCounts[getFilterIndex(keys.get(index))] > 0) {
                return false;
            }
        }
        return !keys.isEmpty();
    }

    private static int getFilterIndex(Object key) {
        return key.hashCode() & (FILTER_SIZE - 1);
    }
}
