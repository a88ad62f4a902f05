package io.stratagraph.storage.metadata;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.protocol.cluster.ClusterMap;

/** The whole replicated state of the metadata partition, which is stored as one value. */
record MetadataState(long appliedIndex, long reservedTimestamp, ClusterMap map) {
    static final MetadataState EMPTY = new MetadataState(0, 0, ClusterMap.EMPTY);

    private static final int FORMAT_VERSION = 1;
    private static final Codec<MetadataState> BODY_CODEC = Codecs.forType(MetadataState.class);

    MetadataState apply(long index, byte[] command) {
        if (command.length == 0) {
            return new MetadataState(index, reservedTimestamp, map);
        }
        return switch (MetadataCommand.CODEC.fromBytes(command)) {
            case MetadataCommand.ReserveTimestamps(long limit) ->
                new MetadataState(index, Math.max(reservedTimestamp, limit), map);
            case MetadataCommand.ReplaceMap(ClusterMap next) ->
                new MetadataState(index, reservedTimestamp, next.version() == map.version() + 1 ? next : map);
        };
    }

    byte[] toBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        BODY_CODEC.encode(writer, this);
        return writer.toByteArray();
    }

    static MetadataState fromBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException("The metadata has formatVersion=%d; this release reads formatVersion=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        return BODY_CODEC.decode(reader);
    }
}
