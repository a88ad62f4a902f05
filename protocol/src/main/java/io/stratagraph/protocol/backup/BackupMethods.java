package io.stratagraph.protocol.backup;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A backup pins every partition at one timestamp, and then reads pages from the nodes that hold the pins. A pin outlives
 * the history window and a change of leader, but not its node's process. All calls are idempotent.
 */
public final class BackupMethods {
    /** A read of the whole partition: the leader waits for its pending writes, then keeps the snapshot. */
    public static final RpcMethod<PinRequest, PinResponse> PIN = RpcMethod.of(
                    50, "backup.pin", PinRequest.class, PinResponse.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(PinRequest::partition);

    public static final RpcMethod<PageRequest, Page> READ_PAGE = RpcMethod.of(
                    51, "backup.readPage", PageRequest.class, Page.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(PageRequest::partition);

    /** One-way. Takes a backup id. A pin is also released after five minutes without a read. */
    public static final RpcMethod<Long, Void> UNPIN =
            RpcMethod.of(52, "backup.unpin", Long.class, Void.class).withWorkClass(WorkClass.BACKGROUND);

    /** The operator command that takes an empty body and returns a {@link Session}. */
    public static final String BEGIN_OPERATION = "backup/begin";

    /** The operator command that takes a {@link PageRequest} and returns a {@link Page}. */
    public static final String READ_OPERATION = "backup/read";

    /** The operator command that takes a {@link Session} and releases its pins. */
    public static final String END_OPERATION = "backup/end";

    public static final Codec<Session> SESSION_CODEC = Codecs.forType(Session.class);
    public static final Codec<List<VertexRecord>> VERTICES_CODEC = Codecs.forList(VertexRecord.CODEC);
    public static final Codec<List<EdgeRecord>> EDGES_CODEC = Codecs.forList(EdgeRecord.CODEC);

    private BackupMethods() {}

    /** What a page holds. An edge belongs to the partition of its source. */
    public enum ElementKind {
        VERTICES,
        EDGES
    }

    /** Asks for the snapshot at {@code timestamp} to be kept under {@code backupId}, which is random. */
    public record PinRequest(long backupId, int partition, long epoch, long timestamp) {}

    /** If {@code isPinned}, {@code nodeName} holds the snapshot; otherwise it is a hint at the leader. */
    public record PinResponse(boolean isPinned, @Nullable String nodeName) {
        public @Nullable Redirect toRedirect() {
            return isPinned ? null : new Redirect(nodeName);
        }
    }

    /** {@code cursor} is null for the first page of each kind. */
    public record PageRequest(
            long backupId, int partition, String nodeName, ElementKind kind, byte @Nullable [] cursor) {}

    /**
     * About a megabyte of elements.
     *
     * @param records in {@link #VERTICES_CODEC} or {@link #EDGES_CODEC}
     * @param cursor null after the last page
     */
    public record Page(int recordCount, byte[] records, byte @Nullable [] cursor) {}

    /**
     * A pinned snapshot of the cluster.
     *
     * @param schema the edge orders, and the indexes that were ready
     * @param nodeNames the holder of each partition's pin
     */
    public record Session(long backupId, long timestamp, SchemaSpec schema, List<String> nodeNames) {}
}
