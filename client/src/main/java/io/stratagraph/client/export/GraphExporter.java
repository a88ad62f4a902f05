package io.stratagraph.client.export;

import io.stratagraph.client.load.CsvOutput;
import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.client.snapshot.SnapshotSource;
import io.stratagraph.client.snapshot.VertexNumbering;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * Writes the subgraph of some labels as CSV files. An empty list stands for all labels. An edge is written only if both of its
 * vertices are, so the files always load.
 */
public record GraphExporter(List<String> vertexLabels, List<String> edgeLabels) {
    /** The number of rows in all files. */
    public record Summary(long vertexCount, long edgeCount) {}

    private interface PageWriter {
        /** Returns the number of rows written. */
        int writePage(Page page, CsvOutput files) throws IOException;
    }

    public Summary writeFiles(SnapshotSource snapshot, OutputDirectory output)
            throws IOException, InterruptedException {
        long vertexCount = writeElements(
                snapshot,
                output,
                ElementKind.VERTICES,
                new BackupMethods.Vertices(vertexLabels, null),
                (page, files) -> {
                    files.writeVertices(BackupMethods.VERTICES_CODEC.fromBytes(page.records()));
                    return page.recordCount();
                });
        Predicate<EdgeRecord> isExported = createEdgeFilter(snapshot);
        long edgeCount = writeElements(
                snapshot, output, ElementKind.EDGES, new BackupMethods.Edges(edgeLabels), (page, files) -> {
                    List<EdgeRecord> edges = BackupMethods.EDGES_CODEC.fromBytes(page.records()).stream()
                            .filter(isExported)
                            .toList();
                    files.writeEdges(edges);
                    return edges.size();
                });
        return new Summary(vertexCount, edgeCount);
    }

    private Predicate<EdgeRecord> createEdgeFilter(SnapshotSource snapshot) throws IOException, InterruptedException {
        if (vertexLabels.isEmpty()) {
            return _ -> true;
        }
        VertexNumbering vertices =
                VertexNumbering.readVertices(snapshot, new BackupMethods.Vertices(vertexLabels, List.of()));
        return edge -> vertices.containsId(edge.key().outVertex())
                && vertices.containsId(edge.key().inVertex());
    }

    private static long writeElements(
            SnapshotSource snapshot,
            OutputDirectory output,
            ElementKind kind,
            BackupMethods.Selection selection,
            PageWriter writer)
            throws IOException, InterruptedException {
        return output.writePartitions(snapshot, kind, (partition, reader) -> {
                    long rowCount = 0;
                    try (CsvOutput files =
                            new CsvOutput(output, kind.getFileStem(partition), kind == ElementKind.EDGES)) {
                        for (Page page : reader.readPages(selection)) {
                            rowCount += writer.writePage(page, files);
                        }
                    }
                    return rowCount;
                })
                .recordCount();
    }
}
