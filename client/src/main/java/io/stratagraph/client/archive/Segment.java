package io.stratagraph.client.archive;

import io.stratagraph.client.files.GzipFileStream;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.backup.ArchiveHistory.SchemaChange;
import io.stratagraph.protocol.feed.ClockSetback;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;

/**
 * One file of a {@link ChangeArchive}: all transactions after {@code start} and through {@code end}, in commit order.
 *
 * @param backupDigest identifies the backup that the archive continues
 * @param completeMillis the latest time to which the archive can restore with this segment
 * @param schemaHistory the schema at {@code start} and each change through {@code end}. Empty if the cluster had no commit history; all
 *     times are then those of front servers
 * @param setbacks those of this and all earlier segments, since one makes earlier times ambiguous
 */
record Segment(
        String backupDigest,
        FeedCursor start,
        FeedCursor end,
        long completeMillis,
        ObservedSchema schema,
        List<Transaction> transactions,
        List<SchemaChange> schemaHistory,
        List<ClockSetback> setbacks) {
    private static final String FORMAT_NAME = "segment of changes";
    private static final Codec<Format1> FORMAT_1_CODEC = Codecs.forType(Format1.class);
    private static final Codec<Segment> CODEC = Codecs.forType(Segment.class)
            .withEarlierFormats(
                    FORMAT_NAME, List.of(reader -> FORMAT_1_CODEC.decode(reader).toSegment()));

    /** A segment without a history, which release 0.4.0 also reads. */
    record Format1(
            String backupDigest,
            FeedCursor start,
            FeedCursor end,
            long completeMillis,
            ObservedSchema schema,
            List<Transaction> transactions) {
        Segment toSegment() {
            return new Segment(backupDigest, start, end, completeMillis, schema, transactions, List.of(), List.of());
        }
    }

    /** {@code mutations} are those that {@link ElementTable#changesElement} accepts. */
    record Transaction(Version version, long epochMillis, long schemaVersion, List<Mutation> mutations) {}

    /** The schema when the segment was read from the cluster, which is long after its transactions if the follower lags. */
    record ObservedSchema(long epochMillis, long version, byte[] json) {}

    boolean hasCommitHistory() {
        return !schemaHistory.isEmpty();
    }

    /** The history can begin within the segment. Earlier transactions have the times of front servers. */
    boolean hasRecordedTime(Version version) {
        return hasCommitHistory() && schemaHistory.getFirst().timestamp() <= version.commitTimestamp();
    }

    byte[] toBytes() throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (OutputStream output = new GzipFileStream(file)) {
            output.write(
                    hasCommitHistory() || !setbacks.isEmpty()
                            ? CODEC.toBytes(this)
                            : FORMAT_1_CODEC
                                    .withFormatVersion(FORMAT_NAME, 1)
                                    .toBytes(new Format1(
                                            backupDigest, start, end, completeMillis, schema, transactions)));
        }
        return file.toByteArray();
    }

    /** Decodes nothing before the checksum of the gzip stream has matched. */
    static Segment fromBytes(byte[] file) throws IOException {
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(file))) {
            return CODEC.fromBytes(input.readAllBytes());
        }
    }
}
