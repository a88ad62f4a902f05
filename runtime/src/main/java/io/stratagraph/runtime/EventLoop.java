package io.stratagraph.runtime;

import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.ResumableTask;
import io.stratagraph.runtime.work.WorkClass;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Runs a node's protocol code, one task at a time, and is its only source of time and randomness. The thread may change between
 * two iterations, so that code must not keep state in a thread-local variable.
 *
 * <p>One iteration reads the sockets, runs due timers and plain tasks, runs a quantum of each foreground {@link WorkClass},
 * runs the {@link #runBeforeFlush} tasks and sends the frames that are due. A quantum of background work follows. Only {@link
 * #execute(Runnable)}, {@link #getNanos}, {@link #getCpuNanos} and {@link #getIterationNanos} may be called from another thread.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic nanoseconds from an arbitrary origin. The value may jump forward and its rate may be wrong. */
    long getNanos();

    /** Returns the CPU time of the loop's own thread, which may also run other loops or none. Thread-safe. */
    long getCpuNanos();

    /** Returns the time that the same thread has spent on tasks, which includes waiting for a core but not waking up. Thread-safe. */
    default long getIterationNanos() {
        return getCpuNanos();
    }

    /** Queues {@code task}. Tasks run in submission order. Thread-safe. */
    @Override
    void execute(Runnable task);

    /** Queues {@code task} behind those of its class. It should take no longer than a slice of a {@link ResumableTask}. */
    void execute(WorkClass workClass, Runnable task);

    /** Returns the work units that one task may do before it yields. The simulator draws small values too. */
    int getSliceWorkUnits();

    /** Returns how long the oldest queued task of {@code workClass} has waited, or 0 if there is none. */
    long getQueueDelayNanos(WorkClass workClass);

    /** Queues one slice of {@code task} after another. The future fails with the exception that a slice throws. */
    default CompletableFuture<Void> runInSlices(WorkClass workClass, ResumableTask task) {
        return SliceRunner.start(this, () -> workClass, task);
    }

    /** Like the other overload, in the request's class. Records the work of unfinished slices, and fails once it is cancelled. */
    default CompletableFuture<Void> runInSlices(RequestContext context, ResumableTask task) {
        return SliceRunner.start(this, context::getWorkClass, workUnits -> {
            context.throwIfCancelled();
            boolean isFinished = task.runSlice(workUnits);
            context.recordWork(isFinished ? 0 : workUnits);
            return isFinished;
        });
    }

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
