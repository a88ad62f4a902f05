package io.stratagraph.storage.partition.read;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.storage.ReadBatchDecoder;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.RpcPeer;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.BatchReader;
import io.stratagraph.storage.partition.lock.LockTable;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.WaitList;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionMetrics;
import io.stratagraph.storage.partition.state.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves the snapshot reads that one {@link ReadGate} admits. A read that must wait stays here until it can be served. */
public final class ReadService {
    private static final int MAX_BLOCKED_READ_COUNT = 16_384;

    /** Longer than a failover of another participant plus the recovery of its transactions. */
    private static final long MAX_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(2);

    final EventLoop loop;
    final ReadGate gate;

    /** Holds the first response of one {@link BatchCall} at a time. */
    ByteWriter sharedBuffer = new ByteWriter();

    private final PartitionMetrics metrics;
    private final PartitionState state;

    private int blockedReadCount;

    public ReadService(PartitionContext context, PartitionState state, ReadGate gate) {
        this.loop = context.loop();
        this.metrics = context.metrics();
        this.state = state;
        this.gate = gate;
    }

    /** Serves {@link StorageMethods#READ}. */
    public CompletableFuture<ReadBatchResponse> read(ReadRequest request, RequestContext context) {
        if (!request.isServedBy(state.getOwnedSlots())) {
            return refuseForeignSlots();
        }
        ReadOperation operation = request.operation();
        countReads(1, Math.max(1, operation.getKeys().size()));
        return waitAndRead(operation, request.readTimestamp(), context).thenApply(result -> {
            ByteWriter results = new ByteWriter();
            ReadBatchResponse.writeResult(results, 0, result);
            return createResponse(results);
        });
    }

    /** Serves {@link StorageMethods#READ_BATCH}. {@code readCounter} receives the number of reads. */
    public CompletableFuture<ReadBatchResponse> readBatch(RpcPeer peer, byte[] reads, IntConsumer readCounter) {
        BatchReader reader = state.getGraph().getBatchReader();
        ReadBatchDecoder<?> batch = reader.openBatch(reads);
        if (!batch.isServedBy(state.getOwnedSlots())) {
            return refuseForeignSlots();
        }
        int readCount = batch.getReadCount();
        readCounter.accept(readCount);
        countReads(readCount, batch.getFirstKey(readCount));
        return new BatchCall(this, reader, peer, reads).start(batch);
    }

    /**
     * Completes with null once the applied state holds every write of the partition at or below {@code readTimestamp},
     * or with {@link ReadResult.NotLeader} or {@link ReadResult.Refused}.
     */
    public CompletableFuture<@Nullable ReadResult> waitForAllWrites(long readTimestamp) {
        return waitUntilStable(readTimestamp, () -> gate.getLocks().findAnyWriter(readTimestamp));
    }

    /** Like {@link #waitForAllWrites}, for the transactions that are known to have committed now. */
    public CompletableFuture<@Nullable ReadResult> waitForDecidedCommits() {
        LockTable locks = gate.getLocks();
        List<PendingTransaction> commits = locks.getAll().stream()
                .filter(PendingTransaction::isCommitted)
                .collect(Collectors.toCollection(ArrayList::new));
        return waitUntilStable(0, () -> {
            commits.removeIf(commit -> locks.find(commit.prepared.getId()) == null);
            return commits.isEmpty() ? null : commits.getLast();
        });
    }

    /** The sender retries with a new snapshot, which comes with the current cluster map. */
    private CompletableFuture<ReadBatchResponse> refuseForeignSlots() {
        metrics.refusedReads.increment();
        ReadResult refusal = new ReadResult.Refused(
                ErrorCode.RETRYABLE, "Partition=%d %s".formatted(state.getPartition(), state.describeForeignSlots()));
        ByteWriter results = new ByteWriter();
        ReadBatchResponse.writeResult(results, ReadBatchResponse.ALL_READS, refusal);
        return CompletableFuture.completedFuture(createResponse(results));
    }

    private void countReads(int readCount, int keyCount) {
        metrics.reads.increment(readCount);
        metrics.readKeys.increment(keyCount);
        if (!gate.isLeader()) {
            metrics.followerReads.increment(readCount);
        }
    }

    ReadBatchResponse createResponse(ByteWriter results) {
        return new ReadBatchResponse(
                gate.isLeader() && !gate.isClosed() ? null : new PartitionRouter.Redirect(gate.getLeaderHint()),
                ReadBatchResponse.toDelayMicros(loop.getQueueDelayNanos(WorkClass.SHORT_READ)),
                results.toByteArray());
    }

    /** Returns whether a pending write could change the result of {@code read}, whose timestamp the gate has admitted. */
    boolean isBlocked(ReadBatchDecoder<?> batch, int read) {
        LockTable locks = gate.getLocks();
        for (int key = batch.getFirstKey(read), endKey = batch.getFirstKey(read + 1); key < endKey; key++) {
            if (locks.mayHaveWriter(batch.getKeyHash(key))
                    && locks.mayHaveWriter(batch.getKeyHash(key), batch.getTemplate(read))
                    && findBlocker(batch.createOperation(read, key, key + 1), batch.getTimestamp(read)) != null) {
                return true;
            }
        }
        return false;
    }

    private @Nullable PendingTransaction findBlocker(ReadOperation operation, long readTimestamp) {
        return gate.getLocks().findBlockingWriter(operation, readTimestamp);
    }

    CompletableFuture<ReadResult> waitAndRead(ReadOperation operation, long readTimestamp, RequestContext context) {
        BlockerSearch search = new BlockerSearch(gate.getLocks(), state.getGraph(), operation, readTimestamp);
        return state.getGraph()
                .loadLimitKeys(operation, context)
                .thenCompose(_ -> waitUntilStable(readTimestamp, search::findBlocker))
                .thenCompose(refusal -> {
                    ReadResult result = refusal != null ? refusal : search.getResult();
                    return result == null
                            ? convertOutcome(state.getGraph().readAsync(operation, readTimestamp, context))
                            : CompletableFuture.completedFuture(result);
                });
    }

    /** The state may have been discarded since the read began, unless the gate is still open. */
    CompletableFuture<ReadResult> convertOutcome(CompletableFuture<? extends ReadResult> read) {
        return read.handle((result, error) -> {
            if (error != null && !(Futures.unwrap(error) instanceof StratagraphException)) {
                throw new CompletionException(error);
            }
            if (gate.isClosed()) {
                return new ReadResult.NotLeader(gate.getLeaderHint());
            }
            return error == null ? result : convertFailure((StratagraphException) Futures.unwrap(error));
        });
    }

    /** The leader may have the history, the cursor's edge order or the capacity that a follower lacks. */
    ReadResult convertFailure(StratagraphException error) {
        if (!gate.isLeader() && error.getCode() == ErrorCode.RETRYABLE) {
            return new ReadResult.NotLeader(gate.getLeaderHint());
        }
        metrics.refusedReads.increment();
        return new ReadResult.Refused(error.getCode(), error.getDetail());
    }

    /** Like {@link #waitForAllWrites}, but waits only for the gate to admit {@code readTimestamp}, and until {@code blockerFinder} returns null. */
    public CompletableFuture<@Nullable ReadResult> waitUntilStable(
            long readTimestamp, Supplier<@Nullable PendingTransaction> blockerFinder) {
        BlockedRead read = new BlockedRead(readTimestamp, blockerFinder);
        blockedReadCount++;
        read.run();
        return read.result;
    }

    private final class BlockedRead implements WaitList.Waiter {
        final CompletableFuture<@Nullable ReadResult> result = new CompletableFuture<>();
        private final long readTimestamp;
        private final Supplier<@Nullable PendingTransaction> blockerFinder;
        private final long deadlineNanos = loop.getNanos() + MAX_BLOCKED_NANOS;
        private boolean hasWaitedForWrite;

        BlockedRead(long readTimestamp, Supplier<@Nullable PendingTransaction> blockerFinder) {
            this.readTimestamp = readTimestamp;
            this.blockerFinder = blockerFinder;
        }

        @Override
        public void run() {
            if (gate.isClosed()) {
                finish(new ReadResult.NotLeader(gate.getLeaderHint()));
                return;
            }
            boolean isAdmitted = gate.admitTimestamp(readTimestamp);
            PendingTransaction blocker = isAdmitted ? blockerFinder.get() : null;
            if (isAdmitted && blocker == null) {
                finish(null);
            } else if (readTimestamp > state.getLeaseTimestamp()
                    && state.getSplit().isRetired()) {
                refuse("was split, and the request was routed by an earlier cluster map");
            } else if (blockedReadCount > MAX_BLOCKED_READ_COUNT) {
                refuse("has more than maxBlockedReads=" + MAX_BLOCKED_READ_COUNT);
            } else if (loop.getNanos() - deadlineNanos >= 0) {
                refuse(isAdmitted ? "has an unresolved write to the same keys" : "cannot renew its lease");
            } else if (blocker != null) {
                metrics.blockedReads.increment(hasWaitedForWrite ? 0 : 1);
                hasWaitedForWrite = true;
                gate.waitForTransaction(blocker, this);
            } else {
                gate.waitForTimestamp(this);
            }
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        private void refuse(String cause) {
            metrics.refusedReads.increment();
            finish(new ReadResult.Refused(
                    ErrorCode.RETRYABLE, "Partition=%d %s".formatted(state.getPartition(), cause)));
        }

        private void finish(@Nullable ReadResult refusal) {
            blockedReadCount--;
            result.complete(refusal);
        }
    }
}
