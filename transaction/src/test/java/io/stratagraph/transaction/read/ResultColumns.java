package io.stratagraph.transaction.read;

import io.stratagraph.model.IdList;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;

/** Creates the result columns of reads that never reach storage. */
public final class ResultColumns {
    private ResultColumns() {}

    public static VertexRecords createRecords(IdList ids) {
        return new VertexRecords(ids, VertexQuery.WHOLE, null, false);
    }

    public static VertexMatches createMatches(IdList ids) {
        return new VertexMatches(ids.size());
    }

    public static AdjacencyPages<EdgeRecord> createEdgePages(IdList ids, AdjacencyQuery query) {
        return new AdjacencyPages<>(ids, new ListReader<>(null, query, AdjacencyPage::edges), null);
    }

    public static NeighborLists createNeighborLists(IdList ids, AdjacencyQuery query) {
        return new NeighborLists(ids, new ListReader<>(null, query, AdjacencyPage::neighbors));
    }
}
