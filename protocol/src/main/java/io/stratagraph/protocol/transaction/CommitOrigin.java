package io.stratagraph.protocol.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What the change feed reports of a transaction beyond its mutations. It follows the mutations of each share, and only under a
 * schema with a feed.
 *
 * @param userName empty for the cluster's own writes, and on a front server without users
 * @param epochMillis the coordinator's wall clock when it began the commit. It dates only a commit that the commit history lacks
 * @param labels has each vertex that a mutation {@linkplain Mutation#findRewrittenVertex rewrites}
 */
public record CommitOrigin(String userName, long epochMillis, Map<ElementId, String> labels) {
    /**
     * Encodes the part for the share with {@code mutations}, whose order identifies the labels. It ends with {@code shareCount}, the number
     * of partitions with mutations, if that exceeds 1.
     */
    public byte[] encodeForShare(List<Mutation> mutations, int shareCount) {
        ByteWriter writer = new ByteWriter();
        writer.writeString(userName);
        writer.writeSignedVarLong(epochMillis);
        Set<ElementId> labeledVertices = new HashSet<>();
        for (Mutation mutation : mutations) {
            ElementId vertex = mutation.findRewrittenVertex();
            if (vertex != null && labeledVertices.add(vertex)) {
                writer.writeString(Objects.requireNonNull(labels.get(vertex)));
            }
        }
        if (shareCount > 1) {
            writer.writeVarInt(shareCount);
        }
        return writer.toByteArray();
    }

    /** Reads the result of {@link #encodeForShare} up to the share count. */
    public static CommitOrigin decodeForShare(ByteReader reader, List<Mutation> mutations) {
        CommitOrigin origin = new CommitOrigin(reader.readName(), reader.readSignedVarLong(), new HashMap<>());
        for (Mutation mutation : mutations) {
            ElementId vertex = mutation.findRewrittenVertex();
            if (vertex != null) {
                origin.labels.computeIfAbsent(vertex, _ -> reader.readName());
            }
        }
        return origin;
    }
}
