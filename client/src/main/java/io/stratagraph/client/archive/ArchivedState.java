package io.stratagraph.client.archive;

import io.stratagraph.client.archive.ChangeArchive.Position;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The graph at one point of a backup and its archive, as the data files of a backup.
 *
 * @param digest identifies the graph, so that only a restore of the same one is resumed
 * @param cursor names the point; null for a backup without the change feed. For a time it is that of the last transaction, which
 *     may precede a change of the schema
 */
public record ArchivedState(
        BackupDirectory directory,
        BackupManifest manifest,
        String digest,
        @Nullable FeedCursor cursor) {
    /**
     * Checks all files that the state at {@code point} needs, or the latest state if that is null. Writes into the existing {@code
     * workDirectory} only if the archive has segments before that point.
     */
    public static ArchivedState buildState(
            BackupDirectory backup, @Nullable RestorePoint point, Path workDirectory, Consumer<String> progressListener)
            throws IOException, InterruptedException {
        return buildState(backup, point, workDirectory, BackupMerger.DEFAULT_TABLE_BYTES, progressListener);
    }

    static ArchivedState buildState(
            BackupDirectory backup,
            @Nullable RestorePoint point,
            Path workDirectory,
            long maxTableBytes,
            Consumer<String> progressListener)
            throws IOException, InterruptedException {
        ChangeArchive archive = point == null ? ChangeArchive.tryOpen(backup) : ChangeArchive.open(backup);
        if (archive == null) {
            return new ArchivedState(backup, backup.verify(), backup.computeDigest(), null);
        }
        RestorePoint target =
                point == null ? new RestorePoint.AtCursor(archive.findEnd().cursor()) : point;
        if (target.compareToPosition(archive.getStart()) < 0) {
            throw new CommandException("%s is before the snapshot of this backup, at time=%s"
                    .formatted(target, Instant.ofEpochMilli(archive.getStart().epochMillis())));
        }
        BackupManifest manifest = backup.verify();
        if (target.compareToPosition(archive.getStart()) == 0) {
            return new ArchivedState(
                    backup,
                    manifest,
                    archive.getBackupDigest(),
                    archive.getStart().cursor());
        }
        try (BackupMerger merger = new BackupMerger(
                workDirectory, manifest.vertexCount() + manifest.edgeCount(), maxTableBytes, progressListener)) {
            merger.addBackup(backup, manifest.partitionCount());
            progressListener.accept("Reading the changes until " + target);
            SchemaChoice schemas = new SchemaChoice(manifest.schema());
            FeedCursor cursor = addChanges(archive, target, merger, schemas);
            String digest = HexFormat.of()
                    .formatHex(Checksums.createSha256()
                            .digest((archive.getBackupDigest() + cursor.version()).getBytes(StandardCharsets.UTF_8)));
            return new ArchivedState(
                    merger.getOutput(),
                    merger.writeDataFiles(cursor.version().commitTimestamp(), schemas.chooseSchema(progressListener)),
                    digest,
                    target instanceof RestorePoint.AtCursor(FeedCursor targetCursor) ? targetCursor : cursor);
        }
    }

    /** Returns the cursor after the last transaction that it has added. */
    private static FeedCursor addChanges(
            ChangeArchive archive, RestorePoint point, BackupMerger merger, SchemaChoice schemas) throws IOException {
        Position position = archive.getStart();
        FeedCursor cursor = position.cursor();
        try (Stream<Segment> stream = archive.streamSegments()) {
            for (Iterator<Segment> segments = stream.iterator(); point.compareToPosition(position) > 0; ) {
                if (!segments.hasNext()) {
                    throw new CommandException("%s is after the end of this backup's changes, at time=%s"
                            .formatted(point, Instant.ofEpochMilli(position.epochMillis())));
                }
                Segment segment = segments.next();
                Position previous = position;
                position = position.advanceBy(segment);
                for (Segment.Transaction transaction : segment.transactions()) {
                    if (!previous.precedesVersion(transaction.version())) {
                        continue;
                    }
                    FeedCursor next = new FeedCursor(segment.end().epoch(), transaction.version());
                    if (point.compareToPosition(new Position(next, transaction.epochMillis())) < 0) {
                        schemas.addObservation(segment.schema(), false);
                        return cursor;
                    }
                    for (Mutation mutation : transaction.mutations()) {
                        merger.addMutation(mutation);
                    }
                    schemas.addTransaction(transaction);
                    cursor = next;
                }
                // The schema is of the segment's end only if the follower was current.
                schemas.addObservation(
                        segment.schema(),
                        point.compareToPosition(position) >= 0
                                && segment.schema().epochMillis() <= position.epochMillis());
            }
        }
        return cursor;
    }
}
