package io.stratagraph.protocol.feed;

import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.transaction.CommitOrigin;
import io.stratagraph.protocol.transaction.PrepareRecord;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition's share of a committed transaction, with its claims and incoming edge halves.
 *
 * @param fragments together {@link PrepareRecord#encodedMutations}, unchanged
 */
public record FeedRecord(Version version, long schemaVersion, List<byte[]> fragments) {
    /** About the heap that a record takes beside its fragments. */
    public static final int OVERHEAD_BYTES = 96;

    /** A decoded record. {@code origin} is null if the transaction's schema had no feed. {@code shareCount} is how many partitions got mutations, and 1 if that is not recorded. */
    public record Share(List<Mutation> mutations, @Nullable CommitOrigin origin, int shareCount) {}

    public Share decodeShare() {
        ByteReader reader = new ByteReader(joinFragments());
        List<Mutation> mutations = PrepareRecord.MUTATIONS_CODEC.decode(reader);
        CommitOrigin origin = reader.hasRemaining() ? CommitOrigin.decodeForShare(reader, mutations) : null;
        return new Share(mutations, origin, reader.hasRemaining() ? reader.readVarInt() : 1);
    }

    public int getEncodedByteCount() {
        int byteCount = 0;
        for (byte[] fragment : fragments) {
            byteCount += fragment.length;
        }
        return byteCount;
    }

    private byte[] joinFragments() {
        if (fragments.size() == 1) {
            return fragments.getFirst();
        }
        ByteBuffer joined = ByteBuffer.allocate(getEncodedByteCount());
        fragments.forEach(joined::put);
        return joined.array();
    }
}
