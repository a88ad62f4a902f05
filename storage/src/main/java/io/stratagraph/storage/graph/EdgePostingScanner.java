package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the postings of the edges of one snapshot. A cursor is a tag, the next key and its epoch in {@link EdgeLayouts}. If the page
 * ended inside that edge, the id of the next index follows.
 *
 * <p>A scan may continue in another snapshot, where a change of an edge order has moved the edges of a vertex across the cursor. Under another
 * epoch, it therefore starts that vertex again.
 */
final class EdgePostingScanner {
    /** No stored key, and so no cursor of a {@link PostingScanner}, starts with it. */
    private static final byte CURSOR_TAG = (byte) 0xFF;

    /** An edge costs a fraction of a vertex, and many are skipped for their label. */
    private static final int EDGES_PER_VERTEX = 4;

    private record Position(byte[] key, int indexId) {}

    private final KeyLayout layout;
    private final NameDictionary names;
    private final GraphScanner scanner;
    private final ToLongFunction<byte[]> epochs;

    EdgePostingScanner(KeyLayout layout, NameDictionary names, GraphScanner scanner, ToLongFunction<byte[]> epochs) {
        this.layout = layout;
        this.names = names;
        this.scanner = scanner;
        this.epochs = epochs;
    }

    static byte[] createFirstCursor() {
        return new byte[] {CURSOR_TAG};
    }

    static boolean isEdgeCursor(byte[] cursor) {
        return cursor[0] == CURSOR_TAG;
    }

    /** See {@link GraphSnapshot#scanPostings}. */
    byte @Nullable [] scanPage(
            List<IndexDefinition> indexes,
            byte @Nullable [] cursor,
            int maxVertexCount,
            Consumer<IntentRecord> postings) {
        Position start = cursor == null || cursor.length == 1 ? null : decodePosition(cursor);
        Page page = new Page(indexes, start, postings);
        byte[] nextKey = scanner.scanPage(
                        KeySpace.OUT_EDGE,
                        start == null ? null : start.key,
                        EDGES_PER_VERTEX * maxVertexCount,
                        page::addEdge)
                .cursor();
        Position next = page.end != null || nextKey == null ? page.end : new Position(nextKey, 0);
        return next == null ? null : encodePosition(next);
    }

    private final class Page {
        private final List<IndexDefinition> indexes;
        private final byte[][] labels;
        private final EdgeFormat format = new EdgeFormat(layout, names);
        private final @Nullable Position start;
        private final Consumer<IntentRecord> postings;
        private long byteCount;

        /** The first posting that did not fit. */
        @Nullable
        Position end;

        Page(List<IndexDefinition> indexes, @Nullable Position start, Consumer<IntentRecord> postings) {
            this.indexes = indexes.stream()
                    .sorted(Comparator.comparingInt(IndexDefinition::id))
                    .toList();
            this.labels = names.encodeAll(IndexDefinition.listAcceptedLabels(indexes));
            this.start = start;
            this.postings = postings;
        }

        void addEdge(byte[] key, byte[] value) {
            if (end != null || !NameDictionary.isAcceptedAt(key, layout.getUnitLength(key), labels)) {
                return;
            }
            EdgeRecord edge = format.decode(key, value);
            int firstIndexId = start != null && Arrays.equals(start.key, key) ? start.indexId : 0;
            for (IndexDefinition index : indexes) {
                if (end == null && index.id() >= firstIndexId) {
                    if (byteCount >= GraphScanner.MAX_PAGE_BYTES) {
                        end = new Position(key, index.id());
                    } else {
                        EdgeIntents.derivePostings(List.of(index), edge, true, 0, this::addPosting);
                    }
                }
            }
        }

        private void addPosting(IntentRecord posting) {
            byteCount += posting.estimateByteCount();
            postings.accept(posting);
        }
    }

    private byte[] encodePosition(Position position) {
        ByteWriter cursor = new ByteWriter();
        cursor.writeByte(CURSOR_TAG);
        cursor.writeBytes(position.key);
        cursor.writeLong(epochs.applyAsLong(position.key));
        if (position.indexId > 0) {
            cursor.writeVarInt(position.indexId);
        }
        return cursor.toByteArray();
    }

    private Position decodePosition(byte[] cursor) {
        ByteReader reader = new ByteReader(cursor, 1, cursor.length - 1);
        byte[] key = reader.readBytes();
        return reader.readLong() == epochs.applyAsLong(key)
                ? new Position(key, reader.hasRemaining() ? reader.readVarInt() : 0)
                : new Position(Arrays.copyOf(key, layout.getUnitLength(key)), 0);
    }
}
