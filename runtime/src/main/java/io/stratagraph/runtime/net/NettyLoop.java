package io.stratagraph.runtime.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.RepeatingTask;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An {@link EventLoop} that is a Netty event loop, so a message reaches its handler without a thread switch.
 *
 * <p>After Netty has read the ready sockets and run the due timers, {@link #endIteration} runs the queued tasks, the
 * before-flush tasks and the socket writes, and then sleeps for the time that {@link LoopPacer} chooses.
 */
public final class NettyLoop implements EventLoop, AutoCloseable {
    /** Queued tasks yield to the sockets after this long. */
    private static final long TASK_BUDGET_NANOS = 1_000_000;

    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup group;
    private final SingleThreadEventLoop nettyLoop;
    private final Executor backgroundExecutor;
    private final Consumer<Throwable> uncaughtHandler;
    private final LoopPacer pacer;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Runnable> beforeFlushTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();
    private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();
    private final Runnable endIterationTask = this::endIteration;
    private final Runnable wakeUpTask = this::requestEndOfIteration;
    private boolean isEndRequested;

    /**
     * @param maxTickNanos the longest that pacing may delay a message; 0 disables pacing
     * @param uncaughtHandler receives whatever a task throws; the loop then continues
     */
    public NettyLoop(String name, long maxTickNanos, Executor backgroundExecutor, Consumer<Throwable> uncaughtHandler) {
        this.group = NettyTransport.createSingleThreadGroup(name);
        this.nettyLoop = (SingleThreadEventLoop) group.next();
        this.backgroundExecutor = backgroundExecutor;
        this.uncaughtHandler = uncaughtHandler;
        this.pacer = new LoopPacer(maxTickNanos, System.nanoTime());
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
            task.run();
        } else {
            execute(task);
        }
    }

    void recordReceivedMessages(int count) {
        pacer.recordMessages(count);
        requestEndOfIteration();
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
        long deadlineNanos = System.nanoTime() + TASK_BUDGET_NANOS;
        boolean isWithinBudget = true;
        do {
            for (Runnable task; isWithinBudget && (task = tasks.poll()) != null; ) {
                runGuarded(task);
                isWithinBudget = System.nanoTime() - deadlineNanos < 0;
            }
            while (!beforeFlushTasks.isEmpty()) {
                runGuarded(beforeFlushTasks.remove());
            }
        } while (isWithinBudget && !tasks.isEmpty());
        while (!flushes.isEmpty()) {
            runGuarded(flushes.remove());
        }
        isEndRequested = false;
        long sleepNanos = pacer.endIteration(System.nanoTime());
        if (!tasks.isEmpty() || !beforeFlushTasks.isEmpty()) {
            // An ordinary Netty task runs only after the sockets have been polled again.
            nettyLoop.execute(wakeUpTask);
        }
        if (sleepNanos > 0) {
            LockSupport.parkNanos(sleepNanos);
        }
    }
}
