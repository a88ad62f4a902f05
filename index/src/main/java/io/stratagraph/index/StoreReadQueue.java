package io.stratagraph.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Runs the state store reads of one replica's searches on a bounded number of other threads. Used only on the loop. */
final class StoreReadQueue {
    static final int MAX_RUNNING_COUNT = 64;

    /** At 1 ms per disk read, this is less than a tenth of a second of work. */
    static final int MAX_QUEUED_COUNT = 4096;

    /**
     * A search costs the loop more the older its snapshot is, so a longer wait would lower the throughput and sustain itself; see
     * journal/data-larger-than-memory.md.
     */
    static final long MAX_WAIT_MILLIS = 100;

    private record QueuedRead<T>(Function<KeyValueReader, T> read, long queuedNanos, CompletableFuture<T> result) {}

    private final LongSupplier clockNanos;
    private final KeyValueStore store;
    private final Deque<QueuedRead<?>> queuedReads = new ArrayDeque<>();

    /** {@code runningCount <= MAX_RUNNING_COUNT}, with equality while a read is queued. */
    private int runningCount;

    StoreReadQueue(LongSupplier clockNanos, KeyValueStore store) {
        this.clockNanos = clockNanos;
        this.store = store;
    }

    /** The result completes on the loop. Throws {@code RETRYABLE} if the queue is full, and fails so after too long a wait. */
    <T> CompletableFuture<T> addRead(Function<KeyValueReader, T> read) {
        if (runningCount < MAX_RUNNING_COUNT) {
            return startRead(read);
        }
        if (queuedReads.size() >= MAX_QUEUED_COUNT) {
            throw StratagraphException.retryable(
                    "maxQueuedCount=%d searches are waiting for the disk".formatted(MAX_QUEUED_COUNT));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        queuedReads.add(new QueuedRead<>(read, clockNanos.getAsLong(), result));
        return result;
    }

    private <T> void startUnlessExpired(QueuedRead<T> queued) {
        if (clockNanos.getAsLong() - queued.queuedNanos > TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MILLIS)) {
            queued.result.completeExceptionally(StratagraphException.retryable(
                    "the search waited for the disk longer than maxWaitMillis=" + MAX_WAIT_MILLIS));
        } else {
            Futures.forward(startRead(queued.read), queued.result);
        }
    }

    private <T> CompletableFuture<T> startRead(Function<KeyValueReader, T> read) {
        runningCount++;
        return store.readAsync(() -> read.apply(store)).whenComplete((_, _) -> {
            runningCount--;
            while (runningCount < MAX_RUNNING_COUNT && !queuedReads.isEmpty()) {
                startUnlessExpired(queuedReads.remove());
            }
        });
    }
}
