package io.stratagraph.client.archive;

import io.stratagraph.client.archive.ChangeArchive.Position;
import io.stratagraph.client.archive.Segment.ObservedSchema;
import io.stratagraph.model.Version;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.ArchiveHistory.SchemaChange;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the schema of a restore in the archived history. Where the archive has none, as before feature version 5, the schema is certain only if
 * the transactions and the follower's observations on both sides of the point have one version.
 */
final class SchemaChoice {
    private static final long UNKNOWN_VERSION = -1;

    /** Two schemas, which are equal if {@code isCertain}, and otherwise precede and follow the point. */
    record Result(SchemaSpec before, SchemaSpec after, boolean isCertain) {}

    private final SchemaSpec backupSchema;
    private final RestorePoint point;
    private @Nullable SchemaChange recorded;
    private @Nullable ObservedSchema earlier;

    /** The first observation after the point. */
    private @Nullable ObservedSchema later;

    /** The version at the point is at least this. */
    private long minVersion = UNKNOWN_VERSION;

    /** The version of the first transaction after the point, or of the last one if the point is its cursor. */
    private long maxVersion = Long.MAX_VALUE;

    private Segment.@Nullable Transaction lastTransaction;

    SchemaChoice(SchemaSpec backupSchema, RestorePoint point) {
        this.point = point;
        this.backupSchema = backupSchema;
    }

    void addTransaction(Segment.Transaction transaction) {
        lastTransaction = transaction;
        minVersion = Math.max(minVersion, transaction.schemaVersion());
        discardLaterObservation();
    }

    /** It may precede the point after all, so it shows only the content of its version. */
    private void discardLaterObservation() {
        if (later != null && later.version() == minVersion) {
            earlier = later;
        }
        later = null;
    }

    void addOmittedTransaction(Segment.Transaction transaction) {
        maxVersion = Math.min(maxVersion, transaction.schemaVersion());
        if (later != null && later.epochMillis() > transaction.epochMillis()) {
            discardLaterObservation();
        }
    }

    /** Adds the schema of a segment after its restored transactions. {@code isPast} says that it was observed before the point. */
    void addObservation(ObservedSchema schema, boolean isPast) {
        if (isPast) {
            earlier = schema;
            later = null;
            minVersion = Math.max(minVersion, schema.version());
        } else if (later == null || point instanceof RestorePoint.AtCursor) {
            discardLaterObservation();
            later = schema;
        }
    }

    /** Adds the history of the segment that has the point. */
    void addHistory(List<SchemaChange> history) {
        if (lastTransaction != null
                && point instanceof RestorePoint.AtCursor(FeedCursor cursor)
                && cursor.version().equals(lastTransaction.version())) {
            maxVersion = minVersion;
        }
        for (SchemaChange change : history) {
            FeedCursor cursor = new FeedCursor(0, new Version(change.timestamp(), Long.MIN_VALUE));
            if (point.compareToPosition(new Position(cursor, change.epochMillis())) < 0) {
                recorded = change.followsPrevious() ? recorded : null;
                return;
            }
            recorded = change;
        }
    }

    Result chooseSchema() throws IOException {
        if (recorded != null) {
            return createCertainResult(decodeSchema(recorded.json()));
        }
        SchemaSpec before = earlier == null ? backupSchema : decodeSchema(earlier.json());
        if (later == null) {
            return createCertainResult(before);
        }
        SchemaSpec after = decodeSchema(later.json());
        if (later.version() <= minVersion) {
            return createCertainResult(after);
        }
        return earlier != null && earlier.version() == minVersion && maxVersion <= minVersion
                ? createCertainResult(before)
                : new Result(before, after, false);
    }

    private static Result createCertainResult(SchemaSpec schema) {
        return new Result(schema, schema, true);
    }

    private static SchemaSpec decodeSchema(byte[] json) throws IOException {
        return Json.MAPPER.readValue(json, SchemaSpec.class);
    }
}
