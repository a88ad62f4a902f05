package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a pending edge lies past the limit of an unordered read, so that the read need not wait for its commit.
 * A vertex with many edges is also the one that most often has a pending write. False is always a safe answer.
 */
final class PastLimitPredicate implements Predicate<EdgeRecord> {
    /** While a participant stalls, a hot vertex has thousands of pending edges; waiting is then cheaper. */
    private static final int MAX_TEST_COUNT = 32;

    private final ReadOperation.Adjacency read;
    private final long timestamp;
    private final AdjacencyReader adjacency;
    private final EdgeTable edges;
    private int testCount;
    private @Nullable ElementId scannedVertex;
    private byte @Nullable [] limitKey;

    PastLimitPredicate(ReadOperation.Adjacency read, long timestamp, AdjacencyReader adjacency, EdgeTable edges) {
        this.read = read;
        this.timestamp = timestamp;
        this.adjacency = adjacency;
        this.edges = edges;
    }

    @Override
    public boolean test(EdgeRecord edge) {
        AdjacencyQuery query = read.query();
        if (++testCount > MAX_TEST_COUNT) {
            return false;
        }
        ElementId vertex = edge.key().getVertex(query.direction());
        if (!vertex.equals(scannedVertex)) {
            scannedVertex = vertex;
            limitKey = adjacency.findLimitKey(read, vertex, timestamp);
        }
        byte[] key = limitKey == null ? null : edges.findKey(query.direction(), edge);
        return key != null && Arrays.compareUnsigned(key, limitKey) > 0;
    }
}
