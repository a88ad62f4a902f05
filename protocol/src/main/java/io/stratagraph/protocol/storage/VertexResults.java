package io.stratagraph.protocol.storage;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.EncodedProperties;
import io.stratagraph.model.graph.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * The result for one id of a {@link ReadOperation.Vertices}. A storage node copies it together from stored bytes.
 *
 * <pre>
 * result   = 0 | 1 [label {1 key values} 0]
 * </pre>
 *
 * The first byte is 1 if the vertex exists and matches. The rest follows if the query returns records.
 */
public final class VertexResults {
    private VertexResults() {}

    /** Reads the result to a query that returns records, or returns null if the vertex is absent or does not match. */
    public static @Nullable VertexRecord readRecord(ByteReader reader, ElementId id) {
        return reader.readBoolean()
                ? new VertexRecord(id, reader.readName(), EncodedProperties.readProperties(reader))
                : null;
    }

    /** Like {@link #readRecord}, for a caller that is going to use the values. */
    public static @Nullable VertexRecord decodeRecord(ByteReader reader, ElementId id) {
        return reader.readBoolean()
                ? new VertexRecord(id, reader.readName(), EncodedProperties.decodeProperties(reader))
                : null;
    }
}
