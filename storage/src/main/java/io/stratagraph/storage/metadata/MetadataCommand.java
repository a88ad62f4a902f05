package io.stratagraph.storage.metadata;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.feed.CommitHistory;
import java.util.List;

/**
 * An entry in the log of the metadata partition. Its first byte, the index in the {@code permits} clause, serves as its
 * format version: a changed layout, of {@link ClusterMap} too, must be a new command at the end of that clause.
 */
sealed interface MetadataCommand
        permits MetadataCommand.ReserveTimestamps,
                MetadataCommand.ReplaceMapFormat1,
                MetadataCommand.ReplaceMap,
                MetadataCommand.RaiseMapVersion,
                MetadataCommand.DeleteGroup,
                MetadataCommand.AppendAnchors,
                MetadataCommand.ReplaceMapAndSchema {
    Codec<MetadataCommand> CODEC = Codecs.forType(MetadataCommand.class);

    /** Allows the leader to issue timestamps up to {@code limit}; every later leader starts above it. */
    record ReserveTimestamps(long limit) implements MetadataCommand {}

    /** A {@link ReplaceMap} that release 0.1.0 logged. */
    record ReplaceMapFormat1(ClusterMapFormat1 map) implements MetadataCommand {}

    /** Has no effect unless the version of {@code map} follows that of the stored map. */
    record ReplaceMap(ClusterMap map) implements MetadataCommand {}

    /** Makes the map newer than one that a node has kept from lost entries. */
    record RaiseMapVersion(long version) implements MetadataCommand {}

    /** Makes every replica empty again, because empty disks have created the group in a cluster that already exists. */
    record DeleteGroup() implements MetadataCommand {}

    /** Extends the times of the {@link RecordedHistory}. From feature version 5. */
    record AppendAnchors(List<CommitHistory.TimeAnchor> anchors) implements MetadataCommand {}

    /** A {@link ReplaceMap} that also records the schema of {@code map} as that from {@code timestamp} on. From feature version 5. */
    record ReplaceMapAndSchema(ClusterMap map, long timestamp) implements MetadataCommand {}
}
