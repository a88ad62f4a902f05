package io.stratagraph.simulation;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.RepeatingTask;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.runtime.work.WorkScheduler;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** One event loop of a process: a drifting clock over the shared scheduler, which can be paused and stopped. */
final class SimulatedLoop implements EventLoop {
    /** An iteration lasts up to this long, so that the batches of {@link #runBeforeFlush} vary in size. */
    private static final long MAX_ITERATION_NANOS = 200_000;

    private static final long MAX_BACKGROUND_NANOS = 2_000_000;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final ArrayDeque<Runnable> beforeFlushTasks = new ArrayDeque<>();
    private final ArrayDeque<Scheduler.Event> deferredEvents = new ArrayDeque<>();
    private final SimulatedNode node;
    private final WorkScheduler work = new WorkScheduler(() -> getNanos() + getBusyNanos(), this::runQueuedTask);

    /** The true time until which the tasks that have run keep the loop busy. Only the next iteration waits for it. */
    private long busyUntilNanos;

    private Runnable flushAction = () -> {};
    private boolean isFlushScheduled;
    private boolean isPaused;
    private boolean isStopped;

    /** The local time is {@code localBaseNanos + (trueNanos - trueBaseNanos) * clockRate}. */
    private long localBaseNanos;

    private long trueBaseNanos;
    private double clockRate = 1;
    private boolean isInBackground;
    private long blockingReadCount;

    SimulatedLoop(Scheduler scheduler, SimulatedNode node, long clockOriginNanos, RandomGenerator random) {
        this.node = node;
        this.scheduler = scheduler;
        this.random = random;
        this.localBaseNanos = clockOriginNanos;
        this.trueBaseNanos = scheduler.getNanos();
    }

    @Override
    public long getNanos() {
        return localBaseNanos + (long) ((scheduler.getNanos() - trueBaseNanos) * clockRate);
    }

    /** A simulated loop never waits for a processor. */
    @Override
    public long getCpuNanos() {
        return getNanos();
    }

    @Override
    public void execute(Runnable task) {
        post(0, task);
    }

    @Override
    public void execute(WorkClass workClass, Runnable task) {
        scheduler.checkOnLoop(this);
        work.addTask(workClass, task);
        requestFlush();
    }

    @Override
    public int getSliceWorkUnits() {
        return node.getLoopConditions().sliceWorkUnits();
    }

    @Override
    public long getQueueDelayNanos(WorkClass workClass) {
        return work.getQueueDelayNanos(workClass);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        // Rounds up, so that the local clock has reached the deadline when the task runs.
        long trueDelayNanos = clockRate == 1 ? delayNanos : (long) ((delayNanos + 2.0) / clockRate + 1);
        return scheduler.schedule(trueDelayNanos, this, true, task);
    }

    @Override
    public Cancellable scheduleRepeating(long periodNanos, Runnable task) {
        return RepeatingTask.start(this, periodNanos, task);
    }

    @Override
    public void runBeforeFlush(Runnable task) {
        scheduler.checkOnLoop(this);
        beforeFlushTasks.add(task);
        requestFlush();
    }

    @Override
    public <T> CompletableFuture<T> runInBackground(Callable<T> work) {
        CompletableFuture<T> future = new CompletableFuture<>();
        post(random.nextLong(MAX_BACKGROUND_NANOS), () -> {
            Runnable completion;
            isInBackground = true;
            try {
                T result = work.call();
                completion = () -> future.complete(result);
            } catch (Exception e) {
                completion = () -> future.completeExceptionally(e);
            }
            isInBackground = false;
            post(random.nextLong(MAX_ITERATION_NANOS), completion);
        });
        return future;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    /** Counts a read of a store, unless background work makes it. */
    void recordStoreRead() {
        blockingReadCount += isInBackground ? 0 : 1;
    }

    long getBlockingReadCount() {
        return blockingReadCount;
    }

    /** Runs {@code task} on this loop after a delay in true time. */
    void post(long delayNanos, Runnable task) {
        scheduler.schedule(delayNanos, this, false, task);
    }

    void setFlushAction(Runnable action) {
        flushAction = action;
    }

    void requestFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            post(
                    getBusyNanos() + (random.nextBoolean() ? 0 : random.nextLong(MAX_ITERATION_NANOS)),
                    this::endIteration);
        }
    }

    void dispatch(Scheduler.Event event) {
        if (isStopped) {
            return;
        }
        if (isPaused) {
            deferredEvents.add(event);
            return;
        }
        node.getCostMeter().startTask();
        try {
            event.run();
        } catch (RuntimeException e) {
            // A task that took its node out of service may go on to throw.
            if (!isStopped) {
                throw e;
            }
        } finally {
            node.getCostMeter().finishTask();
        }
    }

    void pause() {
        isPaused = true;
    }

    void resume() {
        scheduler.schedule(0, null, false, () -> {
            isPaused = false;
            while (!isPaused && !deferredEvents.isEmpty()) {
                dispatch(deferredEvents.remove());
            }
        });
    }

    void stop() {
        isStopped = true;
        deferredEvents.clear();
    }

    boolean isSiblingOf(SimulatedLoop other) {
        return node.equals(other.node) && !isStopped && !other.isStopped;
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean isPaused() {
        return isPaused;
    }

    void adjustClock(long jumpNanos, double newRate) {
        double oldRate = clockRate;
        localBaseNanos = getNanos() + jumpNanos;
        trueBaseNanos = scheduler.getNanos();
        clockRate = newRate;
        scheduler.adjustTimers(this, delayNanos -> (long) ((delayNanos * oldRate - jumpNanos + 2) / newRate + 1));
    }

    private long getBusyNanos() {
        return Math.max(0, busyUntilNanos - scheduler.getNanos());
    }

    private void runQueuedTask(Runnable task) {
        busyUntilNanos = scheduler.getNanos()
                + getBusyNanos()
                + 1
                + random.nextLong(node.getLoopConditions().maxTaskTime().toNanos());
        if (!isStopped) {
            scheduler.recordTask();
            task.run();
        }
    }

    private void endIteration() {
        work.runForegroundTasks();
        work.runBackgroundTasks();
        while (!isStopped && !beforeFlushTasks.isEmpty()) {
            beforeFlushTasks.remove().run();
        }
        isFlushScheduled = false;
        if (!isStopped) {
            flushAction.run();
        }
        if (!work.isEmpty()) {
            requestFlush();
        }
    }
}
