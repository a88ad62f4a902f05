package io.stratagraph.client.components;

import io.stratagraph.client.ParallelTasks;
import io.stratagraph.client.snapshot.SnapshotSource;
import io.stratagraph.client.snapshot.VertexNumbering;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.protocol.backup.BackupMethods;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds connected components with one scan of the vertices and one of the edges, in memory that depends only on the vertices. */
public final class ComponentFinder {
    private static final int THREAD_COUNT = 4;

    /**
     * Selects the subgraph and its components.
     *
     * @param maxDegree a vertex with more edges of {@code edgeLabels} is a hub, and is left out. A self-loop counts twice, as in {@code bothE()}
     * @param propertyKey the property that will be written back, or null
     */
    public record Options(
            List<String> edgeLabels,
            int maxDegree,
            int minSize,
            @Nullable String propertyKey) {}

    private final VertexNumbering vertices;
    private final EdgeSpool spool;
    private final Consumer<String> progressListener;

    private ComponentFinder(VertexNumbering vertices, EdgeSpool spool, Consumer<String> progressListener) {
        this.vertices = vertices;
        this.spool = spool;
        this.progressListener = progressListener;
    }

    public static Components findComponents(SnapshotSource snapshot, Options options, Consumer<String> progressListener)
            throws IOException, InterruptedException {
        VertexNumbering vertices = VertexNumbering.readVertices(
                snapshot,
                new BackupMethods.Vertices(
                        List.of(), Stream.ofNullable(options.propertyKey()).toList()));
        try (EdgeSpool spool = new EdgeSpool()) {
            return new ComponentFinder(vertices, spool, progressListener).connectVertices(snapshot, options);
        }
    }

    private Components connectVertices(SnapshotSource snapshot, Options options)
            throws IOException, InterruptedException {
        BackupMethods.Selection selection = new BackupMethods.EdgeEndpoints(options.edgeLabels());
        List<List<EdgeSpool.Block>> partitions =
                snapshot.scanPartitions("Reading edges", (_, reader) -> spoolEdges(reader.readPages(selection)));
        BitSet hubs = findHubs(partitions, options.maxDegree());
        DisjointSets sets = new DisjointSets(vertices.getVertexCount());
        visitEdges("Connecting vertices", partitions, (source, target) -> {
            if (!hubs.get(source) && !hubs.get(target)) {
                sets.uniteSets(source, target);
            }
        });
        long byteCount = partitions.stream()
                .flatMap(List::stream)
                .mapToLong(EdgeSpool.Block::byteCount)
                .sum();
        return new Components(vertices, sets, hubs, options.minSize(), byteCount / EdgeSpool.EDGE_BYTES);
    }

    private List<EdgeSpool.Block> spoolEdges(Iterable<BackupMethods.Page> pages) throws IOException {
        List<EdgeSpool.Block> blocks = new ArrayList<>();
        for (BackupMethods.Page page : pages) {
            ByteBuffer edges = ByteBuffer.allocate(page.recordCount() * EdgeSpool.EDGE_BYTES);
            for (ByteReader ids = new ByteReader(page.records()); ids.hasRemaining(); ) {
                int vertex = vertices.readVertex(ids);
                if (vertex < 0) {
                    throw new CommandException("The snapshot has an edge without its vertex; run `graph verify`");
                }
                edges.putInt(vertex);
            }
            blocks.add(spool.appendEdges(edges.flip()));
        }
        return blocks;
    }

    private BitSet findHubs(List<List<EdgeSpool.Block>> partitions, int maxDegree)
            throws IOException, InterruptedException {
        BitSet hubs = new BitSet();
        if (maxDegree < Integer.MAX_VALUE) {
            AtomicIntegerArray degrees = new AtomicIntegerArray(vertices.getVertexCount());
            visitEdges("Counting degrees", partitions, (source, target) -> {
                countEdge(degrees, source, maxDegree);
                countEdge(degrees, target, maxDegree);
            });
            IntStream.range(0, degrees.length())
                    .filter(vertex -> isHub(degrees, vertex, maxDegree))
                    .forEach(hubs::set);
        }
        return hubs;
    }

    /** The count of a hub stops, so it neither overflows nor makes the threads contend. */
    private static void countEdge(AtomicIntegerArray degrees, int vertex, int maxDegree) {
        if (!isHub(degrees, vertex, maxDegree)) {
            degrees.incrementAndGet(vertex);
        }
    }

    private static boolean isHub(AtomicIntegerArray degrees, int vertex, int maxDegree) {
        return Integer.toUnsignedLong(degrees.get(vertex)) > maxDegree;
    }

    private void visitEdges(String phase, List<List<EdgeSpool.Block>> partitions, EdgeSpool.EdgeVisitor visitor)
            throws IOException, InterruptedException {
        ParallelTasks.runTasks(
                partitions.size(),
                THREAD_COUNT,
                partition -> {
                    for (EdgeSpool.Block block : partitions.get(partition)) {
                        spool.visitEdges(block, visitor);
                    }
                    return partition;
                },
                finishedCount -> progressListener.accept(
                        "%s: %d of %d partitions finished".formatted(phase, finishedCount, partitions.size())));
    }
}
