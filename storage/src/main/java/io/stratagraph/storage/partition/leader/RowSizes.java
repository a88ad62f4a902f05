package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.storage.graph.GraphStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored sizes of the vertices that one transaction writes. */
final class RowSizes {
    /** Of a larger row, {@link GraphStore#loadRows} loads only the length. */
    private static final int MAX_LOADED_ROW_BYTES = 32 << 10;

    /** A stored field adds a length and a version to the name and values of its mutation, which has at least 5 bytes. */
    private static final int MAX_GROWTH_PER_ENCODED_BYTE = 5;

    private final GraphStore graph;

    /** A vertex whose mutations are not consecutive counts repeatedly, as it is rewritten repeatedly. */
    private @Nullable ElementId lastVertex;

    private long rewriteBytes;
    private long loadedBytes;
    private int largestBytes;

    RowSizes(GraphStore graph) {
        this.graph = graph;
    }

    /** Returns the memory of the loaded rows that {@code conditions} assume. */
    static long measureAssumedRows(GraphStore graph, List<ReadCondition> conditions) {
        long byteCount = 0;
        for (ReadCondition condition : conditions) {
            if (condition instanceof ReadCondition.AssumedVertex(ElementId id)) {
                byteCount += Math.min(graph.getVertexBytes(id), MAX_LOADED_ROW_BYTES);
            }
        }
        return byteCount;
    }

    /** Measures the transaction's next {@code mutations}, whose rows are loaded. */
    void addRows(List<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            ElementId vertex = mutation.findRewrittenVertex();
            if (vertex != null && !vertex.equals(lastVertex)) {
                int rowBytes = graph.getVertexBytes(vertex);
                rewriteBytes += rowBytes;
                largestBytes = Math.max(largestBytes, rowBytes);
                loadedBytes += Math.min(rowBytes, MAX_LOADED_ROW_BYTES);
            } else if (mutation instanceof Mutation.CreateVertex(VertexRecord created)) {
                loadedBytes += Math.min(graph.getVertexBytes(created.id()), MAX_LOADED_ROW_BYTES);
            }
            lastVertex = vertex;
        }
    }

    long getRewriteBytes() {
        return rewriteBytes;
    }

    /** Like {@link #getRewriteBytes}, without one oversized vertex of release 0.1.0, so that it can be shrunk or dropped. */
    long getLimitedBytes() {
        return rewriteBytes - (largestBytes > WriteQuota.MAX_VERTEX_BYTES ? largestBytes : 0);
    }

    long getLoadedBytes() {
        return loadedBytes;
    }

    boolean hasUnloadedRow() {
        return largestBytes > MAX_LOADED_ROW_BYTES;
    }

    /** Returns false if {@code record} is too small to make one of its vertices exceed the size limit. */
    boolean mayExceedVertexLimit(PrepareRecord record) {
        return largestBytes + (long) MAX_GROWTH_PER_ENCODED_BYTE * record.encodedMutations().length
                > WriteQuota.MAX_VERTEX_BYTES;
    }
}
