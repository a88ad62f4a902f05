package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Lists the unique values that have several owners. Each index has a count and numbered entries, stored as claims, and the
 * transaction that gives a value its second owner appends an entry. Entries stay until {@link #removeStaleEntries}, so a reader tests the value's claim.
 */
public final class DuplicateRegistry {
    private static final Codec<Integer> COUNT_CODEC = Codecs.forType(Integer.class);
    private static final int PAGE_SIZE = 1024;

    private DuplicateRegistry() {}

    /** Returns the owners of each of the first {@code maxCount} values of {@code index} that still have several. */
    public static CompletableFuture<List<List<ElementId>>> listDuplicates(
            GraphTransaction transaction, IndexDefinition index, int maxCount) {
        return transaction
                .snapshot
                .readClaims(List.of(ClaimKey.forDuplicateCount(index.id())))
                .thenCompose(values -> readPage(transaction.snapshot, index.id(), 0, decodeCount(values.getFirst())))
                .thenCompose(page -> page.collectItems(maxCount))
                .thenApply(duplicates -> duplicates.stream().distinct().toList());
    }

    /**
     * Removes those of the last page of entries before {@code maxPosition} whose value no longer has several owners, since an entry
     * holds its value. Returns the first position of that page. A value that is shared again meanwhile gets a new entry.
     */
    public static CompletableFuture<Integer> removeStaleEntries(
            GraphTransaction transaction, IndexDefinition index, int maxPosition) {
        WriteState state = transaction.getWriteState();
        ClaimKey countKey = ClaimKey.forDuplicateCount(index.id());
        return state.readClaims(List.of(countKey)).thenCompose(counts -> {
            int count = decodeCount(counts.getFirst());
            int endPosition = Math.min(count, maxPosition);
            int startPosition = Math.max(0, endPosition - PAGE_SIZE);
            List<ClaimKey> keys = IntStream.range(startPosition, endPosition)
                    .mapToObj(position -> ClaimKey.forDuplicateEntry(index.id(), position))
                    .toList();
            return removeStaleKeys(transaction, keys).thenApply(keptCount -> {
                if (keptCount == 0 && endPosition == count && count > 0) {
                    state.writes()
                            .addExplicitMutation(
                                    new Mutation.PutClaim(countKey, COUNT_CODEC.toBytes(startPosition), 0));
                }
                return startPosition;
            });
        });
    }

    /** Returns the number of the entries at {@code keys} that remain. */
    private static CompletableFuture<Integer> removeStaleKeys(GraphTransaction transaction, List<ClaimKey> keys) {
        WriteState state = transaction.getWriteState();
        return state.readClaims(keys).thenCompose(entries -> {
            List<Integer> present = IntStream.range(0, keys.size())
                    .filter(i -> entries.get(i).length > 0)
                    .boxed()
                    .toList();
            return transaction
                    .snapshot
                    .readClaims(present.stream()
                            .map(i -> new ClaimKey(entries.get(i)))
                            .toList())
                    .thenApply(owners -> {
                        int keptCount = 0;
                        for (int i = 0; i < present.size(); i++) {
                            if (ClaimOwners.VERTICES.decode(owners.get(i)).size() > 1) {
                                keptCount++;
                            } else {
                                state.writes().addExplicitMutation(new Mutation.RemoveClaim(keys.get(present.get(i))));
                            }
                        }
                        return keptCount;
                    });
        });
    }

    /** Returns the mutations that append {@code sharedKeys} to the entries of their indexes. */
    static CompletableFuture<List<Mutation>> planEntries(WriteState state, List<ClaimKey> sharedKeys) {
        List<ClaimKey> countKeys = sharedKeys.stream()
                .map(key -> ClaimKey.forDuplicateCount(key.getIndexId()))
                .distinct()
                .toList();
        return state.readClaims(countKeys).thenApply(storedCounts -> {
            List<Mutation> mutations = new ArrayList<>();
            for (int i = 0; i < countKeys.size(); i++) {
                int indexId = countKeys.get(i).getIndexId();
                int count = decodeCount(storedCounts.get(i));
                for (ClaimKey key : sharedKeys) {
                    if (key.getIndexId() == indexId) {
                        mutations.add(
                                new Mutation.PutClaim(ClaimKey.forDuplicateEntry(indexId, count++), key.getBytes(), 0));
                    }
                }
                mutations.add(new Mutation.PutClaim(countKeys.get(i), COUNT_CODEC.toBytes(count), 0));
            }
            return mutations;
        });
    }

    private static CompletableFuture<Page<List<ElementId>>> readPage(
            Snapshot snapshot, int indexId, int startPosition, int entryCount) {
        int endPosition = Math.min(entryCount, startPosition + PAGE_SIZE);
        return snapshot.readClaims(IntStream.range(startPosition, endPosition)
                        .mapToObj(position -> ClaimKey.forDuplicateEntry(indexId, position))
                        .toList())
                .thenCompose(entries -> snapshot.readClaims(entries.stream()
                        .filter(entry -> entry.length > 0)
                        .map(ClaimKey::new)
                        .toList()))
                .thenApply(claimValues -> new Page<>(
                        claimValues.stream()
                                .map(ClaimOwners.VERTICES::decode)
                                .filter(owners -> owners.size() > 1)
                                .map(owners -> owners.stream().sorted().toList())
                                .toList(),
                        endPosition == entryCount ? null : () -> readPage(snapshot, indexId, endPosition, entryCount)));
    }

    private static int decodeCount(byte[] claimValue) {
        return claimValue.length == 0 ? 0 : COUNT_CODEC.fromBytes(claimValue);
    }
}
