package io.stratagraph.front.search;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads stored vertices at the snapshot of a search, without the transaction's own writes. */
@FunctionalInterface
public interface VertexReader {
    /**
     * Returns those of the distinct {@code ids} that exist and match {@code query}, in any order. Fails past the
     * request's deadline, which is what ends a search that rejects candidate after candidate.
     */
    CompletableFuture<List<VertexRecord>> readVertices(List<ElementId> ids, VertexQuery query);
}
