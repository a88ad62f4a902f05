package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.read.ReadBarrier;
import io.stratagraph.storage.partition.read.ReadService;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives followers the {@link ReadBarrier}s with which they serve reads. A barrier counts as a read of this leader. */
public final class BarrierService {
    /** With more pending, as during a bulk load, reading from the leader costs less than copying its lock table. */
    private static final int MAX_PENDING_BYTES = 1 << 20;

    /** A follower asks for any further decision when a read needs it. */
    private static final int MAX_COMMIT_COUNT = 256;

    private final LeaderTerm term;
    private final ReadService reads;
    private final long raftTerm;

    BarrierService(LeaderTerm term, ReadService reads, long raftTerm) {
        this.term = term;
        this.reads = reads;
        this.raftTerm = raftTerm;
    }

    public CompletableFuture<ReadBarrier> getBarrier(ReadBarrier.Request request) {
        if (request.term() != raftTerm) {
            throw createRefusal("leads in term=%d, not in requestTerm=%d".formatted(raftTerm, request.term()));
        }
        return reads.waitUntilStable(request.timestamp(), () -> findAwaitedTransaction(request))
                .thenApply(refusal -> {
                    if (refusal != null) {
                        throw createRefusal("has no lease for timestamp=" + request.timestamp());
                    }
                    return new ReadBarrier(
                            term.state.getAppliedIndex(), listPendingWrites(request), listCommits(request));
                });
    }

    private @Nullable PendingTransaction findAwaitedTransaction(ReadBarrier.Request request) {
        Long transactionId = request.awaitedTransactionId();
        PendingTransaction pending = transactionId == null ? null : term.locks.find(transactionId);
        return pending != null && pending.isCommitted() && !request.knowsCommit() ? null : pending;
    }

    /** Returns the awaited transaction's decision alone, or else those of all writes that the follower may have locked. */
    private List<ReadBarrier.Commit> listCommits(ReadBarrier.Request request) {
        Long awaitedId = request.awaitedTransactionId();
        return (awaitedId == null ? term.locks.getAll().stream() : Stream.ofNullable(term.locks.find(awaitedId)))
                .filter(pending -> pending.isCommitted() && pending.mayBeVisibleAt(request.timestamp()))
                .limit(MAX_COMMIT_COUNT)
                .map(pending -> new ReadBarrier.Commit(pending.prepared.getId(), pending.getCommitTimestamp()))
                .toList();
    }

    private List<PreparedTransaction> listPendingWrites(ReadBarrier.Request request) {
        List<PreparedTransaction> writes = new ArrayList<>();
        long byteCount = 0;
        for (PendingTransaction pending : term.locks.listNewlyVisible(request.knownTimestamp(), request.timestamp())) {
            writes.add(pending.prepared);
            byteCount += pending.prepared.getRecord().getByteCount();
        }
        if (byteCount > MAX_PENDING_BYTES) {
            throw createRefusal("has pendingBytes=%d above maxBytes=%d".formatted(byteCount, MAX_PENDING_BYTES));
        }
        return writes;
    }

    private StratagraphException createRefusal(String cause) {
        return StratagraphException.retryable(
                "The leader of partition=%d %s".formatted(term.state.getPartition(), cause));
    }
}
