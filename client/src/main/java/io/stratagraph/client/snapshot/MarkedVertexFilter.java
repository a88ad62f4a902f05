package io.stratagraph.client.snapshot;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;

/** Completes the unfinished drops of a snapshot: removes {@code markedIds} and their remaining edges from its pages. */
record MarkedVertexFilter(Set<ElementId> markedIds) {
    SnapshotSource.PartitionReader wrapReader(SnapshotSource.PartitionReader reader) {
        return selection ->
                () -> StreamSupport.stream(reader.readPages(selection).spliterator(), false)
                        .map(page -> filterPage(selection, page))
                        .iterator();
    }

    private Page filterPage(BackupMethods.Selection selection, Page page) {
        if (markedIds.isEmpty()) {
            return page;
        }
        return switch (selection) {
            case BackupMethods.Vertices _ ->
                filterRecords(page, BackupMethods.VERTICES_CODEC, vertex -> !markedIds.contains(vertex.id()));
            case BackupMethods.Edges _ ->
                filterRecords(
                        page,
                        BackupMethods.EDGES_CODEC,
                        edge -> keepsEdge(edge.key().outVertex(), edge.key().inVertex()));
            case BackupMethods.EdgeEndpoints _ -> filterEndpoints(page);
            case BackupMethods.Marks _ -> page;
        };
    }

    private boolean keepsEdge(ElementId source, ElementId target) {
        return !markedIds.contains(source) && !markedIds.contains(target);
    }

    private static <T> Page filterRecords(Page page, Codec<List<T>> codec, Predicate<T> isKept) {
        List<T> records =
                codec.fromBytes(page.records()).stream().filter(isKept).toList();
        return new Page(records.size(), codec.toBytes(records), page.cursor());
    }

    private Page filterEndpoints(Page page) {
        ByteReader reader = new ByteReader(page.records());
        ByteWriter writer = new ByteWriter();
        int edgeCount = 0;
        for (int index = 0; index < page.recordCount(); index++) {
            ElementId source = ElementId.readFrom(reader);
            ElementId target = ElementId.readFrom(reader);
            if (keepsEdge(source, target)) {
                source.writeTo(writer);
                target.writeTo(writer);
                edgeCount++;
            }
        }
        return new Page(edgeCount, writer.toByteArray(), page.cursor());
    }
}
