package io.stratagraph.client.archive;

import io.stratagraph.client.ParallelTasks;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.BlockFile;
import io.stratagraph.client.files.GzipFileStream;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Merges a backup and later mutations into the data files of another backup, in bounded memory: both are divided into buckets by
 * element, and each bucket is applied to an {@link ElementTable}. A bucket that proves too large is divided again.
 */
final class BackupMerger implements Closeable {
    static final long DEFAULT_TABLE_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 4);

    private static final int MAX_THREAD_COUNT = 8;
    private static final int ELEMENTS_PER_BUCKET = 100_000;
    private static final int BLOCK_ELEMENT_COUNT = 2_000;

    /** A block becomes one batch, and the loader holds many. */
    private static final int FULL_BLOCK_BYTES = 1 << 20;

    /** The most heap that a byte of a compressed bucket takes in a table, for ordinary elements. */
    private static final int EXPANSION_FACTOR = 32;

    /** Further levels could separate only elements with equal hashes. */
    private static final int MAX_DEPTH = 16;

    private final Path directory;
    private final long maxTableBytes;
    private final Consumer<String> progressListener;
    private final int threadCount;
    private final MutationBuckets buckets;
    private final LongAdder vertexCount = new LongAdder();
    private final LongAdder edgeCount = new LongAdder();

    /** Writes into the existing {@code directory}. {@code elementCount} is an estimate. */
    BackupMerger(Path directory, long elementCount, long maxTableBytes, Consumer<String> progressListener)
            throws IOException {
        this.directory = directory;
        this.maxTableBytes = maxTableBytes;
        this.progressListener = progressListener;
        this.threadCount = Math.clamp(
                Runtime.getRuntime().maxMemory() / (4 * DEFAULT_TABLE_BYTES),
                1,
                Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        this.buckets = new MutationBuckets(
                directory,
                Math.clamp(elementCount / ELEMENTS_PER_BUCKET, threadCount, MutationBuckets.MAX_BUCKET_COUNT),
                0);
    }

    /** Must precede {@link #addMutation}. */
    void addBackup(BackupDirectory backup, int partitionCount) throws IOException, InterruptedException {
        runTasks("Reading the snapshot", partitionCount, partition -> {
            backup.forEachBlock(ElementKind.VERTICES, partition, block -> {
                for (VertexRecord vertex : BackupMethods.VERTICES_CODEC.fromBytes(block)) {
                    addMutation(new Mutation.CreateVertex(vertex));
                }
            });
            backup.forEachBlock(ElementKind.EDGES, partition, block -> {
                for (EdgeRecord edge : BackupMethods.EDGES_CODEC.fromBytes(block)) {
                    addMutation(new Mutation.AddEdge(Direction.OUT, edge));
                }
            });
            return partition;
        });
    }

    void addMutation(Mutation mutation) throws IOException {
        buckets.addMutation(mutation);
    }

    /** Writes the data files, and returns their manifest. */
    BackupManifest writeDataFiles(long snapshotTimestamp, SchemaSpec schema) throws IOException, InterruptedException {
        buckets.close();
        List<Path> files = buckets.getFiles();
        runTasks("Merging the changes", files.size(), partition -> {
            try (BlockFile.Writer vertexFile = createDataFile(ElementKind.VERTICES, partition);
                    BlockFile.Writer edgeFile = createDataFile(ElementKind.EDGES, partition)) {
                mergeBucket(files.get(partition), 1, vertexFile, edgeFile);
                vertexFile.finish();
                edgeFile.finish();
            }
            return partition;
        });
        return new BackupManifest(
                BackupManifest.FORMAT_VERSION,
                snapshotTimestamp,
                files.size(),
                vertexCount.sum(),
                edgeCount.sum(),
                schema);
    }

    BackupDirectory getOutput() {
        return BackupDirectory.wrapTemporaryFiles(directory);
    }

    private BlockFile.Writer createDataFile(ElementKind kind, int partition) throws IOException {
        Path file = directory.resolve(getOutput().getDataFile(kind, partition).getName());
        return new BlockFile.Writer(new GzipFileStream(Files.newOutputStream(file)));
    }

    private void mergeBucket(Path file, int depth, BlockFile.Writer vertexFile, BlockFile.Writer edgeFile)
            throws IOException {
        List<Path> parts = tryMergeBucket(file, depth, vertexFile, edgeFile) ? List.of() : divideBucket(file, depth);
        Files.delete(file);
        for (Path part : parts) {
            mergeBucket(part, depth + 1, vertexFile, edgeFile);
        }
    }

    private boolean tryMergeBucket(Path file, int depth, BlockFile.Writer vertexFile, BlockFile.Writer edgeFile)
            throws IOException {
        ElementTable table = new ElementTable();
        boolean fitsTable = MutationBuckets.readBucket(file, (mutation, byteCount) -> {
            table.applyMutation(mutation, byteCount);
            return depth == MAX_DEPTH || !table.exceedsSize(maxTableBytes);
        });
        if (fitsTable) {
            writeBlocks(vertexFile, VertexRecord.CODEC, BackupMethods.VERTICES_CODEC, table.getVertices());
            writeBlocks(edgeFile, EdgeRecord.CODEC, BackupMethods.EDGES_CODEC, table.getEdges());
            vertexCount.add(table.getVertices().size());
            edgeCount.add(table.getEdges().size());
        }
        return fitsTable;
    }

    private List<Path> divideBucket(Path file, int depth) throws IOException {
        int partCount =
                Math.clamp(EXPANSION_FACTOR * Files.size(file) / maxTableBytes, 4, MutationBuckets.MAX_BUCKET_COUNT);
        try (MutationBuckets parts = new MutationBuckets(directory, partCount, depth)) {
            MutationBuckets.readBucket(file, (mutation, _) -> {
                parts.addMutation(mutation);
                return true;
            });
            return parts.getFiles();
        }
    }

    private static <T> void writeBlocks(
            BlockFile.Writer file, Codec<T> elementCodec, Codec<List<T>> blockCodec, Collection<T> elements)
            throws IOException {
        List<T> block = new ArrayList<>();
        ByteWriter encodedElements = new ByteWriter();
        for (Iterator<T> remaining = elements.iterator(); remaining.hasNext(); ) {
            block.add(remaining.next());
            elementCodec.encode(encodedElements, block.getLast());
            if (block.size() == BLOCK_ELEMENT_COUNT
                    || encodedElements.getSize() >= FULL_BLOCK_BYTES
                    || !remaining.hasNext()) {
                file.writeBlock(blockCodec.toBytes(block));
                block.clear();
                encodedElements.truncate(0);
            }
        }
    }

    private void runTasks(String phase, int taskCount, ParallelTasks.Task<Integer> task)
            throws IOException, InterruptedException {
        ParallelTasks.runTasks(
                taskCount,
                threadCount,
                task,
                finishedCount -> progressListener.accept(
                        "%s: %d of %d parts finished".formatted(phase, finishedCount, taskCount)));
    }

    @Override
    public void close() throws IOException {
        buckets.close();
    }
}
