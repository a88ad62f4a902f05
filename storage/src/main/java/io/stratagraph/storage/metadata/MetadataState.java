package io.stratagraph.storage.metadata;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
import io.stratagraph.protocol.cluster.ClusterMap;

/** The whole replicated state of the metadata partition, which is stored as one value. */
record MetadataState(long appliedIndex, long reservedTimestamp, ClusterMap map) {
    static final MetadataState EMPTY = new MetadataState(0, 0, ClusterMap.EMPTY);

    private static final int FORMAT_VERSION = 1;
    private static final Codec<MetadataState> VERSIONED_CODEC =
            Codecs.forType(MetadataState.class).withFormatVersion("metadata", FORMAT_VERSION);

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
        return VERSIONED_CODEC.toBytes(this);
    }

    static MetadataState fromBytes(byte[] bytes) {
        return VERSIONED_CODEC.fromBytes(bytes);
    }
}
