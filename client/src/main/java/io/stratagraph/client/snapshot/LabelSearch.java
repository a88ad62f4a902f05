package io.stratagraph.client.snapshot;

import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Finds the labels that no element of a snapshot has. Storage keeps no list of labels, so it scans until it has seen each. */
public final class LabelSearch {
    private final ElementKind kind;
    private final Set<String> unseenLabels = ConcurrentHashMap.newKeySet();

    private LabelSearch(ElementKind kind, List<String> labels) {
        this.kind = kind;
        unseenLabels.addAll(labels);
    }

    /** Returns those of {@code labels} that no element of {@code kind} has, in their order. */
    public static List<String> findUnknownLabels(SnapshotSource snapshot, ElementKind kind, List<String> labels)
            throws IOException, InterruptedException {
        LabelSearch search = new LabelSearch(kind, labels);
        if (!labels.isEmpty()) {
            snapshot.scanPartitions("Checking labels", (partition, reader) -> {
                while (!search.tryFinishScan(reader)) {
                    // The next scan omits the labels that were seen, whose elements can be most of the graph.
                }
                return partition;
            });
        }
        return labels.stream().distinct().filter(search.unseenLabels::contains).toList();
    }

    /** Returns false if it has stopped because a label was seen in any partition. */
    private boolean tryFinishScan(SnapshotSource.PartitionReader reader) {
        List<String> labels = List.copyOf(unseenLabels);
        if (labels.isEmpty()) {
            return true;
        }
        for (Page page : reader.readPages(
                kind == ElementKind.EDGES
                        ? new BackupMethods.Edges(labels)
                        : new BackupMethods.Vertices(labels, List.of()))) {
            readLabels(page).forEach(unseenLabels::remove);
            if (unseenLabels.size() < labels.size()) {
                return false;
            }
        }
        return true;
    }

    private Stream<String> readLabels(Page page) {
        return kind == ElementKind.EDGES
                ? BackupMethods.EDGES_CODEC.fromBytes(page.records()).stream()
                        .map(edge -> edge.key().label())
                : BackupMethods.VERTICES_CODEC.fromBytes(page.records()).stream()
                        .map(VertexRecord::label);
    }
}
