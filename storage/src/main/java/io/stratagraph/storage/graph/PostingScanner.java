package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the postings of the vertices of one snapshot, ordered by vertex, index id and key. A cursor is the key of the next vertex. If the
 * page ended inside that vertex, the index id and key of the next posting follow, so the cursor is valid in any snapshot.
 */
final class PostingScanner {
    /** The keys that the row at {@code vertexKey} has in one index. */
    private record VertexKeys(byte[] vertexKey, int indexId, List<byte[]> keys) {}

    private final KeyLayout layout;
    private final NameDictionary names;
    private final GraphScanner scanner;
    private final GraphScanner.Source snapshot;

    /** The keys within which the last page ended. Splitting their text again for each page would take quadratic time. */
    private volatile SoftReference<@Nullable VertexKeys> openKeys = new SoftReference<>(null);

    PostingScanner(KeyLayout layout, NameDictionary names, GraphScanner scanner, GraphScanner.Source snapshot) {
        this.layout = layout;
        this.names = names;
        this.scanner = scanner;
        this.snapshot = snapshot;
    }

    /** See {@link GraphSnapshot#scanPostings}. */
    byte @Nullable [] scanPage(
            List<IndexDefinition> indexes, byte @Nullable [] cursor, int maxExamined, Consumer<IntentRecord> postings) {
        KeyRange range = KeyRange.ofSpace(layout, KeySpace.VERTEX);
        if (cursor != null) {
            range = range.intersect(new KeyRange(Arrays.copyOf(cursor, layout.getUnitLength(cursor)), range.toKey()));
        }
        byte[][] labels = names.encodeAll(IndexDefinition.listAcceptedLabels(indexes));
        Page page = new Page(indexes, postings);
        long rowBytes = 0;
        try (EntryCursor rows = snapshot.openCursor(range, labels)) {
            for (int count = 0; rows.next(); count++) {
                byte[] vertexKey = rows.getKey();
                if (count == maxExamined || Math.max(rowBytes, page.byteCount) >= GraphScanner.MAX_PAGE_BYTES) {
                    return vertexKey;
                }
                byte[] row = rows.getValue();
                rowBytes += vertexKey.length + row.length;
                Slice start = cursor != null && KeyLayout.startsWith(cursor, vertexKey)
                        ? Slice.of(cursor).skip(vertexKey.length)
                        : Slice.EMPTY;
                byte[] innerCursor =
                        NameDictionary.isAcceptedAt(row, 0, labels) ? page.addVertex(vertexKey, row, start) : null;
                if (innerCursor != null) {
                    return innerCursor;
                }
            }
        }
        return null;
    }

    private final class Page {
        private final List<IndexDefinition> indexes;
        private final List<String> propertyKeys;
        private final Consumer<IntentRecord> postings;
        long byteCount;

        Page(List<IndexDefinition> indexes, Consumer<IntentRecord> postings) {
            this.indexes = indexes.stream()
                    .sorted(Comparator.comparingInt(IndexDefinition::id))
                    .toList();
            this.propertyKeys = IndexDefinition.listProperties(indexes);
            this.postings = postings;
        }

        /** Adds the postings of a vertex from the position {@code start} on, or all if it is empty. Returns a cursor if some remain. */
        byte @Nullable [] addVertex(byte[] vertexKey, byte[] row, Slice start) {
            VertexRecord vertex = scanner.decodeVertex(vertexKey, row, propertyKeys);
            ByteReader position = start.newReader();
            int firstIndexId = start.isEmpty() ? -1 : position.readVarInt();
            for (IndexDefinition index : indexes) {
                if (index.id() < firstIndexId || !index.acceptsLabel(vertex.label())) {
                    continue;
                }
                List<byte[]> keys = getKeys(vertexKey, vertex, index);
                int found = index.id() == firstIndexId
                        ? Collections.binarySearch(keys, position.readBytes(), Arrays::compareUnsigned)
                        : 0;
                for (byte[] key : keys.subList(found < 0 ? -found - 1 : found, keys.size())) {
                    if (byteCount >= GraphScanner.MAX_PAGE_BYTES) {
                        openKeys = new SoftReference<>(new VertexKeys(vertexKey, index.id(), keys));
                        return encodeCursor(vertexKey, index.id(), key);
                    }
                    IntentRecord posting = new IntentRecord(index.id(), vertex.id(), key, true, 0);
                    postings.accept(posting);
                    byteCount += posting.estimateByteCount();
                }
            }
            return null;
        }
    }

    private List<byte[]> getKeys(byte[] vertexKey, VertexRecord vertex, IndexDefinition index) {
        VertexKeys open = openKeys.get();
        return open != null && open.indexId == index.id() && Arrays.equals(open.vertexKey, vertexKey)
                ? open.keys
                : index.computeKeys(vertex);
    }

    private static byte[] encodeCursor(byte[] vertexKey, int indexId, byte[] key) {
        ByteWriter cursor = new ByteWriter();
        cursor.writeRaw(vertexKey);
        cursor.writeVarInt(indexId);
        cursor.writeBytes(key);
        return cursor.toByteArray();
    }
}
