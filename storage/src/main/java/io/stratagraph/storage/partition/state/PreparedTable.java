package io.stratagraph.storage.partition.state;

import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unresolved prepare records. Only those that are unresolved at a write-back ever reach the state store. */
final class PreparedTable {
    private final PartitionKeys keys;

    /** In log order, along which {@code minCommitTimestamp} never decreases. */
    private final Long2ObjectLinkedOpenHashMap<PreparedTransaction> transactions = new Long2ObjectLinkedOpenHashMap<>();

    private final LongSet writtenIds = new LongOpenHashSet();

    PreparedTable(PartitionKeys keys, KeyValueReader store) {
        this.keys = keys;
        List<PreparedTransaction> stored = new ArrayList<>();
        keys.forEachValue(store, Section.PREPARED, value -> stored.add(PreparedTransaction.CODEC.fromBytes(value)));
        stored.sort(Comparator.comparingLong(PreparedTransaction::getMinCommitTimestamp));
        stored.forEach(this::add);
        writtenIds.addAll(transactions.keySet());
    }

    void add(PreparedTransaction transaction) {
        transactions.put(transaction.getId(), transaction);
    }

    @Nullable
    PreparedTransaction find(long transactionId) {
        return transactions.get(transactionId);
    }

    @Nullable
    PreparedTransaction remove(long transactionId) {
        return transactions.remove(transactionId);
    }

    Collection<PreparedTransaction> getAll() {
        return transactions.values();
    }

    /** Returns the lowest {@code minCommitTimestamp}, or {@link Long#MAX_VALUE}. */
    long getLowestVote() {
        return transactions.isEmpty()
                ? Long.MAX_VALUE
                : transactions.get(transactions.firstLongKey()).getMinCommitTimestamp();
    }

    /** Returns the highest {@code minCommitTimestamp}, or 0. */
    long getHighestVote() {
        return transactions.isEmpty()
                ? 0
                : transactions.get(transactions.lastLongKey()).getMinCommitTimestamp();
    }

    /** Adds the changes since the last call to {@code batch}. */
    void writeChanges(WriteBatch batch) {
        writtenIds.removeIf((long transactionId) -> {
            boolean isResolved = !transactions.containsKey(transactionId);
            if (isResolved) {
                batch.delete(keys.getKey(Section.PREPARED, transactionId));
            }
            return isResolved;
        });
        for (PreparedTransaction transaction : transactions.values()) {
            if (writtenIds.add(transaction.getId())) {
                batch.put(
                        keys.getKey(Section.PREPARED, transaction.getId()),
                        PreparedTransaction.CODEC.toBytes(transaction));
            }
        }
    }
}
