package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.format.KeyLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the postings of the edges of one snapshot. A cursor is a tag, the next key and its epoch in {@link EdgeLayouts}.
 *
 * <p>A scan may continue in another snapshot, where a change of an edge order has moved the edges of a vertex across the cursor. Under another
 * epoch, it therefore starts that vertex again.
 */
final class EdgePostingScanner {
    /** No stored key, and so no cursor of a {@link PostingScanner}, starts with it. */
    private static final byte CURSOR_TAG = (byte) 0xFF;

    /** An edge costs a fraction of a vertex, and many are skipped for their label. */
    private static final int EDGES_PER_VERTEX = 4;

    private final KeyLayout layout;

    private final GraphScanner scanner;
    private final ToLongFunction<byte[]> epochs;

    EdgePostingScanner(KeyLayout layout, GraphScanner scanner, ToLongFunction<byte[]> epochs) {
        this.layout = layout;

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
        ReadOperation.EdgeScan scan = new ReadOperation.EdgeScan(
                IndexDefinition.listAcceptedLabels(indexes), List.of(), EDGES_PER_VERTEX * maxVertexCount, null);
        ReadResult.EdgeScan page =
                scanner.scanEdges(scan, cursor == null || cursor.length == 1 ? null : decodeStartKey(cursor));
        page.edges().forEach(edge -> EdgeIntents.derivePostings(indexes, edge, true, 0, postings));
        if (page.cursor() == null) {
            return null;
        }
        ByteWriter nextCursor = new ByteWriter();
        nextCursor.writeByte(CURSOR_TAG);
        nextCursor.writeBytes(page.cursor());
        nextCursor.writeLong(epochs.applyAsLong(page.cursor()));
        return nextCursor.toByteArray();
    }

    private byte[] decodeStartKey(byte[] cursor) {
        ByteReader reader = new ByteReader(cursor, 1, cursor.length - 1);

        byte[] key = reader.readBytes();
        return reader.readLong() == epochs.applyAsLong(key) ? key : Arrays.copyOf(key, layout.getUnitLength(key));
    }
}
