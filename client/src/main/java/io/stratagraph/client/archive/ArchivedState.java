package io.stratagraph.client.archive;

import io.stratagraph.client.archive.ChangeArchive.Position;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.Version;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.protocol.feed.ClockSetback;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The graph at one point of a backup and its archive, as the data files of a backup.
 *
 * @param digest identifies the graph, so that only a restore of the same one is resumed
 * @param position names the point; null for a backup without the change feed. For a time, its cursor is that of the last transaction,
 *     which may precede a change of the schema. For a given cursor, its time is that of the last transaction
 */
public record ArchivedState(
        BackupDirectory directory,
        BackupManifest manifest,
        String digest,
        @Nullable Position position) {
    /**
     * Checks all files that the state at {@code point} needs, or the latest state if that is null. May write into the existing {@code
     * workDirectory}.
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
            return new ArchivedState(backup, backup.verify(), backup.getDigest(), null);
        }
        Position end = point == null ? archive.findEnd() : null;
        RestorePoint target = point == null
                ? new RestorePoint.AtCursor(Objects.requireNonNull(end).cursor())
                : point;
        Position start = archive.getStart();
        if (target.compareToPosition(start) < 0) {
            checkCluster(archive, target, start);
            throw new CommandException("%s is before the snapshot of this backup, at time=%s"
                    .formatted(target, Instant.ofEpochMilli(start.epochMillis())));
        }
        BackupManifest manifest = backup.verify();
        if (target instanceof RestorePoint.AtCursor && target.compareToPosition(start) == 0) {
            checkCluster(archive, target, start);
            return new ArchivedState(backup, manifest, archive.getBackupDigest(), start);
        }
        try (BackupMerger merger = new BackupMerger(
                workDirectory, manifest.vertexCount() + manifest.edgeCount(), maxTableBytes, progressListener)) {
            merger.addBackup(backup, manifest.partitionCount());
            progressListener.accept("Reading the changes until " + target);
            SchemaChoice schemas = new SchemaChoice(manifest.schema(), target);
            Position last = new ChangeSelection(archive, target, schemas).readMutations(merger::addMutation);
            checkCluster(archive, target, last);
            checkSetbacks(archive, target, last);
            Version version = last.cursor().version();
            String digest = HexFormat.of()
                    .formatHex(Checksums.createSha256()
                            .digest((archive.getBackupDigest() + version).getBytes(StandardCharsets.UTF_8)));
            Position position = switch (target) {
                case RestorePoint.AtTime(long epochMillis) -> new Position(last.cursor(), epochMillis);
                case RestorePoint.AtCursor(FeedCursor cursor) ->
                    end == null ? new Position(cursor, last.epochMillis()) : end;
            };
            SchemaChoice.Result schema = schemas.chooseSchema();
            ArchivedState state = new ArchivedState(
                    merger.getOutput(),
                    merger.writeDataFiles(version.commitTimestamp(), schema.before()),
                    digest,
                    position);
            return schema.isCertain() ? state : state.retainSafeEntries(schema.after(), progressListener);
        }
    }

    /** A cursor of an epoch that no follower has seen is this cluster's only if it names an archived transaction, whose id is random. */
    private static void checkCluster(ChangeArchive archive, RestorePoint point, Position last) throws IOException {
        if (point instanceof RestorePoint.AtCursor(FeedCursor cursor)
                && !(cursor.version().equals(last.cursor().version())
                        && cursor.version().transactionId() != Long.MAX_VALUE)
                && !archive.hasEpoch(cursor.epoch())) {
            throw new CommandException(
                    "%s is not in this backup: it is from another cluster, or from a period between two restarts that no follower saw. Pass a time, or the cursor of a transaction of this backup"
                            .formatted(point));
        }
    }

    private static void checkSetbacks(ChangeArchive archive, RestorePoint point, Position last) throws IOException {
        if (point instanceof RestorePoint.AtTime(long epochMillis)) {
            ClockSetback setback = ClockSetback.findSetback(archive.findSetbacks(), epochMillis);
            if (setback != null) {
                throw new CommandException(
                        "%s Pass --until a cursor instead, or omit it for the latest state. The recorded commit times give cursor=%s, and `changes tail --since` of the source cluster names the one of the corrected clocks"
                                .formatted(setback.describeAmbiguity(epochMillis), last.cursor()));
            }
        }
    }

    /** Keeps the edge orders, and the indexes that the data satisfies, of those that {@code later} has too. */
    private ArchivedState retainSafeEntries(SchemaSpec later, Consumer<String> noticeListener) throws IOException {
        SchemaSpec earlier = manifest.schema();
        SchemaSpec safe = new SchemaSpec(
                new RestoredData(directory, manifest)
                        .retainSatisfiedIndexes(earlier.indexes().stream()
                                .filter(later.indexes()::contains)
                                .toList()),
                earlier.edgeOrders().stream()
                        .filter(later.edgeOrders()::contains)
                        .toList());
        List<String> omitted = Stream.of(earlier, later)
                .flatMap(schema ->
                        SchemaChange.between(safe.applyTo(Schema.EMPTY), schema.applyTo(Schema.EMPTY), false)
                                .added()
                                .stream())
                .distinct()
                .toList();
        noticeListener.accept(
                "The archive does not record the schema of the restored time. The restore has no expiry rule, and only the other entries that existed before and after it and that the data satisfies. Apply your schema file afterwards.%s"
                        .formatted(omitted.isEmpty() ? "" : " Omitted: " + String.join("; ", omitted)));
        return new ArchivedState(directory, manifest.withSchema(safe), digest, position);
    }

    /**
     * Returns how many elements each expiry rule of the schema would remove at {@code nowMillis}, or at the restored time if that is later. Omits the
     * rules that would remove none.
     */
    public Map<ExpiryRule, Long> countExpiredElements(long nowMillis) throws IOException {
        return new RestoredData(directory, manifest)
                .countExpiredElements(position == null ? nowMillis : Math.max(nowMillis, position.epochMillis()));
    }
}
