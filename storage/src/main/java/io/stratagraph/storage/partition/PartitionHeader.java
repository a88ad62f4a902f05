package io.stratagraph.storage.partition;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
import io.stratagraph.model.codec.MalformedDataException;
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
    private static final Codec<PartitionHeader> FIELDS_CODEC = Codecs.forType(PartitionHeader.class);

    static PartitionHeader load(PartitionKeys keys, KeyValueReader store) {
        byte[] stored = store.get(keys.getPrefix(Section.HEADER));
        if (stored == null) {
            return new PartitionHeader(0, 0, 0, 0, 0, 0, 0, Schema.EMPTY);
        }
        ByteReader reader = new ByteReader(stored);
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException("Partition=%d has formatVersion=%d; this release reads only version %d"
                    .formatted(keys.partition(), formatVersion, FORMAT_VERSION));
        }
        return FIELDS_CODEC.decode(reader);
    }

    void writeTo(PartitionKeys keys, WriteBatch batch) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        FIELDS_CODEC.encode(writer, this);
        batch.put(keys.getPrefix(Section.HEADER), writer.toByteArray());
    }
}
