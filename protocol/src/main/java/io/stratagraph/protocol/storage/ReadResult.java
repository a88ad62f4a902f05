package io.stratagraph.protocol.storage;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to one {@link ReadOperation}. */
public sealed interface ReadResult
        permits ReadResult.Answers,
                ReadResult.VertexScan,
                ReadResult.EdgeScan,
                ReadResult.NotLeader,
                ReadResult.Refused,
                ReadResult.Deferred {
    /** Returns the redirect of a node that does not lead the partition, or null. */
    default @Nullable Redirect toRedirect() {
        return this instanceof NotLeader notLeader ? new Redirect(notLeader.leaderHint()) : null;
    }

    /** One encoded answer per requested key, in order; each {@link ReadOperation} names the format. */
    record Answers(byte[] array, int offset, int length) implements ReadResult {
        static final Codec<Answers> CODEC = Codec.of(
                (writer, answers) -> {
                    writer.writeInt(answers.length);
                    writer.writeRaw(answers.array, answers.offset, answers.length);
                },
                reader -> {
                    byte[] array = reader.readRaw(reader.readInt());
                    return new Answers(array, 0, array.length);
                });

        public ByteReader newReader() {
            return new ByteReader(array, offset, length);
        }
    }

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
