package io.stratagraph.model.query;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the answer to an {@link AdjacencyQuery} at one vertex. Only the list that the query's output names is
 * filled.
 *
 * @param count the number of edges in this page, for every output
 * @param cursor where the next page starts, or null after the last page; a page may be empty and still have a cursor
 */
public record AdjacencyPage(int count, List<ElementId> neighbors, List<EdgeRecord> edges, byte @Nullable [] cursor) {
    public static final AdjacencyPage EMPTY = new AdjacencyPage(0, List.of(), List.of(), null);
}
