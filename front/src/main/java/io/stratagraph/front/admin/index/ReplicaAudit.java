package io.stratagraph.front.admin.index;

import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.admin.VerificationReport.Difference;
import io.stratagraph.protocol.admin.VerificationReport.State;
import io.stratagraph.protocol.index.AuditMethods;
import io.stratagraph.protocol.index.AuditMethods.AuditKey;
import io.stratagraph.protocol.index.PostingDigest;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of {@link AuditMethods} for one replica. No step fails: a replica that does not respond, or is
 * rebuilding, takes no part in the later steps and is reported as such.
 */
final class ReplicaAudit implements AutoCloseable {
    private final ReplicaClient client;
    private final String nodeName;
    private final AuditKey key;
    private final List<Difference> differences = new ArrayList<>();
    private Map<Integer, Long> positions = Map.of();
    private State state = State.EXACT;
    private long lagRecordCount;
    private @Nullable String error;

    ReplicaAudit(ReplicaClient client, String nodeName, AuditKey key) {
        this.client = client;
        this.nodeName = nodeName;
        this.key = key;
    }

    CompletableFuture<Void> open(List<Integer> indexIds) {
        return runStep(() -> client.call(nodeName, AuditMethods.OPEN, key).thenAccept(opened -> {
            positions = opened.positions();
            if (!opened.builtIndexIds().containsAll(indexIds)) {
                state = State.REBUILDING;
            }
        }));
    }

    /** Returns whether the replica may reflect records that the storage snapshots lack, or follows other partitions. */
    boolean isAheadOf(Map<Integer, Long> logEnds) {
        return positions.entrySet().stream()
                .anyMatch(position -> position.getValue() > logEnds.getOrDefault(position.getKey(), -1L));
    }

    CompletableFuture<Void> align(Map<Integer, Long> logEnds) {
        return runStep(() -> client.call(nodeName, AuditMethods.ALIGN, new AuditMethods.Alignment(key, logEnds))
                .thenAccept(missingCount -> lagRecordCount = missingCount));
    }

    /** Restarts the idle timeout of an aligned audit. A failure shows in the next page. */
    void renewSnapshot(Map<Integer, Long> logEnds) {
        Futures.callSafely(() -> client.call(nodeName, AuditMethods.ALIGN, new AuditMethods.Alignment(key, logEnds)));
    }

    /** Adds the live postings of each index in {@code digests} to its digest. */
    CompletableFuture<Void> readInto(Map<Integer, PostingDigest> digests) {
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (Map.Entry<Integer, PostingDigest> entry : digests.entrySet()) {
            result = result.thenCompose(
                    ignored -> runStep(() -> readPages(entry.getKey(), entry.getValue(), new byte[0])));
        }
        return result;
    }

    boolean isCompared() {
        return state == State.EXACT || state == State.DIFFERENT;
    }

    void addDifference(Difference difference) {
        differences.add(difference);
        state = State.DIFFERENT;
    }

    VerificationReport.Replica createReport() {
        return new VerificationReport.Replica(key.shardId(), nodeName, state, lagRecordCount, differences, error);
    }

    @Override
    public void close() {
        client.send(nodeName, AuditMethods.CLOSE, key);
    }

    private CompletableFuture<Void> readPages(int indexId, PostingDigest digest, byte[] cursor) {
        AuditMethods.DigestRequest request = new AuditMethods.DigestRequest(
                key, indexId, cursor, digest.getSelectedBuckets().toLongArray());
        return client.call(nodeName, AuditMethods.DIGEST, request).thenCompose(page -> {
            digest.add(page.digest());
            byte[] nextCursor = page.nextCursor();
            return nextCursor == null
                    ? CompletableFuture.completedFuture(null)
                    : readPages(indexId, digest, nextCursor);
        });
    }

    private CompletableFuture<Void> runStep(Supplier<CompletableFuture<Void>> step) {
        if (!isCompared()) {
            return CompletableFuture.completedFuture(null);
        }
        return step.get().exceptionally(failure -> {
            state = State.UNREACHABLE;
            error = Futures.unwrap(failure).getMessage();
            return null;
        });
    }
}
