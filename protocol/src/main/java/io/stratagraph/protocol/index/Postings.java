package io.stratagraph.protocol.index;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import java.util.Arrays;
import java.util.Comparator;

/** The byte form of a posting within one index: its key and then its vertex id. Postings sort by key first. */
public final class Postings {
    public static final Comparator<byte[]> ASCENDING = Arrays::compareUnsigned;
    public static final Comparator<byte[]> DESCENDING = ASCENDING.reversed();

    private static final int TYPICAL_ID_LENGTH = 11;

    private Postings() {}

    public static byte[] encode(IntentRecord record) {
        ByteWriter writer = new ByteWriter(record.key().length + TYPICAL_ID_LENGTH);
        writer.writeRaw(record.key());
        ElementId.CODEC.encode(writer, record.vertexId());
        return writer.toByteArray();
    }

    public static byte[] getKey(byte[] posting) {
        return Arrays.copyOf(posting, IndexKeys.getKeyLength(posting));
    }

    public static ElementId getVertexId(byte[] posting) {
        int keyLength = IndexKeys.getKeyLength(posting);
        return ElementId.CODEC.decode(new ByteReader(posting, keyLength, posting.length - keyLength));
    }

    /** Appends {@link #getVertexId} to {@code ids}. */
    public static void addVertexId(byte[] posting, IdList ids) {
        ids.addEncoded(posting, IndexKeys.getKeyLength(posting));
    }

    /** Returns the id that clients see for the element of a posting of {@code index}. */
    public static String formatElementId(IndexDefinition index, byte[] posting) {
        ElementId id = getVertexId(posting);
        return (index.coversEdges() ? IndexedEdges.decodePostingId(id).toClientId() : id).toString();
    }

    public static Comparator<byte[]> getOrder(boolean descending) {
        return descending ? DESCENDING : ASCENDING;
    }
}
