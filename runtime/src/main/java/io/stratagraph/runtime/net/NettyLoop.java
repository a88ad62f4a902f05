package io.stratagraph.runtime.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.RepeatingTask;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.runtime.work.WorkScheduler;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An {@link EventLoop} that is a Netty event loop, so a message reaches its handler without a thread switch.
 *
 * <p>After Netty has read the ready sockets and run the due timers, {@link #endIteration} does the rest of the iteration.
 */
public final class NettyLoop implements EventLoop, AutoCloseable {
    /** Queued tasks yield to the sockets after this long. */
    private static final long TASK_BUDGET_NANOS = 1_000_000;

    /** About 0.3 ms of cached reads. */
    private static final int SLICE_WORK_UNITS = 1024;

    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup group;
    private final SingleThreadEventLoop nettyLoop;
    private final long threadId;
    private final Executor backgroundExecutor;
    private final Consumer<Throwable> uncaughtHandler;
    private final WorkScheduler scheduler = new WorkScheduler(System::nanoTime, this::runGuarded);
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Runnable> beforeFlushTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();
    private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();
    private final Runnable endIterationTask = this::endIteration;
    private final Runnable wakeUpTask = this::requestEndOfIteration;
    private boolean isEndRequested;

    /** {@code uncaughtHandler} receives whatever a task throws; the loop then continues. */
    public NettyLoop(String name, Executor backgroundExecutor, Consumer<Throwable> uncaughtHandler) {
        this.group = NettyTransport.createSingleThreadGroup(name);
        this.nettyLoop = (SingleThreadEventLoop) group.next();
        this.backgroundExecutor = backgroundExecutor;
        this.uncaughtHandler = uncaughtHandler;
        this.threadId = nettyLoop.threadProperties().id();
    }

    /** Returns the underlying loop, for channels whose handlers call into protocol code. */
    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        if (nettyLoop.isShuttingDown()) {
            return;
        }
        tasks.add(task);
        if (nettyLoop.inEventLoop()) {
            requestEndOfIteration();
        } else if (isWakeUpRequested.compareAndSet(false, true)) {
            try {
                nettyLoop.execute(wakeUpTask);
            } catch (RejectedExecutionException e) {
                tasks.clear(); // The loop closed meanwhile, and a closed loop drops its tasks.
            }
        }
    }

    @Override
    public void execute(WorkClass workClass, Runnable task) {
        checkOnLoop();
        scheduler.addTask(workClass, task);
        requestEndOfIteration();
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
        ScheduledFuture<?> timer = nettyLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public Cancellable scheduleRepeating(long periodNanos, Runnable task) {
        return RepeatingTask.start(this, periodNanos, task);
    }

    @Override
    public void runBeforeFlush(Runnable task) {
        checkOnLoop();
        beforeFlushTasks.add(task);
        requestEndOfIteration();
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
        group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Runs {@code flush} in this iteration, after the before-flush tasks. */
    void scheduleFlush(Runnable flush) {
        flushes.add(flush);
        requestEndOfIteration();
    }

    /** Runs {@code task} at once when called on the loop, and otherwise queues it. */
    void runNowOrExecute(Runnable task) {
        if (nettyLoop.inEventLoop()) {
            runGuarded(task);
        } else {
            execute(task);
        }
    }

    @Override
    public long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
    }

    void checkOnLoop() {
        if (!nettyLoop.inEventLoop()) {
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

    private void requestEndOfIteration() {
        if (!isEndRequested && !nettyLoop.isShuttingDown()) {
            isEndRequested = true;
            nettyLoop.executeAfterEventLoopIteration(endIterationTask);
        }
    }

    private void endIteration() {
        isWakeUpRequested.set(false);
        runPlainTasks();
        scheduler.runForegroundTasks();
        flushOutput();
        scheduler.runBackgroundTasks();
        flushOutput();
        isEndRequested = false;
        if (!tasks.isEmpty() || !beforeFlushTasks.isEmpty() || !scheduler.isEmpty()) {
            // An ordinary Netty task runs only after the sockets have been polled again.
            nettyLoop.execute(wakeUpTask);
        }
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

    private void flushOutput() {
        runPlainTasks();
        while (!beforeFlushTasks.isEmpty()) {
            runGuarded(beforeFlushTasks.remove());
        }
        while (!flushes.isEmpty()) {
            runGuarded(flushes.remove());
        }
    }
}
