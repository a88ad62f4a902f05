package io.stratagraph.protocol.storage;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of one {@link ReadOperation}. */
public sealed interface ReadResult
        permits ReadResult.KeyResults,
                ReadResult.VertexScan,
                ReadResult.EdgeScan,
                ReadResult.NotLeader,
                ReadResult.Refused,
                ReadResult.Matches,
                ReadResult.EdgeCount {
    /** Returns the redirect of a node that does not lead the partition, or null. */
    default @Nullable Redirect toRedirect() {
        return this instanceof NotLeader notLeader ? new Redirect(notLeader.leaderHint()) : null;
    }

    /**
     * One encoded result for each of the first keys of the read; each {@link ReadOperation} names the format. The caller
     * asks again for the keys that remain.
     */
    record KeyResults(byte[] array, int offset, int length) implements ReadResult {
        /** A result or response of this size takes no further key. */
        public static final int FULL_BYTES = 256 << 10;

        static final Codec<KeyResults> CODEC = Codec.of(
                (writer, keyResults) -> {
                    writer.writeInt(keyResults.length);
                    writer.writeRaw(keyResults.array, keyResults.offset, keyResults.length);
                },
                reader -> {
                    byte[] array = reader.readRaw(reader.readInt());
                    return new KeyResults(array, 0, array.length);
                });

        public ByteReader newReader() {
            return new ByteReader(array, offset, length);
        }
    }

    /** A page of a scan; {@code cursor} is null after the last one. */
    record VertexScan(List<VertexRecord> vertices, int examinedCount, byte @Nullable [] cursor) implements ReadResult {}

    /** A page of a scan; {@code cursor} is null after the last one. */
    record EdgeScan(List<EdgeRecord> edges, int examinedCount, byte @Nullable [] cursor) implements ReadResult {}

    /** {@code count} is null while the partition has edges of release 0.1.0 that it has not counted. */
    record EdgeCount(@Nullable Long count) implements ReadResult {}

    /** The node does not lead the partition, and cannot serve the read as a follower. */
    record NotLeader(@Nullable String leaderHint) implements ReadResult {}

    /** The partition cannot serve the read, as under overload or for a snapshot below the retained history. */
    record Refused(ErrorCode code, String detail) implements ReadResult {}

    /** The {@link KeyResults} of a filter as a bit set: whether each of the first {@code count} vertices exists and matches. */
    record Matches(byte[] array, int offset, int count) implements ReadResult {
        static final Codec<Matches> CODEC = Codec.of(
                (writer, matches) -> {
                    writer.writeInt(matches.count);
                    writer.writeRaw(matches.array, matches.offset, Math.ceilDiv(matches.count, Byte.SIZE));
                },
                reader -> {
                    int count = reader.readInt();
                    return new Matches(reader.readRaw(Math.ceilDiv(count, Byte.SIZE)), 0, count);
                });

        public boolean hasMatch() {
            int bits = 0;
            for (int index = 0; index * Byte.SIZE < count; index++) {
                bits |= array[offset + index];
            }
            return bits != 0;
        }

        public boolean isMatch(int index) {
            return (array[offset + index / Byte.SIZE] >> (index % Byte.SIZE) & 1) != 0;
        }
    }
}
