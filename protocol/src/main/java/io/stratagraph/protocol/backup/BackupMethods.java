package io.stratagraph.protocol.backup;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A job that reads the whole graph, such as a backup, pins every partition at one timestamp, and then reads pages from the
 * nodes that hold the pins. A pin outlives the history window and a change of leader, but not its node's process, so a job pins
 * the followers too. All calls are idempotent.
 */
public final class BackupMethods {
    /** A read of the whole partition: the replica waits for its pending writes, then keeps the snapshot. */
    public static final RpcMethod<PinRequest, PinResponse> PIN = RpcMethod.of(
                    50, "backup.pin", PinRequest.class, PinResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(PinRequest::partition);

    public static final RpcMethod<PageRequest, Page> READ_PAGE = RpcMethod.of(
                    51, "backup.readPage", PageRequest.class, Page.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(PageRequest::partition);

    /** One-way. Restarts the idle timeout of a pin. */
    public static final RpcMethod<PinKey, Void> RENEW_PIN = RpcMethod.of(
                    49, "backup.renewPin", PinKey.class, Void.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(PinKey::partition);

    /** One-way. Takes a backup id. A pin is also released after {@link #PIN_IDLE_TIMEOUT}. */
    public static final RpcMethod<Long, Void> UNPIN =
            RpcMethod.of(52, "backup.unpin", Long.class, Void.class).withWorkClass(WorkClass.BACKGROUND);

    /** The operator command that takes an empty body and returns a {@link Session}. */
    public static final String BEGIN_OPERATION = "backup/begin";

    /** The operator command that takes a {@link PageRequest} and returns a {@link Page}. */
    public static final String READ_OPERATION = "backup/read";

    /** The operator command that takes a {@link Session} and releases its pins. */
    public static final String END_OPERATION = "backup/end";

    /** The operator command that takes a {@link Session} and renews its pins. */
    public static final String RENEW_OPERATION = "backup/renew";

    /** How long a pin lasts without a read or a renewal. An interrupted job can be resumed within this time. */
    public static final Duration PIN_IDLE_TIMEOUT = Duration.ofMinutes(15);

    public static final Codec<List<VertexRecord>> VERTICES_CODEC = Codecs.forList(VertexRecord.CODEC);
    public static final Codec<List<ElementId>> IDS_CODEC = Codecs.forList(ElementId.CODEC);
    public static final Codec<List<EdgeRecord>> EDGES_CODEC = Codecs.forList(EdgeRecord.CODEC);

    private BackupMethods() {}

    /** What a data file holds. An edge belongs to the partition of its source. */
    public enum ElementKind {
        VERTICES,
        EDGES;

        /** Returns how the names of the files of {@code partition} start. */
        public String getFileStem(int partition) {
            return String.format(Locale.ROOT, "%s-%05d", name().toLowerCase(Locale.ROOT), partition);
        }
    }

    /** The elements that a scan returns, and their encoding. An empty list of labels stands for all labels. */
    public sealed interface Selection permits Vertices, Edges, EdgeEndpoints, Marks {}

    /** Vertices in {@link #VERTICES_CODEC}, with the properties of {@code propertyKeys}, or all if that is null. */
    public record Vertices(List<String> labels, @Nullable List<String> propertyKeys) implements Selection {}

    /** Whole edges in {@link #EDGES_CODEC}. */
    public record Edges(List<String> labels) implements Selection {}

    /** The encoded ids of each edge's source and target, concatenated. */
    public record EdgeEndpoints(List<String> labels) implements Selection {}

    /** The ids of the vertices whose drop has begun, in {@link #IDS_CODEC}. Needs feature version 3. */
    public record Marks() implements Selection {}

    /** Asks for the snapshot at {@code timestamp} to be kept under {@code backupId}, which is random. */
    public record PinRequest(long backupId, int partition, long epoch, long timestamp, boolean acceptsFollower) {}

    /** Names the pin of one partition. */
    public record PinKey(long backupId, int partition) {}

    /** If {@code isPinned}, {@code nodeName} holds the snapshot; otherwise it is a hint at the leader. */
    public record PinResponse(boolean isPinned, @Nullable String nodeName) {
        public @Nullable Redirect toRedirect() {
            return isPinned ? null : new Redirect(nodeName);
        }
    }

    /** {@code cursor} is null for the first page, and valid only on the node that returned it. */
    public record PageRequest(
            long backupId, int partition, String nodeName, Selection selection, byte @Nullable [] cursor) {}

    /**
     * Some thousand elements, in about a megabyte at most.
     *
     * @param records in the encoding of the {@link Selection}
     * @param cursor null after the last page
     */
    public record Page(int recordCount, byte[] records, byte @Nullable [] cursor) {
        public static Page ofIds(List<ElementId> ids) {
            return new Page(ids.size(), IDS_CODEC.toBytes(ids), null);
        }
    }

    /**
     * A pinned snapshot of the cluster.
     *
     * @param schema the edge orders, and the indexes that were ready
     * @param cursor where the change feed continues the snapshot; null unless {@code schema} has a feed
     * @param epochMillis a wall time just after the snapshot; 0 without {@code cursor}
     */
    public record Session(
            PinnedSnapshot snapshot,
            SchemaSpec schema,
            @Nullable FeedCursor cursor,
            long epochMillis) {
        /** Reads to the end of its input, so a session must be the last component of a record that contains it. */
        public static final Codec<Session> CODEC = Codec.of(Session::writeSession, Session::readSession);

        private static final Codec<PinnedSnapshot> SNAPSHOT_CODEC = Codecs.forType(PinnedSnapshot.class);
        private static final Codec<FeedCursor> CURSOR_CODEC = Codecs.forType(FeedCursor.class);

        /** Without a feed, this is the layout of release 0.3.0. */
        private static void writeSession(ByteWriter writer, Session session) {
            SNAPSHOT_CODEC.encode(writer, session.snapshot);
            SchemaSpec.CODEC.encode(writer, session.schema);
            if (session.cursor != null) {
                CURSOR_CODEC.encode(writer, session.cursor);
                writer.writeSignedVarLong(session.epochMillis);
            }
        }

        private static Session readSession(ByteReader reader) {
            PinnedSnapshot snapshot = SNAPSHOT_CODEC.decode(reader);
            SchemaSpec schema = SchemaSpec.CODEC.decode(reader);
            return reader.hasRemaining()
                    ? new Session(snapshot, schema, CURSOR_CODEC.decode(reader), reader.readSignedVarLong())
                    : new Session(snapshot, schema, null, 0);
        }
    }
}
