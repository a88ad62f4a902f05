package io.stratagraph.storage.metadata;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.raft.UnanimousElection;
import java.util.List;

/** The replicated state of the metadata partition beside its {@link RecordedHistory}, which is stored as one value. */
record MetadataState(long appliedIndex, long reservedTimestamp, ClusterMap map) {
    static final MetadataState EMPTY = new MetadataState(0, 0, ClusterMap.EMPTY);

    private static final Codec<MetadataState> VERSIONED_CODEC =
            Codecs.forType(MetadataState.class).withEarlierFormats("metadata", List.of(MetadataState::decodeFormat1));

    record Format1(long appliedIndex, long reservedTimestamp, ClusterMapFormat1 map) {}

    MetadataState apply(long index, byte[] command) {
        if (command.length == 0) {
            return new MetadataState(index, reservedTimestamp, map);
        }
        return switch (MetadataCommand.CODEC.fromBytes(command)) {
            case MetadataCommand.ReserveTimestamps(long limit) ->
                new MetadataState(index, Math.max(reservedTimestamp, limit), map);
            case MetadataCommand.ReplaceMapFormat1(ClusterMapFormat1 next) -> replaceMap(index, next.toClusterMap());
            case MetadataCommand.ReplaceMap(ClusterMap next) -> replaceMap(index, next);
            case MetadataCommand.ReplaceMapAndSchema(ClusterMap next, long _) -> replaceMap(index, next);
            case MetadataCommand.DeleteGroup _, MetadataCommand.AppendAnchors _ ->
                new MetadataState(index, reservedTimestamp, map);
            case MetadataCommand.RaiseMapVersion(long version) ->
                new MetadataState(index, reservedTimestamp, map.withVersion(Math.max(map.version(), version)));
        };
    }

    MetadataState applyUnanimousElection(UnanimousElection election) {
        return new MetadataState(appliedIndex, reservedTimestamp, RecoveryRules.markUnconfirmed(map, election));
    }

    private MetadataState replaceMap(long index, ClusterMap next) {
        return new MetadataState(index, reservedTimestamp, next.version() == map.version() + 1 ? next : map);
    }

    byte[] toBytes() {
        return VERSIONED_CODEC.toBytes(this);
    }

    static MetadataState fromBytes(byte[] bytes) {
        return VERSIONED_CODEC.fromBytes(bytes);
    }

    private static MetadataState decodeFormat1(ByteReader reader) {
        Format1 state = Codecs.forType(Format1.class).decode(reader);
        return new MetadataState(
                state.appliedIndex(), state.reservedTimestamp(), state.map().toClusterMap());
    }
}
