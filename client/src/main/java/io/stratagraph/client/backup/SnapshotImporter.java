package io.stratagraph.client.backup;

import io.stratagraph.client.files.Location;
import io.stratagraph.client.load.BatchSource;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.load.LoadRow;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Sends the elements of a verified backup through the bulk loader, which rebuilds claims and indexes as for any write.
 * The batches depend only on the files, so a second run sends the same ones and changes nothing that the first applied.
 */
public final class SnapshotImporter {
    private static final int BATCH_ROW_COUNT = 2_000;

    /** Files are read in turn, because one file's elements would all go to the same partition of a similar cluster. */
    private static final int MAX_OPEN_FILE_COUNT = 16;

    private record Batch(Location file, List<? extends LoadRow> rows, double progress) implements BatchSource {
        @Override
        public int getRowCount() {
            return rows.size();
        }

        @Override
        public LoadRow buildRow(int rowIndex) {
            return rows.get(rowIndex);
        }

        @Override
        public String getLocation(int rowIndex) {
            return file.toString();
        }

        @Override
        public double getProgress() {
            return progress;
        }
    }

    /** The batches of one file. */
    private static final class BatchReader {
        final Location file;
        final BlockFile.Reader blocks;
        private final ElementKind kind;
        private List<? extends LoadRow> rows = List.of();

        BatchReader(BackupDirectory directory, ElementKind kind, int partition) throws IOException {
            this.file = directory.getDataFile(kind, partition);
            this.kind = kind;
            this.blocks = directory.openDataFile(kind, partition);
        }

        /** Returns an empty list at the end of the file. */
        List<? extends LoadRow> readBatch() throws IOException {
            while (rows.isEmpty()) {
                byte[] block = blocks.readBlock();
                if (block == null) {
                    return List.of();
                }
                rows = decodeRows(block);
            }
            List<? extends LoadRow> batch = rows.subList(0, Math.min(BATCH_ROW_COUNT, rows.size()));
            rows = rows.subList(batch.size(), rows.size());
            return batch;
        }

        private List<? extends LoadRow> decodeRows(byte[] block) {
            return kind == ElementKind.VERTICES
                    ? BackupMethods.VERTICES_CODEC.fromBytes(block).stream()
                            .map(LoadRow.WholeVertexRow::new)
                            .toList()
                    : BackupMethods.EDGES_CODEC.fromBytes(block).stream()
                            .map(LoadRow.EdgeRow::new)
                            .toList();
        }
    }

    private final BackupDirectory directory;
    private final BackupManifest manifest;
    private final BulkLoader loader;
    private final RestoreRequests requests;
    private long submittedRowCount;

    public SnapshotImporter(
            BackupDirectory directory, BackupManifest manifest, BulkLoader loader, RestoreRequests requests) {
        this.directory = directory;
        this.manifest = manifest;
        this.loader = loader;
        this.requests = requests;
    }

    public void importElements() throws IOException, InterruptedException {
        for (ElementKind kind : ElementKind.values()) {
            submitFiles(kind);
            awaitBatches();
            if (kind == ElementKind.VERTICES) {
                importDuplicates();
            } else {
                omitDuplicateEdges();
            }
        }
        if (submittedRowCount != manifest.vertexCount() + manifest.edgeCount()) {
            throw new CommandException("The backup has elementCount=%d, but its manifest lists %d"
                    .formatted(submittedRowCount, manifest.vertexCount() + manifest.edgeCount()));
        }
    }

    private void awaitBatches() throws InterruptedException {
        List<BulkLoader.BadRow> badRows = loader.awaitBatches().badRows();
        if (!badRows.isEmpty()) {
            throw new CommandException(
                    "The restore is incomplete, because the cluster refused an element of file=%s: %s"
                            .formatted(
                                    badRows.getFirst().location(),
                                    badRows.getFirst().cause()));
        }
    }

    /** Adds the vertices that were refused because the backup itself has their unique value more than once. */
    private void importDuplicates() throws IOException, InterruptedException {
        List<RestoreRequests.Violation> violations = requests.endUniqueChecks();
        if (violations.isEmpty()) {
            return;
        }
        new BackupDuplicates(directory, manifest).checkViolations(violations);
        for (RestoreRequests.Violation violation : violations) {
            loader.submit(new Batch(directory.getLocation(), List.of(violation.row()), getProgress()));
        }
        awaitBatches();
    }

    /** A graph that has lost the claim of an edge id can have several edges with it. The first to be restored keeps it. */
    private void omitDuplicateEdges() throws IOException {
        List<RestoreRequests.EdgeConflict> conflicts = requests.listEdgeConflicts();
        if (!conflicts.isEmpty()) {
            new BackupDuplicates(directory, manifest).checkEdgeConflicts(conflicts);
            conflicts.forEach(conflict -> requests.omitEdge(conflict.key(), "Another edge of the backup has its id"));
        }
    }

    private double getProgress() {
        return Math.min(1, (double) submittedRowCount / (manifest.vertexCount() + manifest.edgeCount()));
    }

    private void submitFiles(ElementKind kind) throws IOException, InterruptedException {
        Deque<BatchReader> readers = new ArrayDeque<>();
        int nextPartition = 0;
        try {
            while (nextPartition < manifest.partitionCount() || !readers.isEmpty()) {
                while (nextPartition < manifest.partitionCount() && readers.size() < MAX_OPEN_FILE_COUNT) {
                    readers.addLast(new BatchReader(directory, kind, nextPartition++));
                }
                BatchReader reader = readers.getFirst();
                List<? extends LoadRow> rows = reader.readBatch();
                if (rows.isEmpty()) {
                    readers.removeFirst().blocks.close();
                    continue;
                }
                readers.addLast(readers.removeFirst());
                submittedRowCount += rows.size();
                if (!loader.submit(new Batch(reader.file, rows, getProgress()))) {
                    return;
                }
            }
        } finally {
            for (BatchReader reader : readers) {
                reader.blocks.close();
            }
        }
    }
}
