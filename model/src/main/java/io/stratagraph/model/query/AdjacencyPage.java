package io.stratagraph.model.query;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.EdgeRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the answer to an {@link AdjacencyQuery} at one vertex. Only the list that the query's output names is
 * filled.
 *
 * @param count the number of edges in this page, for every output
 * @param cursor where the next page starts, or null after the last page; a page may be empty and still have a cursor
 */
public record AdjacencyPage(int count, List<ElementId> neighbors, List<EdgeRecord> edges, byte @Nullable [] cursor) {
    private static final Codec<EdgeRecord> EDGE_CODEC = Codecs.forType(EdgeRecord.class);

    public static final Codec<AdjacencyPage> CODEC = Codec.of(AdjacencyPage::write, AdjacencyPage::read);

    /** Starts a page, whose encoded neighbors the caller appends. Returns the {@code offset} for {@link #endPage}. */
    public static int beginPage(ByteWriter writer) {
        int offset = writer.getSize();
        writer.writeInt(0);
        return offset;
    }

    /** Ends the page at {@code offset} as the last one, with no edges. */
    public static void endPage(ByteWriter writer, int offset, int neighborCount, int count) {
        writer.setInt(offset, neighborCount);
        writeTail(writer, count, List.of(), null);
    }

    private static void write(ByteWriter writer, AdjacencyPage page) {
        writer.writeInt(page.neighbors.size());
        page.neighbors.forEach(neighbor -> neighbor.writeTo(writer));
        writeTail(writer, page.count, page.edges, page.cursor);
    }

    private static void writeTail(ByteWriter writer, int count, List<EdgeRecord> edges, byte @Nullable [] cursor) {
        writer.writeVarInt(count);
        writer.writeList(edges, EDGE_CODEC);
        writer.writeBoolean(cursor != null);
        if (cursor != null) {
            writer.writeBytes(cursor);
        }
    }

    private static AdjacencyPage read(ByteReader reader) {
        List<ElementId> neighbors = ElementId.readList(reader, reader.readInt());
        return new AdjacencyPage(
                reader.readVarInt(),
                neighbors,
                reader.readList(EDGE_CODEC),
                reader.readBoolean() ? reader.readBytes() : null);
    }
}
