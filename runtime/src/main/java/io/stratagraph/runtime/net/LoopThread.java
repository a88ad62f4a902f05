package io.stratagraph.runtime.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A Netty thread that runs any number of {@link NettyLoop}s. After Netty has read the ready sockets and run the due timers, {@link
 * #endIteration} does the rest of the iteration for all of them, so their messages share frames.
 */
final class LoopThread {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    final SingleThreadEventLoop netty;

    private final EventLoopGroup group;
    private final long threadId;
    private final TickSchedule ticks;
    private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();
    private final Runnable endIterationTask = this::endIteration;
    private final Runnable wakeUpTask = this::requestEndOfIteration;

    /** A thread without sockets gets its work in batches from the others, so it needs no ticks. */
    private volatile boolean hasSockets;

    /** Between iterations, twice their total time. During one, that minus twice its start time, plus 1, so that one read suffices. */
    private volatile long busyState;

    private final AtomicLong backgroundNanos = new AtomicLong();

    // The following fields are confined to the thread.
    private final List<NettyLoop> loops = new ArrayList<>();
    private boolean isEndRequested;
    private long lastTickNanos = System.nanoTime();

    LoopThread(String name, TickSchedule ticks) {
        this.ticks = ticks;
        this.group = NettyTransport.createSingleThreadGroup(name);
        this.netty = (SingleThreadEventLoop) group.next();
        this.threadId = netty.threadProperties().id();
    }

    /** Returns the Netty loop for a channel. Thread-safe. */
    SingleThreadEventLoop getNettyLoopForChannel() {
        hasSockets = true;
        return netty;
    }

    long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
    }

    /** Returns the total time of the iterations, including the current one. Thread-safe. */
    long getIterationNanos() {
        long state = busyState;
        return ((state & 1) == 0 ? state : state + 2 * System.nanoTime()) >> 1;
    }

    /** Returns the part of {@link #getIterationNanos} that background tasks took. Thread-safe. */
    long getBackgroundNanos() {
        return backgroundNanos.get();
    }

    /** Starts running {@code loop}, which has been handed to this thread. Thread-safe. */
    void addLoop(NettyLoop loop) {
        executeIfOpen(() -> {
            // The loop may have moved on, and back, since this task was queued.
            if (loop.isOnLoop() && !loops.contains(loop)) {
                loops.add(loop);
                requestEndOfIteration();
            }
        });
    }

    /** Must be called on this thread, and not from a task of a loop. */
    void removeLoop(NettyLoop loop) {
        loops.remove(loop);
    }

    /** Has the thread run the queued tasks of its loops. Thread-safe. */
    void wakeUp() {
        if (netty.inEventLoop()) {
            requestEndOfIteration();
        } else if (!isWakeUpRequested.get() && isWakeUpRequested.compareAndSet(false, true)) {
            executeIfOpen(wakeUpTask);
        }
    }

    /** A closed thread drops {@code task}. Thread-safe. */
    void executeIfOpen(Runnable task) {
        try {
            netty.execute(task);
        } catch (RejectedExecutionException e) {
            // The loops of a closed thread drop their tasks.
        }
    }

    void requestEndOfIteration() {
        if (!isEndRequested && !netty.isShuttingDown()) {
            isEndRequested = true;
            busyState = 2 * (getIterationNanos() - System.nanoTime()) + 1;
            netty.executeAfterEventLoopIteration(endIterationTask);
        }
    }

    /** Closes the thread's channels and stops it. Blocks, so it must be called from another thread. */
    void close() {
        group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void endIteration() {
        isWakeUpRequested.set(false);
        loops.forEach(NettyLoop::runForegroundTasks);
        flushOutput();
        long startNanos = System.nanoTime();
        loops.forEach(NettyLoop::runBackgroundTasks);
        backgroundNanos.addAndGet(System.nanoTime() - startNanos);
        flushOutput();
        isEndRequested = false;
        busyState = 2 * getIterationNanos();
        if (hasTasks()) {
            // An ordinary Netty task runs only after the sockets have been polled again.
            executeIfOpen(wakeUpTask);
        } else if (hasSockets && ticks.isActive()) {
            sleepUntilTick();
        }
    }

    /** Neither sockets, timers nor other threads wake a parked thread. If the next poll finds no work, Netty blocks as usual. */
    private void sleepUntilTick() {
        long nowNanos = System.nanoTime();
        long nextTickNanos = ticks.computeNextTickNanos(nowNanos);
        if (nextTickNanos - lastTickNanos > TickSchedule.PERIOD_NANOS) {
            // A tick has passed while the thread worked.
            lastTickNanos = nextTickNanos - TickSchedule.PERIOD_NANOS;
        } else {
            lastTickNanos = nextTickNanos;
            LockSupport.parkNanos(nextTickNanos - nowNanos);
        }
        // With a queued task, Netty polls the sockets without arming its timer.
        executeIfOpen(() -> {});
    }

    private void flushOutput() {
        loops.forEach(NettyLoop::runBeforeFlushTasks);
        loops.forEach(NettyLoop::runFlushes);
    }

    private boolean hasTasks() {
        for (NettyLoop loop : loops) {
            if (loop.hasTasks()) {
                return true;
            }
        }
        return false;
    }
}
