package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The calls of an audit. A storage node serves its reads from a snapshot that {@link BackupMethods#PIN} keeps. */
public final class GraphAuditMethods {
    public static final RpcMethod<Request, Records> READ = RpcMethod.of(62, "audit.read", Request.class, Records.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(Request::partition);

    /**
     * Makes a node delete its replica, which the leader then sends again. Returns false, and deletes nothing, unless one of
     * the source nodes leads. From feature version 3.
     */
    public static final RpcMethod<DiscardRequest, Boolean> DISCARD_REPLICA = RpcMethod.of(
                    90, "audit.discardReplica", DiscardRequest.class, Boolean.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(DiscardRequest::partition);

    /**
     * Makes a replica discard its counts per label and its label keys, and derive them again in the background. Responds once the discarding
     * is durable. Reads scan meanwhile, so a late or repeated call changes no result. From feature version 5.
     */
    public static final RpcMethod<Integer, Boolean> RECOUNT_LABELS = RpcMethod.of(
                    150, "audit.recountLabels", Integer.class, Boolean.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(partition -> partition);

    public static final int BUCKET_COUNT = 1 << 16;

    private GraphAuditMethods() {}

    public static int getBucket(long fingerprint) {
        return (int) fingerprint & (BUCKET_COUNT - 1);
    }

    /** The replicas on {@code sourceNodes} are intact. */
    public record DiscardRequest(int partition, List<String> sourceNodes) {}

    /** {@code cursor} continues a scan, and is null otherwise. */
    public record Request(long pinId, int partition, Read read, byte @Nullable [] cursor) {}

    /** A scan returns one page. A look-up omits what is absent. */
    public sealed interface Read {}

    /** Returns the vertices that match {@code query}. */
    public record ScanVertices(VertexQuery query) implements Read {}

    /**
     * Returns a 64-bit fingerprint of each half of one direction. The two halves of an edge have the same one if they are
     * equal and both vertices exist.
     */
    public record ScanFingerprints(Direction half) implements Read {}

    /** Returns the halves whose fingerprints are in {@code buckets}, the words of a {@link java.util.BitSet}. */
    public record ScanHalves(Direction half, long[] buckets) implements Read {}

    /** Returns the outgoing halves, without properties, of the edges that have a supplied id. */
    public record ScanSuppliedIds() implements Read {}

    /** Returns the claims that never expire. */
    public record ScanClaims() implements Read {}

    /** Returns the vertices with the properties of {@code propertyKeys}. */
    public record GetVertices(List<ElementId> ids, List<String> propertyKeys) implements Read {}

    /** Returns the halves of one direction. Takes time linear in the degree for incoming halves of an ordered label. */
    public record GetHalves(Direction half, List<EdgeKey> keys, boolean includesProperties) implements Read {}

    /** Returns the claims of {@code keys}. */
    public record GetClaims(List<ClaimKey> keys) implements Read {}

    /** Returns those of {@code edges} whose {@code half} is absent, has other properties, or has no vertex. */
    public record FindUnmatchedEdges(Direction half, List<EdgeRecord> edges) implements Read {}

    /**
     * Returns one fingerprint per {@link LabelBalance}, whose sum over all pages is 0 if the replica stores that correctly. From feature
     * version 5.
     */
    public record ScanLabelBalances() implements Read {}

    /** What a replica derives from the labels of its elements. */
    public enum LabelBalance {
        VERTEX_COUNTS,
        EDGE_COUNTS,
        LABEL_KEYS
    }

    /** A stored claim. */
    public record Claim(ClaimKey key, byte[] value) {}

    /** The result of a {@link Read}; {@code cursor} is null unless a scan has another page. */
    public record Records(
            List<VertexRecord> vertices,
            List<EdgeRecord> edges,
            List<Claim> claims,
            long[] fingerprints,
            byte @Nullable [] cursor) {
        public Records(
                List<VertexRecord> vertices, List<EdgeRecord> edges, List<Claim> claims, byte @Nullable [] cursor) {
            this(vertices, edges, claims, new long[0], cursor);
        }

        public static Records ofFingerprints(long[] fingerprints, byte @Nullable [] cursor) {
            return new Records(List.of(), List.of(), List.of(), fingerprints, cursor);
        }

        public static Records ofVertices(List<VertexRecord> vertices, byte @Nullable [] cursor) {
            return new Records(vertices, List.of(), List.of(), cursor);
        }

        public static Records ofEdges(List<EdgeRecord> edges, byte @Nullable [] cursor) {
            return new Records(List.of(), edges, List.of(), cursor);
        }

        public static Records ofClaims(List<Claim> claims, byte @Nullable [] cursor) {
            return new Records(List.of(), List.of(), claims, cursor);
        }
    }

    /** Returns whether two halves of an edge have the same property keys, and values with the same encoding. */
    public static boolean haveSameProperties(EdgeRecord left, EdgeRecord right) {
        return left.properties().keySet().equals(right.properties().keySet())
                && left.properties().entrySet().stream()
                        .allMatch(property -> Arrays.equals(
                                ValueCodec.INSTANCE.toBytes(property.getValue()),
                                ValueCodec.INSTANCE.toBytes(Objects.requireNonNull(
                                        right.properties().get(property.getKey())))));
    }
}
