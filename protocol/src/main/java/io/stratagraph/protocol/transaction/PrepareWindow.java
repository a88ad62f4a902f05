package io.stratagraph.protocol.transaction;

import io.stratagraph.protocol.cluster.CongestionWindow;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareResponse;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the small prepares that one lane has open at one partition while its leader reports a standing queue. Further commits wait
 * here, where they hold no lock at any participant, and where refusing them costs the leader nothing.
 */
final class PrepareWindow {
    static final int MIN_LIMIT = 2;
    private static final int MAX_LIMIT = 4096;

    /** Decisions share the leader's queue, so this must be well below the delay after which participants start recovery. */
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final CongestionWindow window;

    /** Those behind the first may have timed out. */
    private final Deque<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();

    private int openCount;

    PrepareWindow(EventLoop loop) {
        this.loop = loop;
        this.window = new CongestionWindow(MIN_LIMIT, MAX_LIMIT, TARGET_DELAY_NANOS, loop.getNanos());
    }

    boolean isFull() {
        return openCount >= window.getLimit();
    }

    /** Requires {@link #isFull}. Completes with true, in order, once the window has room, or with false after {@code timeoutNanos}. */
    CompletableFuture<Boolean> waitForCapacity(long timeoutNanos) {
        CompletableFuture<Boolean> waiter = new CompletableFuture<>();
        waiters.add(waiter);
        Cancellable timer = loop.schedule(Math.max(0, timeoutNanos), () -> {
            waiter.complete(false);
            while (!waiters.isEmpty() && waiters.getFirst().isDone()) {
                waiters.removeFirst();
            }
        });
        return waiter.whenComplete((_, _) -> timer.cancel());
    }

    void beginPrepare() {
        openCount++;
    }

    /** Ends a prepare, which failed if {@code response} is null. */
    void endPrepare(@Nullable PrepareResponse response) {
        openCount--;
        if (response != null) {
            window.recordQueueDelay(
                    TimeUnit.MILLISECONDS.toNanos(response.queueDelayMillis()), openCount + 1, loop.getNanos());
        }
        while (!waiters.isEmpty() && !isFull()) {
            waiters.removeFirst().complete(true);
        }
    }
}
