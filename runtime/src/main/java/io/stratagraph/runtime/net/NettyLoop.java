package io.stratagraph.runtime.net;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.RepeatingTask;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.runtime.work.WorkScheduler;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An {@link EventLoop} that runs on a Netty thread, so a message reaches its handler without a thread switch. It has a thread of its
 * own, but a loop without channels can move to the thread of another between two iterations.
 */
public final class NettyLoop implements EventLoop, AutoCloseable {
    /** Queued tasks yield to the sockets after this long. */
    private static final long TASK_BUDGET_NANOS = 1_000_000;

    /** About 0.3 ms of cached reads. */
    private static final int SLICE_WORK_UNITS = 1024;

    final LoopThread ownThread;

    /** The only thread that may run the loop's tasks. That thread changes it, which hands the loop's state to the next one. */
    private volatile LoopThread thread;

    private final Executor backgroundExecutor;
    private final Consumer<Throwable> uncaughtHandler;
    private final WorkScheduler scheduler = new WorkScheduler(System::nanoTime, this::runGuarded);
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Runnable> beforeFlushTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();

    /** {@code uncaughtHandler} receives whatever a task throws; the loop then continues. */
    NettyLoop(LoopThread ownThread, Executor backgroundExecutor, Consumer<Throwable> uncaughtHandler) {
        this.ownThread = ownThread;
        this.thread = ownThread;
        this.backgroundExecutor = backgroundExecutor;
        this.uncaughtHandler = uncaughtHandler;
        ownThread.addLoop(this);
    }

    /** Returns the underlying loop, for channels whose handlers call into protocol code. Only for a loop that never moves. */
    public io.netty.channel.EventLoop getNettyLoop() {
        return ownThread.getNettyLoopForChannel();
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        if (!ownThread.netty.isShuttingDown()) {
            tasks.add(task);
            thread.wakeUp();
        }
    }

    @Override
    public void execute(WorkClass workClass, Runnable task) {
        checkOnLoop();
        scheduler.addTask(workClass, task);
        thread.requestEndOfIteration();
    }

    @Override
    public int getSliceWorkUnits() {
        return SLICE_WORK_UNITS;
    }

    @Override
    public long getQueueDelayNanos(WorkClass workClass) {
        return scheduler.getQueueDelayNanos(workClass);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        Timer timer = new Timer(task);
        ScheduledFuture<?> future = thread.netty.schedule(timer, delayNanos, TimeUnit.NANOSECONDS);
        return () -> {
            timer.isCancelled = true;
            future.cancel(false);
        };
    }

    @Override
    public Cancellable scheduleRepeating(long periodNanos, Runnable task) {
        return RepeatingTask.start(this, periodNanos, task);
    }

    @Override
    public void runBeforeFlush(Runnable task) {
        checkOnLoop();
        beforeFlushTasks.add(task);
        thread.requestEndOfIteration();
    }

    @Override
    public <T> CompletableFuture<T> runInBackground(Callable<T> work) {
        return runOn(backgroundExecutor, work);
    }

    /** Runs {@code work} on {@code executor}. The returned future completes on this loop. */
    public <T> CompletableFuture<T> runOn(Executor executor, Callable<T> work) {
        CompletableFuture<T> future = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                T result = work.call();
                execute(() -> future.complete(result));
            } catch (Exception | Error e) {
                execute(() -> future.completeExceptionally(e));
            }
        });
        return future;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    /** Closes the loop's channels and stops its thread. Blocks, so it must be called from another thread. */
    @Override
    public void close() {
        ownThread.close();
    }

    /** Moves the loop to {@code target} after the current iteration. Thread-safe. */
    void moveTo(LoopThread target) {
        LoopThread source = thread;
        if (!source.equals(target)) {
            source.executeIfOpen(() -> {
                if (source.equals(thread)) {
                    source.removeLoop(this);
                    thread = target;
                    target.addLoop(this);
                }
            });
        }
    }

    /** Runs {@code flush} in this iteration, after the before-flush tasks. */
    void scheduleFlush(Runnable flush) {
        flushes.add(flush);
        thread.requestEndOfIteration();
    }

    /** Runs {@code task} at once when called on the loop, and otherwise queues it. */
    void runNowOrExecute(Runnable task) {
        if (isOnLoop()) {
            runGuarded(task);
        } else {
            execute(task);
        }
    }

    @Override
    public long getCpuNanos() {
        return ownThread.getCpuNanos();
    }

    @Override
    public long getIterationNanos() {
        return ownThread.getIterationNanos();
    }

    void checkOnLoop() {
        if (!isOnLoop()) {
            throw new IllegalStateException("Called from thread '%s' instead of the event loop"
                    .formatted(Thread.currentThread().getName()));
        }
    }

    void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            uncaughtHandler.accept(e);
        }
    }

    void runForegroundTasks() {
        runPlainTasks();
        scheduler.runForegroundTasks();
    }

    void runBackgroundTasks() {
        scheduler.runBackgroundTasks();
    }

    void runBeforeFlushTasks() {
        runPlainTasks();
        runAll(beforeFlushTasks);
    }

    void runFlushes() {
        runAll(flushes);
    }

    boolean hasTasks() {
        return !tasks.isEmpty() || !beforeFlushTasks.isEmpty() || !flushes.isEmpty() || !scheduler.isEmpty();
    }

    boolean isOnLoop() {
        return thread.netty.inEventLoop();
    }

    private void runPlainTasks() {
        if (tasks.isEmpty()) {
            return;
        }
        long startNanos = System.nanoTime();
        for (Runnable task; (task = tasks.poll()) != null; ) {
            runGuarded(task);
            if (System.nanoTime() - startNanos > TASK_BUDGET_NANOS) {
                return;
            }
        }
    }

    private void runAll(Queue<Runnable> queue) {
        while (!queue.isEmpty()) {
            runGuarded(queue.remove());
        }
    }

    /** Fires on the thread that it was scheduled on, and follows the loop if that has moved. */
    private final class Timer implements Runnable {
        private final Runnable task;
        volatile boolean isCancelled;

        Timer(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (!isOnLoop()) {
                execute(this);
            } else if (!isCancelled) {
                runGuarded(task);
            }
        }
    }
}
