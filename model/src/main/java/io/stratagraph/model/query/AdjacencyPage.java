package io.stratagraph.model.query;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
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
    public static final AdjacencyPage EMPTY = new AdjacencyPage(0, List.of(), List.of(), null);

    private static final Codec<EdgeRecord> EDGE_CODEC = Codecs.forType(EdgeRecord.class);

    public static final Codec<AdjacencyPage> CODEC = Codec.of(AdjacencyPage::write, AdjacencyPage::read);

    private static void write(ByteWriter writer, AdjacencyPage page) {
        writer.writeVarInt(page.count);
        ElementId.writeList(writer, page.neighbors);
        writer.writeList(page.edges, EDGE_CODEC);
        writer.writeBoolean(page.cursor != null);
        if (page.cursor != null) {
            writer.writeBytes(page.cursor);
        }
    }

    private static AdjacencyPage read(ByteReader reader) {
        return new AdjacencyPage(
                reader.readVarInt(),
                ElementId.readList(reader),
                reader.readList(EDGE_CODEC),
                reader.readBoolean() ? reader.readBytes() : null);
    }
}
