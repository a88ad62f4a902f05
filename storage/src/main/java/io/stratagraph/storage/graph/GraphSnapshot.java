package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.audit.GraphAuditMethods;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.NameDictionary;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The graph of a partition at one timestamp, for scans that outlast the history: a snapshot of the state
 * store and a copy of the changes that it lacks or must undo. Its memory does not grow while it is open. Any thread may
 * scan it; it must be closed after the last scan has returned.
 */
public final class GraphSnapshot implements AutoCloseable {
    private static final int MAX_PAGE_ENTRIES = 16_384;

    private final KeyValueSnapshot disk;
    private final NavigableMap<byte[], byte @Nullable []> overlay;
    private final GraphScanner scanner;
    private final PostingScanner postingScanner;
    private final EdgePostingScanner edgePostingScanner;
    private final AuditReader auditReader;
    private final SelectionReader selectionReader;
    private final CopyReader copyReader;

    GraphSnapshot(
            KeyValueSnapshot disk,
            NavigableMap<byte[], byte @Nullable []> overlay,
            KeyLayout layout,
            NameDictionary names,
            List<ElementId> markedIds,
            ToLongFunction<byte[]> edgeEpochs) {
        this.disk = disk;
        this.overlay = overlay;
        GraphScanner.Source source = (range, vertexLabels) -> Overlay.merge(
                new LabelKeys(disk, layout).scanStored(range, vertexLabels), OverlayEntries.of(overlay), range, false);
        this.scanner = new GraphScanner(layout, names, source, MAX_PAGE_ENTRIES);
        this.postingScanner = new PostingScanner(layout, names, scanner, source);
        this.edgePostingScanner = new EdgePostingScanner(layout, names, scanner, edgeEpochs);
        this.selectionReader = new SelectionReader(scanner, layout, names, markedIds);
        this.copyReader = new CopyReader(scanner, layout, names, markedIds);
        this.auditReader = new AuditReader(this, disk, scanner, layout, names);
    }

    /** Returns one page of a vertex or edge scan. Cursors are valid only for this snapshot. */
    public ReadResult scan(ReadOperation operation) {
        return switch (operation) {
            case ReadOperation.VertexScan scan -> scanner.scanVertices(scan);
            case ReadOperation.EdgeScan scan -> scanner.scanEdges(scan, scan.cursor());
            default ->
                throw new IllegalArgumentException("A pinned snapshot cannot serve operation="
                        + operation.getClass().getSimpleName());
        };
    }

    /**
     * Emits the live postings in {@code indexes} of at most {@code maxExamined} vertices, with timestamp 0. The pages of the edges follow those of the vertices.
     *
     * @param cursor null for the first page
     * @return the cursor of the next page, or null after the last
     */
    public byte @Nullable [] scanPostings(
            List<IndexDefinition> indexes, byte @Nullable [] cursor, int maxExamined, Consumer<IntentRecord> postings) {
        int maxCount = Math.clamp(maxExamined, 1, MAX_PAGE_ENTRIES);
        Map<Boolean, List<IndexDefinition>> byElement =
                indexes.stream().collect(Collectors.partitioningBy(IndexDefinition::coversEdges));
        List<IndexDefinition> vertexIndexes = Objects.requireNonNull(byElement.get(false));
        List<IndexDefinition> edgeIndexes = Objects.requireNonNull(byElement.get(true));
        if (cursor == null
                ? vertexIndexes.isEmpty() && !edgeIndexes.isEmpty()
                : EdgePostingScanner.isEdgeCursor(cursor)) {
            return edgePostingScanner.scanPage(edgeIndexes, cursor, maxCount, postings);
        }
        byte[] nextCursor = postingScanner.scanPage(vertexIndexes, cursor, maxCount, postings);
        return nextCursor != null || edgeIndexes.isEmpty() ? nextCursor : EdgePostingScanner.createFirstCursor();
    }

    /** Returns one page of {@code selection}. {@code cursor} is null for the first. */
    public BackupMethods.Page readPage(BackupMethods.Selection selection, byte @Nullable [] cursor) {
        return selectionReader.readPage(selection, cursor);
    }

    /** {@code cursor} is null unless it continues a scan. */
    public GraphAuditMethods.Records readForAudit(GraphAuditMethods.Read read, byte @Nullable [] cursor) {
        return auditReader.readRecords(read, cursor);
    }

    /** Returns the one reader that copies this snapshot. */
    public CopyReader getCopyReader() {
        return copyReader;
    }

    @Override
    public void close() {
        disk.close();
    }

    byte @Nullable [] getValue(byte[] key) {
        return overlay.containsKey(key) ? overlay.get(key) : disk.get(key);
    }

    EntryCursor openCursor(KeyRange range) {
        return Overlay.scan(disk, OverlayEntries.of(overlay), range, false);
    }
}
