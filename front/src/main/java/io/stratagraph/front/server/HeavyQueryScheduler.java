package io.stratagraph.front.server;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces the executor's background queries while their lane also serves short requests. Confined to the lane's loop.
 *
 * <p>Priorities do not protect short requests from the garbage collector, which stops the process for as long as it copies
 * the objects that heavy queries have recently allocated and still hold. So one large query runs at a time, and its time
 * and the growth of its memory are rate-limited. Smaller queries are part of ordinary workloads, and are not delayed. See journal/isolation.md.
 */
final class HeavyQueryScheduler {
    /** A query is large after this much work, which takes about half a second. */
    static final long LARGE_WORK_UNITS = 100 * RequestContext.SHORT_READ_WORK_UNITS;

    /** About the time between two young collections, so that few queries run within it. */
    static final long LARGE_TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A query loses the rest of its time slice when it has waited this long for storage or for its client. */
    private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Queries run for one in this many nanoseconds. Their reads take about as much again outside their tasks. */
    static final int TIME_DIVISOR = 8;

    static final long MAX_GROWTH_BYTES_PER_SECOND = 8 << 20;

    /** A lane is busy after this many short requests within {@link #BUSY_WINDOW_NANOS}, and then for as long again. */
    static final int BUSY_REQUEST_COUNT = 50;

    private static final long BUSY_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Unused time is saved up to this much, so that a query that is barely large is not delayed. */
    static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MIN_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final LargeQueryQueue runnableTasks;

    private final Slot largeSlot = new Slot();

    private long windowStartNanos;
    private int shortRequestCount;
    private long busyUntilNanos;

    /** The time at which the tasks so far are within both rate limits. */
    private long nextTaskNanos;

    private boolean isTimerScheduled;

    HeavyQueryScheduler(EventLoop loop) {
        this.loop = loop;
        this.runnableTasks = new LargeQueryQueue(task -> loop.execute(WorkClass.BACKGROUND, task));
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
        if (nowNanos - busyUntilNanos >= 0) {
            nextTaskNanos = nowNanos - BURST_NANOS;

            largeSlot.startAllTasks();
        } else if (nowNanos - nextTaskNanos >= 0) {

            largeSlot.startNextTask(nowNanos);
        }
        if (!isTimerScheduled && !largeSlot.waiting.isEmpty()) {
            isTimerScheduled = true;
            loop.schedule(Math.clamp(nextTaskNanos - nowNanos, MIN_TIMER_NANOS, MAX_TIMER_NANOS), () -> {
                isTimerScheduled = false;
                dispatchTasks();
            });
        }
    }

    /** Gives time slices to its queries in turn. */
    private static final class Slot {
        /** The queries with a task that has not started, in the order in which they get the slot. */
        final SequencedSet<Query> waiting = new LinkedHashSet<>();

        @Nullable
        Query owner;

        long sliceStartNanos;
        long lastTaskNanos;

        void startAllTasks() {
            owner = null;
            while (!waiting.isEmpty()) {
                waiting.removeFirst().startTask();
            }
        }

        void startNextTask(long nowNanos) {
            boolean keepsOwner = owner != null
                    && nowNanos - sliceStartNanos < LARGE_TIME_SLICE_NANOS
                    && (waiting.contains(owner) || nowNanos - lastTaskNanos < MAX_IDLE_NANOS);
            if (!keepsOwner) {
                owner = waiting.isEmpty() ? null : waiting.getFirst();
                sliceStartNanos = nowNanos;
            }
            if (owner != null && waiting.remove(owner)) {
                lastTaskNanos = nowNanos;
                owner.startTask();
            }
        }

        void removeQuery(Query query) {
            waiting.remove(query);
            owner = query.equals(owner) ? null : owner;
        }
    }

    /** One query, which has at most one task at a time. */
    final class Query implements Executor, AutoCloseable {
        private final RequestContext request;
        private @Nullable Runnable cancelListener;

        /** Not null exactly while the query waits at the {@link Slot}. */
        private @Nullable Runnable task;

        private long peakBytes;

        private Query(RequestContext request) {
            this.request = request;
        }

        @Override
        public void execute(Runnable newTask) {
            if (request.getWorkUnits() < LARGE_WORK_UNITS && request.getCancellation() == null) {
                runnableTasks.submitTask(request, newTask);
                return;
            }
            task = newTask;
            if (request.getCancellation() != null) {
                leaveSlot();
                return;
            }
            if (cancelListener == null) {
                peakBytes = request.getMemory().getReservedBytes();
                cancelListener = this::leaveSlot;
                request.addCancelListener(cancelListener);
            }
            largeSlot.waiting.add(this);
            dispatchTasks();
        }

        @Override
        public void close() {
            if (cancelListener != null) {
                request.removeCancelListener(cancelListener);
                leaveSlot();
            }
        }

        /** A cancelled query needs its task to release its memory. */
        private void leaveSlot() {

            largeSlot.removeQuery(this);
            Runnable lastTask = task;
            task = null;
            if (lastTask != null) {
                loop.execute(WorkClass.SHORT_READ, lastTask);
            }
            dispatchTasks();
        }

        private void startTask() {
            Runnable started = Objects.requireNonNull(task);
            task = null;
            runnableTasks.submitTask(request, () -> runTask(started));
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
