package io.stratagraph.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the state store reads of one replica's searches on a bounded number of other threads. Used only on the loop. */
final class StoreReadQueue {
    static final int MAX_RUNNING_COUNT = 64;

    /** At 1 ms per disk read, this is less than a tenth of a second of work. */
    static final int MAX_QUEUED_COUNT = 4096;

    private final KeyValueStore store;
    private final Deque<Runnable> queuedReads = new ArrayDeque<>();

    /** {@code runningCount <= MAX_RUNNING_COUNT}, with equality while a read is queued. */
    private int runningCount;

    StoreReadQueue(KeyValueStore store) {
        this.store = store;
    }

    /** The result completes on the loop. Throws {@code RETRYABLE} if the queue is full. */
    <T> CompletableFuture<T> addRead(Function<KeyValueReader, T> read) {
        if (runningCount < MAX_RUNNING_COUNT) {
            return startRead(read);
        }
        if (queuedReads.size() >= MAX_QUEUED_COUNT) {
            throw StratagraphException.retryable(
                    "maxQueuedCount=%d searches are waiting for the disk".formatted(MAX_QUEUED_COUNT));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        queuedReads.add(() -> Futures.forward(startRead(read), result));
        return result;
    }

    private <T> CompletableFuture<T> startRead(Function<KeyValueReader, T> read) {
        runningCount++;
        return store.readAsync(() -> read.apply(store)).whenComplete((_, _) -> {
            runningCount--;
            if (!queuedReads.isEmpty()) {
                queuedReads.remove().run();
            }
        });
    }
}
