package io.stratagraph.front.load;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.load.LoadRow;
import java.util.ArrayList;
import java.util.List;

/** The rows of one batch, grouped by the kind of read that finds their stored elements. */
record RowsByKind(
        List<LoadRow.VertexRow> vertices,
        List<VertexRecord> wholeVertices,
        List<EdgeRecord> suppliedEdges,
        List<EdgeRecord> generatedEdges) {
    static RowsByKind of(List<LoadRow> rows) {
        RowsByKind byKind = new RowsByKind(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (LoadRow row : rows) {
            switch (row) {
                case LoadRow.VertexRow vertex -> byKind.vertices.add(vertex);
                case LoadRow.WholeVertexRow(VertexRecord vertex) -> byKind.wholeVertices.add(vertex);
                case LoadRow.ExportedEdgeRow(EdgeRecord edge) -> byKind.suppliedEdges.add(edge);
                case LoadRow.EdgeRow(EdgeRecord edge) ->
                    (edge.key().supplied() ? byKind.suppliedEdges : byKind.generatedEdges).add(edge);
            }
        }
        return byKind;
    }
}
