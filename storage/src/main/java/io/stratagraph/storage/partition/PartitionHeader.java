package io.stratagraph.storage.partition;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.PartitionKeys.Section;

/** The scalars of a {@link PartitionState} as stored, after a format version that covers all sections but the graph. */
record PartitionHeader(
        long appliedIndex,
        long leaseTimestamp,
        long lowWatermark,
        long highestAttemptTimestamp,
        long highestCommitTimestamp,
        long trimmedIntentPosition,
        long intentLogEnd,
        Schema schema) {
    private static final int FORMAT_VERSION = 1;
    private static final Codec<PartitionHeader> VERSIONED_CODEC =
            Codecs.forType(PartitionHeader.class).withFormatVersion("partition header", FORMAT_VERSION);

    static PartitionHeader load(PartitionKeys keys, KeyValueReader store) {
        byte[] stored = store.get(keys.getPrefix(Section.HEADER));
        if (stored == null) {
            return new PartitionHeader(0, 0, 0, 0, 0, 0, 0, Schema.EMPTY);
        }
        return VERSIONED_CODEC.fromBytes(stored);
    }

    void writeTo(PartitionKeys keys, WriteBatch batch) {
        batch.put(keys.getPrefix(Section.HEADER), VERSIONED_CODEC.toBytes(this));
    }
}
