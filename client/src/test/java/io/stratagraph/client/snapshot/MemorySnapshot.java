package io.stratagraph.client.snapshot;

import io.stratagraph.client.ParallelTasks;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import io.stratagraph.protocol.backup.BackupMethods.Selection;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A snapshot of lists, in small pages. Every task first runs on a replica that fails after two pages. */
public record MemorySnapshot(List<VertexRecord> vertices, List<EdgeRecord> edges) implements SnapshotSource {
    private static final int PARTITION_COUNT = 3;
    private static final int PAGE_SIZE = 4;

    @Override
    public <R> List<R> scanPartitions(String phase, PartitionTask<R> task) throws IOException, InterruptedException {
        return ParallelTasks.runTasks(
                PARTITION_COUNT,
                PARTITION_COUNT,
                partition -> {
                    try {
                        return task.processPartition(
                                partition,
                                selection -> () -> Stream.concat(
                                                readPages(partition, selection).reversed().stream()
                                                        .limit(2),
                                                Stream.<Page>generate(() -> {
                                                    throw new CancellationException();
                                                }))
                                        .iterator());
                    } catch (CancellationException replicaFailure) {
                        return task.processPartition(partition, selection -> readPages(partition, selection));
                    }
                },
                _ -> {});
    }

    private List<Page> readPages(int partition, Selection selection) {
        return switch (selection) {
            case BackupMethods.Vertices scan ->
                encodePages(
                        vertices.stream()
                                .filter(vertex -> isSelected(partition, vertex.id(), scan.labels(), vertex.label())),
                        BackupMethods.VERTICES_CODEC::toBytes);
            case BackupMethods.Marks _ -> List.of();
            case BackupMethods.Edges scan ->
                encodePages(selectEdges(partition, scan.labels()), BackupMethods.EDGES_CODEC::toBytes);
            case BackupMethods.EdgeEndpoints scan ->
                encodePages(selectEdges(partition, scan.labels()), page -> {
                    ByteWriter ids = new ByteWriter();
                    for (EdgeRecord edge : page) {
                        edge.key().outVertex().writeTo(ids);
                        edge.key().inVertex().writeTo(ids);
                    }
                    return ids.toByteArray();
                });
        };
    }

    private Stream<EdgeRecord> selectEdges(int partition, List<String> labels) {
        return edges.stream()
                .filter(edge -> isSelected(
                        partition, edge.key().outVertex(), labels, edge.key().label()));
    }

    private static boolean isSelected(int partition, ElementId id, List<String> labels, String label) {
        return id.getSlot() % PARTITION_COUNT == partition && (labels.isEmpty() || labels.contains(label));
    }

    private static <T> List<Page> encodePages(Stream<T> records, Function<List<T>, byte[]> encoder) {
        return Stream.concat(records.gather(Gatherers.windowFixed(PAGE_SIZE)), Stream.of(List.<T>of()))
                .map(page -> new Page(page.size(), encoder.apply(page), null))
                .toList();
    }
}
