package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.runtime.cache.Slice;
import java.util.Comparator;

/**
 * One mutation of a {@link CacheEntry} that is not merged into its base yet.
 *
 * @param timestamp the commit timestamp, or the lowest possible one unless {@code isCommitted}
 * @param scope lets a reader skip the write of a property that it does not use; see {@link #computeScope}
 */
record Change(long transactionId, long timestamp, boolean isCommitted, int scope, Slice encodedMutation) {
    /** The scope of every mutation but the write of one property. */
    static final int WHOLE_ENTRY = 0;

    /** A stable sort keeps the mutations of one transaction in their order. */
    static final Comparator<Change> VERSION_ORDER =
            Comparator.comparingLong(Change::timestamp).thenComparingLong(Change::transactionId);

    static int computeScope(String propertyKey) {
        return propertyKey.hashCode() << 1 | 1;
    }

    /** Returns a change that is pending in every snapshot, and so keeps all reads of {@code scope} from its entry. */
    static Change createExclusion(int scope) {
        return new Change(0, 0, false, scope, Slice.EMPTY);
    }

    boolean isExclusion() {
        return encodedMutation.isEmpty();
    }

    static Change readFrom(ByteReader reader) {
        return new Change(
                reader.readLong(), reader.readLong(), reader.readBoolean(), reader.readInt(), Slice.read(reader));
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(transactionId);
        writer.writeLong(timestamp);
        writer.writeBoolean(isCommitted);
        writer.writeInt(scope);
        writer.writeVarInt(encodedMutation.length());
        encodedMutation.writeTo(writer);
    }

    Change withCommit(long commitTimestamp) {
        return new Change(transactionId, commitTimestamp, true, scope, encodedMutation);
    }

    Mutation decodeMutation() {
        return ChangeEvents.MUTATION_CODEC.decode(encodedMutation.newReader());
    }
}
