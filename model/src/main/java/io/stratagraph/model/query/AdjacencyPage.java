package io.stratagraph.model.query;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.EdgeRuns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the result of an {@link AdjacencyQuery} at one vertex. Only the list that the query's output names is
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

    public static final Codec<AdjacencyPage> CODEC = Codec.of(AdjacencyPage::write, AdjacencyPage::read);

    private static final int HAS_CURSOR = 1;
    private static final int HAS_SUMMARY = 2;

    public AdjacencyPage(int count, List<ElementId> neighbors, List<EdgeRecord> edges, byte @Nullable [] cursor) {
        this(count, neighbors, edges, null, cursor);
    }

    /** Starts a page, whose neighbors or {@link EdgeRuns} the caller appends. Returns the {@code offset} for {@link #endPage}. */
    public static int beginPage(ByteWriter writer) {
        int offset = writer.getSize();
        writer.writeInt(0);
        return offset;
    }

    /** Ends the page at {@code offset}. */
    public static void endPage(
            ByteWriter writer,
            int offset,
            int neighborCount,
            int count,
            @Nullable NumberSummary summary,
            byte @Nullable [] cursor) {
        writer.setInt(offset, neighborCount);
        EdgeRuns.endEdges(writer);
        writer.writeVarInt(count);
        writer.writeByte((cursor == null ? 0 : HAS_CURSOR) | (summary == null ? 0 : HAS_SUMMARY));
        if (summary != null) {
            NumberSummary.CODEC.encode(writer, summary);
        }
        if (cursor != null) {
            writer.writeBytes(cursor);
        }
    }

    private static void write(ByteWriter writer, AdjacencyPage page) {
        int offset = beginPage(writer);
        page.neighbors.forEach(neighbor -> neighbor.writeTo(writer));
        page.edges.forEach(edge -> EdgeRuns.writeEdge(writer, edge));
        endPage(writer, offset, page.neighbors.size(), page.count, page.summary, page.cursor);
    }

    public static AdjacencyPage read(ByteReader reader) {
        return readAfterNeighbors(reader, ElementId.readList(reader, reader.readInt()));
    }

    /** Reads a page, adds its neighbors to {@code neighbors}, and returns its cursor. */
    public static byte @Nullable [] readNeighbors(ByteReader reader, IdList neighbors) {
        neighbors.addEncoded(reader, reader.readInt());
        return readAfterNeighbors(reader, List.of()).cursor;
    }

    private static AdjacencyPage readAfterNeighbors(ByteReader reader, List<ElementId> neighbors) {
        List<EdgeRecord> edges = EdgeRuns.readEdges(reader);
        int count = reader.readVarInt();
        int flags = reader.readByte();
        return new AdjacencyPage(
                count,
                neighbors,
                edges,
                (flags & HAS_SUMMARY) == 0 ? null : NumberSummary.CODEC.decode(reader),
                (flags & HAS_CURSOR) == 0 ? null : reader.readBytes());
    }
}
