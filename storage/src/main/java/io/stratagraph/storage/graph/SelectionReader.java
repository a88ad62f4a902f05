package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the pages of {@link BackupMethods#READ_PAGE} from a {@link GraphSnapshot}. */
record SelectionReader(GraphScanner scanner, KeyLayout layout, NameDictionary names, List<ElementId> markedIds) {
    /** A page passes through two event loops, and larger ones delay other requests; see journal/decisions/whole-graph-jobs.md. */
    private static final int MAX_PAGE_ENTRIES = 4096;

    BackupMethods.Page readPage(BackupMethods.Selection selection, byte @Nullable [] cursor) {
        return switch (selection) {
            case BackupMethods.Vertices vertices -> readVertices(vertices, cursor);
            case BackupMethods.Edges edges -> readEdges(edges.labels(), cursor);
            case BackupMethods.EdgeEndpoints endpoints -> readEndpoints(endpoints.labels(), cursor);
            case BackupMethods.Marks _ -> BackupMethods.Page.ofIds(markedIds);
        };
    }

    private BackupMethods.Page readVertices(BackupMethods.Vertices selection, byte @Nullable [] cursor) {
        VertexQuery query = new VertexQuery(selection.labels(), List.of(), true, selection.propertyKeys());
        ReadResult.VertexScan page =
                scanner.scanVertices(new ReadOperation.VertexScan(query, MAX_PAGE_ENTRIES, cursor));
        return new BackupMethods.Page(
                page.vertices().size(), BackupMethods.VERTICES_CODEC.toBytes(page.vertices()), page.cursor());
    }

    private BackupMethods.Page readEdges(List<String> labels, byte @Nullable [] cursor) {
        ReadResult.EdgeScan page =
                scanner.scanEdges(new ReadOperation.EdgeScan(labels, List.of(), MAX_PAGE_ENTRIES, cursor), cursor);
        return new BackupMethods.Page(
                page.edges().size(), BackupMethods.EDGES_CODEC.toBytes(page.edges()), page.cursor());
    }

    /** Both ids are in the key, so no property is decoded. */
    private BackupMethods.Page readEndpoints(List<String> labels, byte @Nullable [] cursor) {
        EdgeFormat format = new EdgeFormat(layout, names);
        byte[][] encodedLabels = names.encodeAll(labels);
        ByteWriter endpoints = new ByteWriter();
        int[] edgeCount = {0};
        GraphScanner.Page page = scanner.scanPage(KeySpace.OUT_EDGE, cursor, MAX_PAGE_ENTRIES, (key, _) -> {
            int labelOffset = layout.getUnitLength(key);
            if (NameDictionary.isAcceptedAt(key, labelOffset, encodedLabels)) {
                endpoints.writeRaw(key, layout.getOwnerOffset(), labelOffset - layout.getOwnerOffset());
                format.getNeighbor(key).writeTo(endpoints);
                edgeCount[0]++;
            }
        });
        return new BackupMethods.Page(edgeCount[0], endpoints.toByteArray(), page.cursor());
    }
}
