package io.stratagraph.protocol.storage;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to one {@link ReadOperation}. */
public sealed interface ReadResult
        permits ReadResult.Vertices,
                ReadResult.Adjacency,
                ReadResult.Claims,
                ReadResult.VertexScan,
                ReadResult.EdgeScan,
                ReadResult.NotLeader,
                ReadResult.Refused,
                ReadResult.Deferred {
    /** Returns the redirect of a node that does not lead the partition, or null. */
    default @Nullable Redirect toRedirect() {
        return this instanceof NotLeader notLeader ? new Redirect(notLeader.leaderHint()) : null;
    }

    /**
     * The vertices that exist and match.
     *
     * @param matches one byte per requested id: 1 when it exists and matches, otherwise 0
     * @param records the matching vertices in request order, when the query returns records
     */
    record Vertices(byte[] matches, List<VertexRecord> records) implements ReadResult {}

    /** One page per requested id. */
    record Adjacency(List<AdjacencyPage> pages) implements ReadResult {}

    /** One value per requested key; an empty array stands for an absent claim. */
    record Claims(List<byte[]> values) implements ReadResult {}

    /** A page of a scan; {@code cursor} is null after the last one. */
    record VertexScan(List<VertexRecord> vertices, int examinedCount, byte @Nullable [] cursor) implements ReadResult {}

    /** A page of a scan; {@code cursor} is null after the last one. */
    record EdgeScan(List<EdgeRecord> edges, int examinedCount, byte @Nullable [] cursor) implements ReadResult {}

    /** The node does not lead the partition. */
    record NotLeader(@Nullable String leaderHint) implements ReadResult {}

    /** The leader cannot serve the read, as under overload or for a snapshot below the retained history. */
    record Refused(ErrorCode code, String detail) implements ReadResult {}

    /** The read would delay the others of its {@link ReadBatch}, and must be sent by itself. */
    record Deferred() implements ReadResult {}
}
