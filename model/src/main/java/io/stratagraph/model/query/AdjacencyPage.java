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
 * @param summary of the page's edges, if the query has a {@linkplain AdjacencyQuery#getSummarizedKey summarized key}
 * @param cursor where the next page starts, or null after the last page; a page may be empty and still have a cursor
 */
public record AdjacencyPage(
        int count,
        List<ElementId> neighbors,
        List<EdgeRecord> edges,
        @Nullable NumberSummary summary,
        byte @Nullable [] cursor) {
    private static final Codec<EdgeRecord> EDGE_CODEC = Codecs.forType(EdgeRecord.class);

    public static final Codec<AdjacencyPage> CODEC = Codec.of(AdjacencyPage::write, AdjacencyPage::read);

    private static final int HAS_CURSOR = 1;
    private static final int HAS_SUMMARY = 2;

    public AdjacencyPage(int count, List<ElementId> neighbors, List<EdgeRecord> edges, byte @Nullable [] cursor) {
        this(count, neighbors, edges, null, cursor);
    }

    /** Starts a page, whose encoded neighbors the caller appends. Returns the {@code offset} for {@link #endPage}. */
    public static int beginPage(ByteWriter writer) {
        int offset = writer.getSize();
        writer.writeInt(0);
        return offset;
    }

    /** Ends the page at {@code offset} as the last one, with no edges. */
    public static void endPage(ByteWriter writer, int offset, int neighborCount, int count) {
        writer.setInt(offset, neighborCount);
        writeTail(writer, count, List.of(), null, null);
    }

    private static void write(ByteWriter writer, AdjacencyPage page) {
        writer.writeInt(page.neighbors.size());
        page.neighbors.forEach(neighbor -> neighbor.writeTo(writer));
        writeTail(writer, page.count, page.edges, page.summary, page.cursor);
    }

    private static void writeTail(
            ByteWriter writer,
            int count,
            List<EdgeRecord> edges,
            @Nullable NumberSummary summary,
            byte @Nullable [] cursor) {
        writer.writeVarInt(count);
        writer.writeList(edges, EDGE_CODEC);
        writer.writeByte((cursor == null ? 0 : HAS_CURSOR) | (summary == null ? 0 : HAS_SUMMARY));
        if (summary != null) {
            NumberSummary.CODEC.encode(writer, summary);
        }
        if (cursor != null) {
            writer.writeBytes(cursor);
        }
    }

    private static AdjacencyPage read(ByteReader reader) {
        List<ElementId> neighbors = ElementId.readList(reader, reader.readInt());
        int count = reader.readVarInt();
        List<EdgeRecord> edges = reader.readList(EDGE_CODEC);
        int flags = reader.readByte();
        return new AdjacencyPage(
                count,
                neighbors,
                edges,
                (flags & HAS_SUMMARY) == 0 ? null : NumberSummary.CODEC.decode(reader),
                (flags & HAS_CURSOR) == 0 ? null : reader.readBytes());
    }
}
