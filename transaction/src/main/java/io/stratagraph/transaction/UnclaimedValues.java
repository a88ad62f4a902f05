package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Selects the stored values that one transaction of a backfill claims, within limits of count and bytes.
 *
 * <p>Invariant: for each of the first {@link #getFinishedCount} postings, the snapshot has no such value, or its vertex owns the
 * claim, or the value is selected. A vertex that is read also contributes its later values, so their postings need no further read of it.
 */
final class UnclaimedValues {
    private static final int MAX_CLAIM_COUNT = 8192;
    private static final int MAX_CLAIM_BYTES = 1 << 20;

    /** A few vertices may fill the limits, so the reads start small. */
    private static final int FIRST_READ_COUNT = 16;

    private static final int READ_GROWTH_FACTOR = 8;

    /** {@code value} of {@code vertex}, with its claim and those of the numbers that equal it after rounding. */
    record StoredValue(ElementId vertex, Object value, ClaimKey claim, List<ClaimKey> roundedClaims) {}

    private final Snapshot snapshot;
    private final IndexDefinition index;
    private final List<byte[]> postings;

    /** For each vertex that is still to be read, the index of its first posting whose claim it does not own. */
    private final SequencedMap<ElementId, Integer> firstPostingIndexes = new LinkedHashMap<>();

    private final List<StoredValue> values = new ArrayList<>();
    private int claimCount;
    private long claimBytes;
    private int finishedCount;

    private UnclaimedValues(Snapshot snapshot, IndexDefinition index, List<byte[]> postings) {
        this.snapshot = snapshot;
        this.index = index;
        this.postings = postings;
        this.finishedCount = postings.size();
    }

    /** {@code postings} are of values, and ascending. */
    static CompletableFuture<UnclaimedValues> selectValues(
            Snapshot snapshot, IndexDefinition index, List<byte[]> postings) {
        UnclaimedValues selection = new UnclaimedValues(snapshot, index, postings);
        List<ClaimKey> claims = new ArrayList<>(postings.size());
        List<Integer> postingIndexes = new ArrayList<>(postings.size());
        for (int i = 0; i < postings.size(); i++) {
            ClaimKey claim = index.findClaimOfKey(Postings.getKey(postings.get(i)));
            if (claim != null) {
                claims.add(claim);
                postingIndexes.add(i);
            }
        }
        return snapshot.readClaims(claims).thenCompose(owners -> {
            for (int i = 0; i < claims.size(); i++) {
                ElementId vertex = Postings.getVertexId(postings.get(postingIndexes.get(i)));
                if (!ClaimOwners.VERTICES.decode(owners.get(i)).contains(vertex)) {
                    selection.firstPostingIndexes.putIfAbsent(vertex, postingIndexes.get(i));
                }
            }
            return selection.readVertices(FIRST_READ_COUNT);
        });
    }

    List<StoredValue> getValues() {
        return values;
    }

    /** Is positive unless there are no postings. */
    int getFinishedCount() {
        return finishedCount;
    }

    private CompletableFuture<UnclaimedValues> readVertices(int maxCount) {
        if (firstPostingIndexes.isEmpty()) {
            return CompletableFuture.completedFuture(this);
        }
        VertexQuery query = new VertexQuery(
                IndexDefinition.listAcceptedLabels(List.of(index)), List.of(), true, index.properties());
        return snapshot.readLeadingVertices(
                        firstPostingIndexes.keySet().stream().limit(maxCount).toList(), query)
                .thenCompose(vertices -> {
                    for (VertexRecord vertex : vertices) {
                        int postingIndex = firstPostingIndexes.pollFirstEntry().getValue();
                        if (vertex != null && !addValues(vertex, Postings.getKey(postings.get(postingIndex)))) {
                            finishedCount = postingIndex + 1;
                            return CompletableFuture.completedFuture(this);
                        }
                    }
                    return readVertices(READ_GROWTH_FACTOR * vertices.size());
                });
    }

    /**
     * Adds the values of {@code vertex} in key order from {@code firstKey} on. Returns false once one of them reaches a limit. Values with
     * one key stay together, since no later transaction selects a value whose claim the vertex owns.
     */
    private boolean addValues(VertexRecord vertex, byte[] firstKey) {
        NavigableMap<byte[], List<Object>> valuesByKey = new TreeMap<>(Postings.ASCENDING);
        for (PropertyValue property : index.getValues(vertex.properties())) {
            if (index.findClaimKey(property.value()) != null) {
                valuesByKey
                        .computeIfAbsent(index.encodeValueKey(property.value()), _ -> new ArrayList<>(1))
                        .add(property.value());
            }
        }
        for (Map.Entry<byte[], List<Object>> entry :
                valuesByKey.tailMap(firstKey).entrySet()) {
            for (Object value : new LinkedHashSet<>(entry.getValue())) {
                List<ClaimKey> roundedClaims = UniqueLookups.listRoundedClaims(index, value);
                values.add(new StoredValue(
                        vertex.id(),
                        value,
                        Objects.requireNonNull(index.findClaimOfKey(entry.getKey())),
                        roundedClaims));
                claimCount += 1 + roundedClaims.size();
                claimBytes += entry.getKey().length + vertex.id().getByteCount();
            }
            if (claimCount >= MAX_CLAIM_COUNT || claimBytes >= MAX_CLAIM_BYTES) {
                return false;
            }
        }
        return true;
    }
}
