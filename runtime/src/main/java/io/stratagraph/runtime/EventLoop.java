package io.stratagraph.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The single thread on which a node's protocol code runs, and its only source of time and randomness.
 *
 * <p>One iteration handles received messages, due timers and queued tasks, then runs the {@link #runBeforeFlush}
 * tasks, then writes all messages sent during the iteration. Only {@link #execute} and {@link #getNanos} may be called
 * from another thread.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic nanoseconds from an arbitrary origin. The value may jump forward and its rate may be wrong. */
    long getNanos();

    /** Queues {@code task}. Tasks run in submission order. Thread-safe. */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
    Cancellable schedule(long delayNanos, Runnable task);

    /** Runs {@code task} every {@code periodNanos}, starting one period from now. Missed runs are skipped. */
    Cancellable scheduleRepeating(long periodNanos, Runnable task);

    /**
     * Runs {@code task} once at the end of the current iteration, before sockets are flushed. This is the batching
     * hook: collect work during the iteration and send or write it here. A task registered by such a task runs in the
     * same iteration.
     */
    void runBeforeFlush(Runnable task);

    /** Runs blocking or long {@code work} on another thread. The returned future completes on this loop. */
    <T> CompletableFuture<T> runInBackground(Callable<T> work);

    /** Returns this loop's generator. It is seeded in simulation and is not suitable for secrets. */
    RandomGenerator getRandom();

    /** Returns a future that completes on this loop after {@code delayNanos}. */
    default CompletableFuture<Void> delay(long delayNanos) {
        CompletableFuture<Void> future = new CompletableFuture<>();
        schedule(delayNanos, () -> future.complete(null));
        return future;
    }
}
