package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.VertexRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Pages through all vertices or edges of one snapshot of a partition. A cursor is the first key of the next page. */
final class GraphScanner {
    static final int MAX_PAGE_BYTES = 1 << 20;

    /** {@code byteCount} is about the size of the examined entries with their names in full. */
    record Page(int examinedCount, long byteCount, byte @Nullable [] cursor) {}

    /** The entries of a snapshot. */
    @FunctionalInterface
    interface Source {
        /** See {@link LabelKeys#scanStored}. */
        EntryCursor openCursor(KeyRange range, byte[][] vertexLabels);
    }

    private final KeyLayout layout;
    private final NameDictionary names;
    private final Source snapshot;
    private final int maxPageEntries;

    GraphScanner(KeyLayout layout, NameDictionary names, Source snapshot, int maxPageEntries) {
        this.layout = layout;
        this.names = names;
        this.snapshot = snapshot;
        this.maxPageEntries = maxPageEntries;
    }

    /** Reports only the vertices with one of the query's labels as examined. */
    ReadResult.VertexScan scanVertices(ReadOperation.VertexScan scan) {
        VertexMatcher matcher = new VertexMatcher(scan.query(), names);
        List<String> keys = scan.query().returnsRecord() ? scan.query().propertyKeys() : List.of();
        List<VertexRecord> vertices = new ArrayList<>();
        byte[][] labels =
                names.encodeAll(scan.query().labels().stream().distinct().toList());
        int[] examinedCount = {0};
        Page page = scanPage(KeySpace.VERTEX, labels, scan.cursor(), scan.maxExamined(), (key, row) -> {
            examinedCount[0] += NameDictionary.isAcceptedAt(row, 0, labels) ? 1 : 0;
            if (matcher.matches(Slice.of(row))) {
                vertices.add(decodeVertex(key, row, keys));
            }
        });
        return new ReadResult.VertexScan(vertices, examinedCount[0], page.cursor);
    }

    ReadResult.EdgeScan scanEdges(ReadOperation.EdgeScan scan, byte @Nullable [] cursor) {
        EdgeFormat format = new EdgeFormat(layout, names);
        byte[][] labels = names.encodeAll(scan.labels());
        List<EdgeRecord> edges = new ArrayList<>();
        Page page = scanPage(KeySpace.OUT_EDGE, cursor, scan.maxExamined(), (key, value) -> {
            if (NameDictionary.isAcceptedAt(key, layout.getUnitLength(key), labels)) {
                EdgeRecord edge = format.decode(key, value);
                if (scan.filters().stream().allMatch(filter -> filter.test(edge))) {
                    edges.add(edge);
                }
            }
        });
        return new ReadResult.EdgeScan(edges, page.examinedCount, page.cursor);
    }

    VertexRecord decodeVertex(byte[] key, byte[] row, @Nullable List<String> keys) {
        return VertexRow.decode(ElementId.readFrom(layout.readOwner(key)), Slice.of(row), names, keys);
    }

    Page scanPage(KeySpace space, byte @Nullable [] cursor, int maxExamined, BiConsumer<byte[], byte[]> visitor) {
        return scanPage(space, VersionedStore.ALL_LABELS, cursor, maxExamined, visitor);
    }

    /** Ends the page when the entries, with their names in full, reach {@link #MAX_PAGE_BYTES}. */
    private Page scanPage(
            KeySpace space,
            byte[][] vertexLabels,
            byte @Nullable [] cursor,
            int maxExamined,
            BiConsumer<byte[], byte[]> visitor) {
        KeyRange range = KeyRange.ofSpace(layout, space);
        if (cursor != null) {
            range = range.intersect(new KeyRange(cursor, range.toKey()));
        }
        int maxCount = Math.clamp(maxExamined, 1, maxPageEntries);
        EdgeFormat format = new EdgeFormat(layout, names);
        int count = 0;
        long byteCount = 0;
        try (EntryCursor entries = snapshot.openCursor(range, vertexLabels)) {
            while (entries.next()) {
                if (count == maxCount || byteCount >= MAX_PAGE_BYTES) {
                    return new Page(count, byteCount, entries.getKey());
                }
                byte[] key = entries.getKey();
                byte[] value = entries.getValue();
                visitor.accept(key, value);
                count++;
                byteCount += key.length
                        + value.length
                        + switch (space) {
                            case VERTEX -> VertexRow.measureExpansion(value, names);
                            case OUT_EDGE, IN_EDGE -> format.measureExpansion(key, value);
                            default -> 0;
                        };
            }
        }
        return new Page(count, byteCount, null);
    }
}
