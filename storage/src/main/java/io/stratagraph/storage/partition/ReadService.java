package io.stratagraph.storage.partition;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a leader's snapshot reads. A read raises {@code maxTimestamp}, so that later prepares commit above it. It then
 * waits for the lease and for the writes to its own keys that were already pending, a set that can only shrink.
 */
final class ReadService {
    private static final int MAX_BLOCKED_READ_COUNT = 16_384;

    /** Longer than a failover of another participant plus the recovery of its transactions. */
    private static final long MAX_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LeaderTerm term;
    private final PartitionMetrics metrics;
    private int blockedReadCount;

    ReadService(LeaderTerm term) {
        this.term = term;
        this.metrics = term.context.metrics();
    }

    CompletableFuture<ReadResult> read(ReadOperation operation, long readTimestamp) {
        metrics.reads.increment();
        metrics.readKeys.increment(Math.max(1, operation.getKeys().size()));
        if (admitRead(operation, readTimestamp)) {
            return loadAndRead(operation, readTimestamp);
        }
        metrics.blockedReads.increment();
        return waitUntilStable(readTimestamp, () -> term.locks.findBlockingWriter(operation, readTimestamp))
                .thenCompose(refusal -> refusal == null
                        ? loadAndRead(operation, readTimestamp)
                        : CompletableFuture.completedFuture(refusal));
    }

    /**
     * Serves the {@code reads} that need not wait, and defers the others. The batch waits for cache misses only if they
     * affect half of it, and for a pending write only if it has no other read.
     */
    CompletableFuture<List<ReadResult>> readBatch(List<ReadRequest> reads) {
        boolean[] isCached = term.state.getGraph().probe(reads);
        int missCount = 0;
        for (boolean isReadCached : isCached) {
            missCount += isReadCached ? 0 : 1;
        }
        ReadResult[] results = new ReadResult[reads.size()];
        List<CompletableFuture<ReadResult>> loads = new ArrayList<>(0);
        int servedCount = 0;
        int servedKeyCount = 0;
        for (int index = 0; index < results.length; index++) {
            ReadOperation operation = reads.get(index).operation();
            long readTimestamp = reads.get(index).readTimestamp();
            boolean isStable = admitRead(operation, readTimestamp);
            if (isStable && isCached[index]) {
                results[index] = readNow(operation, readTimestamp);
                servedCount++;
                servedKeyCount += operation.getKeys().size();
            } else if (isStable ? 2 * missCount >= results.length : results.length == 1) {
                int resultIndex = index;
                loads.add(read(operation, readTimestamp).thenApply(result -> results[resultIndex] = result));
            } else {
                results[index] = new ReadResult.Deferred();
            }
        }
        metrics.reads.increment(servedCount);
        metrics.readKeys.increment(servedKeyCount);
        return loads.isEmpty()
                ? CompletableFuture.completedFuture(Arrays.asList(results))
                : Futures.collectAll(loads).thenApply(_ -> Arrays.asList(results));
    }

    /**
     * Completes with null once the applied state holds every write of the partition at or below {@code readTimestamp},
     * or with {@link ReadResult.NotLeader} or {@link ReadResult.Refused}.
     */
    CompletableFuture<@Nullable ReadResult> waitForAllWrites(long readTimestamp) {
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
        return term.clock.admitRead(readTimestamp) && term.locks.findBlockingWriter(operation, readTimestamp) == null;
    }

    private CompletableFuture<ReadResult> loadAndRead(ReadOperation operation, long readTimestamp) {
        CompletableFuture<Void> loaded = term.state.getGraph().prefetch(operation);
        return loaded == null
                ? CompletableFuture.completedFuture(readNow(operation, readTimestamp))
                : loaded.thenApply(_ -> readNow(operation, readTimestamp));
    }

    private ReadResult readNow(ReadOperation operation, long readTimestamp) {
        if (term.isEnded()) {
            return new ReadResult.NotLeader(term.getLeaderHint());
        }
        try {
            return term.state.getGraph().read(operation, readTimestamp);
        } catch (StratagraphException e) {
            metrics.refusedReads.increment();
            return new ReadResult.Refused(e.getCode(), e.getDetail());
        }
    }

    private ReadResult refuse(String cause) {
        metrics.refusedReads.increment();
        return new ReadResult.Refused(
                ErrorCode.RETRYABLE, "Partition=%d %s".formatted(term.state.getPartition(), cause));
    }
}
