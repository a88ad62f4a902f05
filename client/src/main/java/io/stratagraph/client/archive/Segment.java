package io.stratagraph.client.archive;

import io.stratagraph.client.files.GzipFileStream;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Mutation;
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
 */
record Segment(
        String backupDigest,
        FeedCursor start,
        FeedCursor end,
        long completeMillis,
        ObservedSchema schema,
        List<Transaction> transactions) {
    private static final Codec<Segment> CODEC =
            Codecs.forType(Segment.class).withFormatVersion("segment of changes", 1);

    /** {@code mutations} are those that {@link ElementTable#changesElement} accepts. */
    record Transaction(Version version, long epochMillis, long schemaVersion, List<Mutation> mutations) {}

    /** The schema when the segment was read from the cluster, which is long after its transactions if the follower lags. */
    record ObservedSchema(long epochMillis, long version, byte[] json) {}

    byte[] toBytes() throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (OutputStream output = new GzipFileStream(file)) {
            output.write(CODEC.toBytes(this));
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
