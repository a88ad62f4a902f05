package io.stratagraph.protocol.index;

import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calls with which {@code index verify} reads a replica's live postings as of exact log positions, while writes go
 * on. None of them makes the replica pull.
 *
 * <p>The caller first opens an audit: the replica takes a snapshot and records the intent records that it applies from
 * then on. The caller then takes snapshots of the partitions, whose log ends are therefore not below the replica's
 * snapshot, and aligns the audit with them. Both sides now describe the same prefix of each log.
 */
public final class AuditMethods {
    public static final RpcMethod<AuditKey, Opened> OPEN =
            RpcMethod.of(77, "index.openAudit", AuditKey.class, Opened.class).withWorkClass(WorkClass.BACKGROUND);

    /** Returns how many records the replica was still missing after a short wait for its own periodic pull. */
    public static final RpcMethod<Alignment, Long> ALIGN =
            RpcMethod.of(78, "index.alignAudit", Alignment.class, Long.class).withWorkClass(WorkClass.BACKGROUND);

    public static final RpcMethod<DigestRequest, DigestPage> DIGEST = RpcMethod.of(
                    79, "index.digest", DigestRequest.class, DigestPage.class)
            .withWorkClass(WorkClass.BACKGROUND);

    /** Like {@link IndexMethods#SCAN_POSTINGS}, but the storage node returns only the digests of the page's postings. */
    public static final RpcMethod<StorageDigestRequest, StorageDigests> DIGEST_STORAGE = RpcMethod.of(
                    85, "index.digestStorage", StorageDigestRequest.class, StorageDigests.class)
            .withWorkClass(WorkClass.BACKGROUND)
            .withPartition(request -> request.scan().partitionId());

    /** One-way. */
    public static final RpcMethod<AuditKey, Void> CLOSE =
            RpcMethod.of(80, "index.closeAudit", AuditKey.class, Void.class).withWorkClass(WorkClass.BACKGROUND);

    private AuditMethods() {}

    /** Names an audit; the caller chooses {@code auditId} at random. */
    public record AuditKey(int shardId, long auditId) {}

    /** The indexes that an audit covers, and by partition id a position that its snapshot does not exceed. */
    public record Opened(List<Integer> builtIndexIds, Map<Integer, Long> positions) {}

    /** The log end, by partition id, of the storage snapshots. */
    public record Alignment(AuditKey audit, Map<Integer, Long> logEnds) {}

    /** Asks for the digest of the next postings of one index, from {@code cursor} on; empty for the first page. */
    public record DigestRequest(AuditKey audit, int indexId, byte[] cursor, long[] selectedBuckets) {}

    /** One page; {@code nextCursor} is null after the last. */
    public record DigestPage(PostingDigest.Part digest, byte @Nullable [] nextCursor) {}

    /** Asks for a digest of each index that {@code selectedBuckets} has an entry for. */
    public record StorageDigestRequest(PostingScanRequest scan, Map<Integer, long[]> selectedBuckets) {}

    /** A response to the scan without its postings, and their digests by index id. */
    public record StorageDigests(PostingScanResponse response, Map<Integer, PostingDigest.Part> digests) {}
}
