package io.stratagraph.runtime.work;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The queued tasks of one event loop, by {@link WorkClass}. In each loop iteration, every class runs for at most its quantum,
 * in order of urgency. An urgent task therefore waits for about one iteration, and no class starves.
 */
public final class WorkScheduler {
    private static final long CONSENSUS_QUANTUM_NANOS = 1_000_000;

    /**
     * Added when consensus has more work than its quantum. Its senders batch more the longer they wait, so they would use any share
     * of a saturated loop. Commits that have waited longer therefore get this time instead.
     */
    private static final long EXTRA_QUANTUM_NANOS = 3_000_000;

    /** From this queue delay on, consensus always gets the extra quantum. It is far below the timeouts of probes and elections. */
    private static final long MAX_CONSENSUS_DELAY_NANOS = 100_000_000;

    private static final long APPLY_QUANTUM_NANOS = 1_000_000;
    private static final long COMMIT_QUANTUM_NANOS = 1_000_000;
    private static final long SHORT_READ_QUANTUM_NANOS = 1_000_000;
    private static final long BACKGROUND_QUANTUM_NANOS = 150_000;

    private record QueuedTask(Runnable task, long queuedNanos) {}

    private final List<ArrayDeque<QueuedTask>> queues =
            Stream.of(WorkClass.values()).map(_ -> new ArrayDeque<QueuedTask>()).toList();
    private final LongSupplier clock;
    private final Executor runner;

    /** Reads nanoseconds from {@code clock}. {@code runner} must run each task before it returns. */
    public WorkScheduler(LongSupplier clock, Executor runner) {
        this.clock = clock;
        this.runner = runner;
    }

    public void addTask(WorkClass workClass, Runnable task) {
        getQueue(workClass).add(new QueuedTask(task, clock.getAsLong()));
    }

    public boolean isEmpty() {
        for (ArrayDeque<QueuedTask> queue : queues) {
            if (!queue.isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Returns how long the oldest queued task of {@code workClass} has waited, or 0 if there is none. */
    public long getQueueDelayNanos(WorkClass workClass) {
        QueuedTask oldest = getQueue(workClass).peek();
        return oldest == null ? 0 : clock.getAsLong() - oldest.queuedNanos();
    }

    /** Runs one quantum of each class but the last. */
    public void runForegroundTasks() {
        runQuantum(WorkClass.CONSENSUS, CONSENSUS_QUANTUM_NANOS);
        long commitQuantumNanos = COMMIT_QUANTUM_NANOS;
        if (isConsensusDeferred()) {
            commitQuantumNanos += EXTRA_QUANTUM_NANOS;
        } else {
            runQuantum(WorkClass.CONSENSUS, EXTRA_QUANTUM_NANOS);
        }
        runQuantum(WorkClass.APPLY, APPLY_QUANTUM_NANOS);
        runQuantum(WorkClass.COMMIT, commitQuantumNanos);
        runQuantum(WorkClass.SHORT_READ, SHORT_READ_QUANTUM_NANOS);
    }

    /** Runs one quantum of the last class, which the loop does after it has sent the output of the others. */
    public void runBackgroundTasks() {
        runQuantum(WorkClass.BACKGROUND, BACKGROUND_QUANTUM_NANOS);
    }

    private boolean isConsensusDeferred() {
        return !getQueue(WorkClass.CONSENSUS).isEmpty()
                && getQueueDelayNanos(WorkClass.CONSENSUS)
                        < Math.min(getQueueDelayNanos(WorkClass.COMMIT), MAX_CONSENSUS_DELAY_NANOS);
    }

    private void runQuantum(WorkClass workClass, long quantumNanos) {
        ArrayDeque<QueuedTask> queue = getQueue(workClass);
        if (queue.isEmpty()) {
            return;
        }
        long startNanos = clock.getAsLong();
        do {
            runner.execute(queue.remove().task());
        } while (!queue.isEmpty() && clock.getAsLong() - startNanos < quantumNanos);
    }

    private ArrayDeque<QueuedTask> getQueue(WorkClass workClass) {
        return queues.get(workClass.ordinal());
    }
}
