package io.stratagraph.transaction.search;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads stored vertices at the snapshot of a search, without the transaction's own writes. */
@FunctionalInterface
public interface VertexReader {
    /**
     * Returns, for each of the distinct {@code ids}, its record or null if it is absent or does not match {@code query}. Fails past the
     * request's deadline, which is what ends a search that rejects candidate after candidate.
     *
     * @param readsAll if false, the result may end after the first id once its records have a few MiB
     */
    CompletableFuture<List<@Nullable VertexRecord>> readVertices(
            List<ElementId> ids, VertexQuery query, boolean readsAll);
}
