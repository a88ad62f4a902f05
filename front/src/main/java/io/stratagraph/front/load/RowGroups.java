package io.stratagraph.front.load;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.load.LoadRow;
import java.util.ArrayList;
import java.util.List;

/** The rows of one batch, grouped by the kind of read that finds their stored elements. */
record RowGroups(
        List<LoadRow.VertexRow> vertices,
        List<VertexRecord> wholeVertices,
        List<EdgeRecord> suppliedEdges,
        List<EdgeRecord> generatedEdges) {
    static RowGroups of(List<LoadRow> rows) {
        RowGroups groups = new RowGroups(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (LoadRow row : rows) {
            switch (row) {
                case LoadRow.VertexRow vertex -> groups.vertices.add(vertex);
                case LoadRow.WholeVertexRow(VertexRecord vertex) -> groups.wholeVertices.add(vertex);
                case LoadRow.ExportedEdgeRow(EdgeRecord edge) -> groups.suppliedEdges.add(edge);
                case LoadRow.EdgeRow(EdgeRecord edge) ->
                    (edge.key().supplied() ? groups.suppliedEdges : groups.generatedEdges).add(edge);
            }
        }
        return groups;
    }
}
