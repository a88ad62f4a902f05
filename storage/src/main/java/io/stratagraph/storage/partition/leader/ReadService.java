package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.storage.ReadBatchDecoder;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.BatchReader;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.WaitList;
import io.stratagraph.storage.partition.state.PartitionMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a leader's snapshot reads. A read raises {@code maxTimestamp}, so that later prepares commit above it. It then
 * waits for the lease and for the writes to its own keys that were already pending, a set that can only shrink.
 */
public final class ReadService {
    private static final int MAX_BLOCKED_READ_COUNT = 16_384;
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    /** Longer than a failover of another participant plus the recovery of its transactions. */
    private static final long MAX_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LeaderTerm term;
    private final PartitionMetrics metrics;
    private ByteWriter output = new ByteWriter();
    private int blockedReadCount;

    ReadService(LeaderTerm term) {
        this.term = term;
        this.metrics = term.context.metrics();
    }

    public CompletableFuture<ReadResult> read(ReadOperation operation, long readTimestamp) {
        metrics.reads.increment();
        metrics.readKeys.increment(Math.max(1, operation.getKeys().size()));
        if (admitRead(operation, readTimestamp)) {
            return loadAndRead(operation, readTimestamp);
        }
        metrics.blockedReads.increment();
        RequestContext request = createContext();
        return term.state
                .getGraph()
                .loadLimitKeys(operation, request)
                .thenRun(request::close)
                .thenCompose(_ ->
                        waitUntilStable(readTimestamp, () -> term.locks.findBlockingWriter(operation, readTimestamp)))
                .thenCompose(refusal -> refusal == null
                        ? loadAndRead(operation, readTimestamp)
                        : CompletableFuture.completedFuture(refusal));
    }

    /**
     * Serves the {@code reads} that need not wait, and defers the others. The batch waits for cache misses only if they
     * affect half of it, and for a pending write only if it has no other read. {@code readCounter} receives the number of reads.
     */
    public CompletableFuture<ReadBatchResponse> readBatch(byte[] reads, IntConsumer readCounter) {
        BatchReader reader = term.state.getGraph().getBatchReader();
        ReadBatchDecoder<?> batch = reader.openBatch(reads);
        int readCount = batch.getReadCount();
        readCounter.accept(readCount);

        output.truncate(0);
        int missCount = 0;
        int servedCount = 0;
        int servedKeyCount = 0;
        for (int read = 0; read < readCount; read++) {
            boolean isAdmitted = admitRead(batch, read);
            if (isAdmitted && tryWriteAnswers(reader, read)) {
                servedCount++;
                servedKeyCount += batch.getFirstKey(read + 1) - batch.getFirstKey(read);
            } else {
                missCount += isAdmitted ? 1 : 0;
                ReadBatchResponse.writeResult(output, new ReadResult.Deferred());
            }
        }
        if (2 * missCount >= readCount || (readCount == 1 && servedCount == 0)) {
            return waitAndReadBatch(batch);
        }
        metrics.reads.increment(servedCount);
        metrics.readKeys.increment(servedKeyCount);
        ReadBatchResponse response = new ReadBatchResponse(output.toByteArray());
        if (output.getSize() > MAX_RETAINED_BYTES) {
            output = new ByteWriter();
        }
        return CompletableFuture.completedFuture(response);
    }

    private boolean tryWriteAnswers(BatchReader reader, int read) {
        int resultOffset = output.getSize();
        try {
            int answersOffset = ReadBatchResponse.beginAnswers(output);
            if (!reader.tryWriteAnswers(read, output)) {
                output.truncate(resultOffset);
                return false;
            }
            ReadBatchResponse.endAnswers(output, answersOffset);
        } catch (StratagraphException e) {
            output.truncate(resultOffset);
            ReadBatchResponse.writeResult(output, refuse(e));
        }
        return true;
    }

    private CompletableFuture<ReadBatchResponse> waitAndReadBatch(ReadBatchDecoder<?> batch) {
        // Every request is taken from the batch first, since a read replaces the batch.
        List<@Nullable ReadRequest> requests = new ArrayList<>();
        for (int read = 0; read < batch.getReadCount(); read++) {
            requests.add(
                    batch.getReadCount() == 1 || admitRead(batch, read)
                            ? new ReadRequest(
                                    term.state.getPartition(),
                                    term.state.getEpochState().getEpoch(),
                                    batch.getTimestamp(read),
                                    batch.createOperation(read))
                            : null);
        }
        List<CompletableFuture<ReadResult>> results = new ArrayList<>();
        for (ReadRequest request : requests) {
            results.add(
                    request == null
                            ? CompletableFuture.completedFuture(new ReadResult.Deferred())
                            : read(request.operation(), request.readTimestamp()));
        }
        return Futures.collectAll(results).thenApply(ReadBatchResponse::encodeResults);
    }

    /**
     * Completes with null once the applied state holds every write of the partition at or below {@code readTimestamp},
     * or with {@link ReadResult.NotLeader} or {@link ReadResult.Refused}.
     */
    public CompletableFuture<@Nullable ReadResult> waitForAllWrites(long readTimestamp) {
        return waitUntilStable(readTimestamp, () -> term.locks.findAnyWriter(readTimestamp));
    }

    private CompletableFuture<@Nullable ReadResult> waitUntilStable(
            long readTimestamp, Supplier<@Nullable PendingTransaction> blockerFinder) {
        BlockedRead read = new BlockedRead(readTimestamp, blockerFinder);
        blockedReadCount++;
        if (blockedReadCount > MAX_BLOCKED_READ_COUNT) {
            read.finish(refuse("has more than maxBlockedReads=" + MAX_BLOCKED_READ_COUNT));
        } else {
            read.run();
        }
        return read.result;
    }

    private final class BlockedRead implements WaitList.Waiter {
        final CompletableFuture<@Nullable ReadResult> result = new CompletableFuture<>();
        private final long readTimestamp;
        private final Supplier<@Nullable PendingTransaction> blockerFinder;
        private final long deadlineNanos = term.getNanos() + MAX_BLOCKED_NANOS;

        BlockedRead(long readTimestamp, Supplier<@Nullable PendingTransaction> blockerFinder) {
            this.readTimestamp = readTimestamp;
            this.blockerFinder = blockerFinder;
        }

        @Override
        public void run() {
            if (term.isEnded()) {
                finish(new ReadResult.NotLeader(term.getLeaderHint()));
                return;
            }
            boolean isLeased = term.clock.admitRead(readTimestamp);
            PendingTransaction blocker = blockerFinder.get();
            if (isLeased && blocker == null) {
                finish(null);
            } else if (term.getNanos() - deadlineNanos >= 0) {
                finish(refuse(isLeased ? "has an unresolved write to the same keys" : "cannot renew its lease"));
            } else if (blocker != null) {
                term.waitForTransaction(blocker, this);
            } else {
                term.waitForClock(this);
            }
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        void finish(@Nullable ReadResult refusal) {
            blockedReadCount--;
            result.complete(refusal);
        }
    }

    /** Registers a read, and returns whether it can be answered without waiting. */
    private boolean admitRead(ReadOperation operation, long readTimestamp) {
        return term.clock.admitRead(readTimestamp) && !isBlocked(operation, readTimestamp);
    }

    private boolean admitRead(ReadBatchDecoder<?> batch, int read) {
        long readTimestamp = batch.getTimestamp(read);
        if (!term.clock.admitRead(readTimestamp)) {
            return false;
        }
        for (int key = batch.getFirstKey(read), endKey = batch.getFirstKey(read + 1); key < endKey; key++) {
            if (term.locks.mayHaveWriter(batch.getKeyHash(key))
                    && isBlocked(batch.createOperation(read, key, key + 1), readTimestamp)) {
                return false;
            }
        }
        return true;
    }

    private boolean isBlocked(ReadOperation operation, long readTimestamp) {
        return term.locks.findBlockingWriter(operation, readTimestamp) != null;
    }

    private CompletableFuture<ReadResult> loadAndRead(ReadOperation operation, long readTimestamp) {
        RequestContext request = createContext();
        return term.state
                .getGraph()
                .readAsync(operation, readTimestamp, request)
                .handle((result, failure) -> {
                    request.close();
                    if (term.isEnded()) {
                        return new ReadResult.NotLeader(term.getLeaderHint());
                    }
                    if (failure != null && Futures.unwrap(failure) instanceof StratagraphException refusal) {
                        return refuse(refusal);
                    }
                    if (failure != null) {
                        throw new CompletionException(failure);
                    }
                    return result;
                });
    }

    private RequestContext createContext() {
        return new RequestContext(term.context.runtime().getMemoryPool(), WorkClass.SHORT_READ, Long.MAX_VALUE);
    }

    private ReadResult refuse(StratagraphException error) {
        metrics.refusedReads.increment();
        return new ReadResult.Refused(error.getCode(), error.getDetail());
    }

    private ReadResult refuse(String cause) {
        metrics.refusedReads.increment();
        return new ReadResult.Refused(
                ErrorCode.RETRYABLE, "Partition=%d %s".formatted(term.state.getPartition(), cause));
    }
}
