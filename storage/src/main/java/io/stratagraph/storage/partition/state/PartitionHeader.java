package io.stratagraph.storage.partition.state;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.List;

/** The scalars of a {@link PartitionState} as stored, after a format version that covers all sections but the graph. */
record PartitionHeader(
        long appliedIndex,
        long leaseTimestamp,
        long lowWatermark,
        long highestAttemptTimestamp,
        long highestCommitTimestamp,
        long trimmedIntentPosition,
        long intentLogEnd,
        Schema schema,
        FeatureVersion featureVersion,
        EpochState.Stored epochState,
        SlotRange slots) {

    private static final Codec<PartitionHeader> VERSIONED_CODEC = Codecs.forType(PartitionHeader.class)
            .withEarlierFormats(
                    "partition header",
                    List.of(reader ->
                            Codecs.forType(Format1.class).decode(reader).toHeader()));

    /** The layout of release 0.1.0. It is only read, and must not change. */
    record Format1(
            long appliedIndex,
            long leaseTimestamp,
            long lowWatermark,
            long highestAttemptTimestamp,
            long highestCommitTimestamp,
            long trimmedIntentPosition,
            long intentLogEnd,
            Schema schema) {
        PartitionHeader toHeader() {
            return new PartitionHeader(
                    appliedIndex,
                    leaseTimestamp,
                    lowWatermark,
                    highestAttemptTimestamp,
                    highestCommitTimestamp,
                    trimmedIntentPosition,
                    intentLogEnd,
                    schema,
                    FeatureVersion.INITIAL,
                    EpochState.Stored.INITIAL,
                    SlotRange.ALL);
        }
    }

    static PartitionHeader load(PartitionKeys keys, KeyValueReader store) {
        byte[] stored = store.get(keys.getPrefix(Section.HEADER));
        if (stored == null) {
            return new PartitionHeader(
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    Schema.EMPTY,
                    FeatureVersion.INITIAL,
                    EpochState.Stored.INITIAL,
                    SlotRange.ALL);
        }
        return VERSIONED_CODEC.fromBytes(stored);
    }

    void writeTo(PartitionKeys keys, WriteBatch batch) {
        batch.put(keys.getPrefix(Section.HEADER), VERSIONED_CODEC.toBytes(this));
    }
}
