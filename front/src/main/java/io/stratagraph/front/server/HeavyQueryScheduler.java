package io.stratagraph.front.server;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces the executor's background queries while their lane also serves short requests. Confined to the lane's loop.
 *
 * <p>Priorities do not protect short requests from the garbage collector, which stops the process for as long as it copies
 * the objects that heavy queries have recently allocated and still hold. So only {@link #MAX_RUNNING_COUNT} queries run in
 * each time slice, those that have done the least work, and their time and the growth of their memory are rate-limited. See
 * journal/isolation.md.
 */
final class HeavyQueryScheduler {
    static final int MAX_RUNNING_COUNT = 2;
    static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Queries run for one in this many nanoseconds. Their reads take about as much again outside their tasks. */
    static final int TIME_DIVISOR = 8;

    static final long MAX_GROWTH_BYTES_PER_SECOND = 8 << 20;

    /** A lane is busy after this many short requests within {@link #BUSY_WINDOW_NANOS}, and then for as long again. */
    static final int BUSY_REQUEST_COUNT = 50;

    private static final long BUSY_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Unused time is saved up to this much, so that a single query of moderate size is not delayed. */
    static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MIN_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final List<Query> running = new ArrayList<>();
    private final Queue<Query> waiting = new PriorityQueue<>(Comparator.comparingLong(query -> query.queuedWorkUnits));

    private long windowStartNanos;
    private int shortRequestCount;
    private long busyUntilNanos;

    /** The time at which the tasks so far are within both rate limits. */
    private long nextTaskNanos;

    private boolean isTimerScheduled;

    HeavyQueryScheduler(EventLoop loop) {
        this.loop = loop;
        this.windowStartNanos = loop.getNanos();
        this.busyUntilNanos = windowStartNanos;
        this.nextTaskNanos = windowStartNanos - BURST_NANOS;
    }

    /** Records that a request has ended at {@code nowNanos} without becoming background work. */
    void recordShortRequest(long nowNanos) {
        if (++shortRequestCount == BUSY_REQUEST_COUNT) {
            if (nowNanos - windowStartNanos <= BUSY_WINDOW_NANOS) {
                busyUntilNanos = nowNanos + BUSY_WINDOW_NANOS;
            }
            shortRequestCount = 0;
            windowStartNanos = nowNanos;
        }
    }

    /** Returns the executor of the background tasks of {@code request}, which must be closed when the query ends. */
    Query openQuery(RequestContext request) {
        return new Query(request);
    }

    /** Starts the tasks that may run now, and sets a timer if others remain. */
    private void dispatchTasks() {
        long nowNanos = loop.getNanos();
        boolean isBusy = nowNanos - busyUntilNanos < 0;
        if (!isBusy) {
            nextTaskNanos = nowNanos - BURST_NANOS;
        }
        for (Query query : List.copyOf(running)) {
            if (!isBusy || nowNanos - query.sliceEndNanos >= 0) {
                running.remove(query);
                query.enqueueIfRunnable();
            }
        }
        if (nowNanos - nextTaskNanos >= 0) {
            while (!waiting.isEmpty() && (!isBusy || running.size() < MAX_RUNNING_COUNT)) {
                running.add(waiting.remove());
                running.getLast().sliceEndNanos = nowNanos + TIME_SLICE_NANOS;
            }
            running.forEach(Query::startTask);
        }
        if (!isTimerScheduled && (!waiting.isEmpty() || running.stream().anyMatch(query -> query.task != null))) {
            isTimerScheduled = true;
            loop.schedule(Math.clamp(nextTaskNanos - nowNanos, MIN_TIMER_NANOS, MAX_TIMER_NANOS), () -> {
                isTimerScheduled = false;
                dispatchTasks();
            });
        }
    }

    /** One query, which has at most one task at a time. */
    final class Query implements Executor, AutoCloseable {
        private final RequestContext request;
        private @Nullable Runnable cancelListener;

        /** Not null exactly while the query is in {@link #waiting}, or is in {@link #running} and delayed. */
        private @Nullable Runnable task;

        private long queuedWorkUnits;
        private long sliceEndNanos;
        private long peakBytes;

        private Query(RequestContext request) {
            this.request = request;
        }

        @Override
        public void execute(Runnable newTask) {
            task = newTask;
            if (cancelListener == null) {
                peakBytes = request.getMemory().getReservedBytes();
                cancelListener = this::leaveQueues;
                request.addCancelListener(cancelListener);
            }
            if (request.getCancellation() != null) {
                leaveQueues();
                return;
            }
            if (!running.contains(this)) {
                enqueueIfRunnable();
            }
            dispatchTasks();
        }

        @Override
        public void close() {
            if (cancelListener != null) {
                request.removeCancelListener(cancelListener);
                leaveQueues();
            }
        }

        /** A cancelled query needs its task to release its memory and to respond. */
        private void leaveQueues() {
            waiting.remove(this);
            running.remove(this);
            Runnable lastTask = task;
            task = null;
            if (lastTask != null) {
                loop.execute(WorkClass.SHORT_READ, lastTask);
            }
            dispatchTasks();
        }

        private void enqueueIfRunnable() {
            if (task != null) {
                queuedWorkUnits = request.getWorkUnits();
                waiting.add(this);
            }
        }

        private void startTask() {
            Runnable started = task;
            task = null;
            if (started != null) {
                loop.execute(WorkClass.BACKGROUND, () -> runTask(started));
            }
        }

        private void runTask(Runnable started) {
            long startNanos = loop.getNanos();
            started.run();
            long nowNanos = loop.getNanos();
            long growthBytes = Math.max(0, request.getMemory().getReservedBytes() - peakBytes);
            peakBytes += growthBytes;
            long costNanos = Math.max(
                    (nowNanos - startNanos) * TIME_DIVISOR,
                    growthBytes * (TimeUnit.SECONDS.toNanos(1) / MAX_GROWTH_BYTES_PER_SECOND));
            nextTaskNanos = nowNanos + Math.max(nextTaskNanos - nowNanos, -BURST_NANOS) + costNanos;
        }
    }
}
