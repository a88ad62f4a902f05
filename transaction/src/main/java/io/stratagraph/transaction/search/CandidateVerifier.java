package io.stratagraph.transaction.search;

import io.stratagraph.model.IdList;
import io.stratagraph.model.IdSet;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.index.Postings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns candidate postings into results.
 *
 * <p>Invariant: a posting is accepted only if its vertex matches the search at the snapshot, and its key is the first
 * of that vertex's keys that the scan visits. So a vertex with stale postings or several values appears once, at the
 * position of its stored value, and no set of earlier results is needed.
 */
final class CandidateVerifier {
    /** Bounds the values that a word search tests one by one while its index is being rebuilt. */
    private static final int MAX_TESTED_VALUE_COUNT = 100_000;

    private final VertexReader reader;
    private final VertexQuery query;
    private final IndexDefinition index;
    private final Predicate<byte[]> keyCondition;
    private final Predicate<VertexRecord> termCondition;
    private final boolean descending;
    private final boolean hasMultiValuedKey;
    private final boolean testsEveryValue;
    private int testedValueCount;

    /** The candidates whose vertices the last read did not reach. */
    private List<byte[]> remainder = List.of();

    CandidateVerifier(
            VertexReader reader,
            VertexQuery query,
            IndexScan scan,
            Predicate<VertexRecord> termCondition,
            boolean descending) {
        this.reader = reader;
        this.query = query;
        this.index = scan.index();
        this.keyCondition = scan.createKeyCondition();
        this.termCondition = termCondition;
        this.descending = descending;
        this.hasMultiValuedKey = scan.hasMultiValuedKey();
        this.testsEveryValue = scan.textCondition() != null;
    }

    /** Returns the vertices of the accepted {@code candidates}, in their order. Without {@code readsAll}, it may leave a remainder. */
    CompletableFuture<List<VertexRecord>> verify(List<byte[]> candidates, boolean readsAll) {
        return verifyPostings(testsEveryValue ? selectMatchingValues(candidates) : candidates, readsAll);
    }

    /** Returns whether {@link #verifyRemainder} must precede the next {@link #verify}. */
    boolean hasRemainder() {
        return !remainder.isEmpty();
    }

    void setRemainder(List<byte[]> candidates) {
        remainder = candidates;
    }

    CompletableFuture<List<VertexRecord>> verifyRemainder() {
        return verifyPostings(remainder, false);
    }

    private CompletableFuture<List<VertexRecord>> verifyPostings(List<byte[]> postings, boolean readsAll) {
        // Even without postings, the reader ends a search that is past its deadline.
        IdList ids = new IdList(postings.size());
        IdSet distinctIds = new IdSet(postings.size());
        int[] vertexIndexes = new int[postings.size()];
        for (int i = 0; i < vertexIndexes.length; i++) {
            Postings.addVertexId(postings.get(i), ids);
            vertexIndexes[i] = distinctIds.addId(ids, i);
        }
        return reader.readVertices(distinctIds.getMembers(), query, readsAll)
                .thenApply(vertices -> acceptPostings(postings, vertexIndexes, vertices));
    }

    /** {@code vertexIndexes} has the index of each posting's vertex. The postings from the first whose index is past {@code vertices} remain. */
    private List<VertexRecord> acceptPostings(
            List<byte[]> postings, int[] vertexIndexes, List<@Nullable VertexRecord> vertices) {
        // A text with many candidates is split once.
        byte[][] firstKeys = new byte[vertices.size()][];
        List<VertexRecord> accepted = new ArrayList<>(firstKeys.length);
        int count = 0;
        for (; count < vertexIndexes.length && vertexIndexes[count] < firstKeys.length; count++) {
            int vertexIndex = vertexIndexes[count];
            VertexRecord vertex = vertices.get(vertexIndex);
            if (vertex == null) {
                continue;
            }
            if (firstKeys[vertexIndex] == null) {
                firstKeys[vertexIndex] = findFirstKey(vertex);
            }
            if (startsWithKey(postings.get(count), firstKeys[vertexIndex]) && termCondition.test(vertex)) {
                accepted.add(vertex);
            }
        }
        remainder = count == postings.size() ? List.of() : List.copyOf(postings.subList(count, postings.size()));
        return accepted;
    }

    private List<byte[]> selectMatchingValues(List<byte[]> postings) {
        testedValueCount += postings.size();
        if (testedValueCount > MAX_TESTED_VALUE_COUNT) {
            throw StratagraphException.retryable(
                    "index=%s is being rebuilt after an upgrade; until then a search reads at most maxValueCount=%d"
                            .formatted(index.getName(), MAX_TESTED_VALUE_COUNT));
        }
        return postings.stream().filter(keyCondition).toList();
    }

    private static boolean startsWithKey(byte[] posting, byte[] key) {
        return key.length > 0 && Arrays.mismatch(key, posting) == key.length;
    }

    /** Returns an empty array if the scan visits no key of {@code vertex}. */
    private byte[] findFirstKey(VertexRecord vertex) {
        List<Object> values = PropertyValue.unwrapValues(index.getValues(vertex.properties()));
        List<byte[]> keys = index.encodeKeys(values);
        if (values.size() > 1 && hasMultiValuedKey) {
            return keys.getFirst();
        }
        for (byte[] key : descending ? keys.reversed() : keys) {
            if (keyCondition.test(key)) {
                return key;
            }
        }
        return new byte[0];
    }
}
