package io.stratagraph.client.backup;

import io.stratagraph.model.schema.SchemaSpec;

/**
 * The content of a backup's {@code manifest.json}.
 *
 * @param formatVersion covers the manifest and the data files
 * @param snapshotTimestamp the source cluster's timestamp of the snapshot
 * @param partitionCount of the source cluster. Each partition has one vertex file and one edge file, numbered from 0 whatever its id
 */
public record BackupManifest(
        int formatVersion,
        long snapshotTimestamp,
        int partitionCount,
        long vertexCount,
        long edgeCount,
        SchemaSpec schema) {
    public static final int FORMAT_VERSION = 1;

    /** The same layout, for a backup that has a {@link FeedStart}. A release that would ignore its changes refuses it. */
    public static final int FEED_FORMAT_VERSION = 2;

    public BackupManifest withSchema(SchemaSpec newSchema) {
        return new BackupManifest(formatVersion, snapshotTimestamp, partitionCount, vertexCount, edgeCount, newSchema);
    }
}
