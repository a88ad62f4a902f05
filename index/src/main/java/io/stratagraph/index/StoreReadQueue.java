package io.stratagraph.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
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
     * journal/decisions/data-larger-than-memory.md.
     */
    static final long MAX_WAIT_MILLIS = 100;

    /** Longer than a front server waits for a search. */
    private static final long STALL_SECONDS = 2;

    private record QueuedRead<T>(Function<KeyValueReader, T> read, long queuedNanos, CompletableFuture<T> result) {}

    private final LongSupplier clockNanos;
    private final KeyValueStore store;
    private final Deque<QueuedRead<?>> queuedReads = new ArrayDeque<>();

    /** Oldest first. It has at most {@link #MAX_RUNNING_COUNT} entries, and that many while a read is queued. */
    private final Deque<Long> runningStartNanos = new ArrayDeque<>();

    StoreReadQueue(LongSupplier clockNanos, KeyValueStore store) {
        this.clockNanos = clockNanos;
        this.store = store;
    }

    /** The result completes on the loop. Throws {@code RETRYABLE} if the queue is full, and fails so after too long a wait. */
    <T> CompletableFuture<T> addRead(Function<KeyValueReader, T> read) {
        if (runningStartNanos.size() < MAX_RUNNING_COUNT) {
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

    /** Describes a read that has been running for {@link #STALL_SECONDS} or longer. */
    Optional<String> findStall() {
        return Optional.ofNullable(runningStartNanos.peek())
                .map(startNanos -> TimeUnit.NANOSECONDS.toSeconds(clockNanos.getAsLong() - startNanos))
                .filter(seconds -> seconds >= STALL_SECONDS)
                .map("a search has waited for this node's disk for %d s"::formatted);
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
        long startNanos = clockNanos.getAsLong();
        runningStartNanos.add(startNanos);
        return store.readAsync(() -> read.apply(store)).whenComplete((_, _) -> {
            runningStartNanos.remove(startNanos);
            while (runningStartNanos.size() < MAX_RUNNING_COUNT && !queuedReads.isEmpty()) {
                startUnlessExpired(queuedReads.remove());
            }
        });
    }
}
