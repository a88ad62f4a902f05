package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the state store reads of one loop on other threads. Each {@link WorkClass} has its own queue and its own number of
 * threads, so scans and warming never delay a short read, and no read delays a commit.
 *
 * <p>Handing work to a thread costs as much as a load from the page cache, while a slow disk needs many reads in flight. The
 * loads of one loop iteration are therefore split into tasks of about {@link #TASK_NANOS}, by the measured time of a load.
 */
final class DiskReadQueue {
    /** Reads are refused above this. At 1 ms per disk read, it is about a tenth of a second of a node's work. */
    static final int MAX_QUEUED_COUNT_PER_NODE = 12_288;

    private static final int SHORT_READ_THREADS_PER_NODE = 128;
    private static final int COMMIT_THREADS_PER_NODE = 48;
    private static final int BACKGROUND_THREADS_PER_NODE = 4;

    /** A loop's share stops shrinking here, because the load of loops is uneven. */
    private static final int MAX_SHARE_COUNT = 3;

    private static final long TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_TASK_LOAD_COUNT = 64;
    private static final int MAX_BUSY_TASK_MULTIPLE = 8;
    private static final long MIN_LOAD_NANOS = TASK_NANOS / MAX_TASK_LOAD_COUNT;

    /** More loads than this share the cost of a hand-over well enough. */
    private static final int MAX_INLINE_LOAD_COUNT = 8;

    private record Scan<T>(@Nullable RequestContext context, Callable<T> work, CompletableFuture<T> result) {}

    private static final class Lane {
        final Deque<UnitLoad> loads = new ArrayDeque<>();
        final Deque<Scan<?>> scans = new ArrayDeque<>();
        final int threadCount;
        int freeThreadCount;
        boolean startedScanLast;

        Lane(int threadCount) {
            this.threadCount = threadCount;
            this.freeThreadCount = threadCount;
        }

        int getQueuedCount() {
            return loads.size() + scans.size();
        }
    }

    private final EventLoop loop;
    private final KeyValueStore disk;
    private final InlineReads inlineReads;
    private final Lane commits;
    private final Lane shortReads;
    private final Lane background;
    private final int maxQueuedCount;
    private boolean isDispatchScheduled;

    /** The lower quartile of the time per load, which a few preempted threads or long lists don't raise. */
    private long loadNanos = MIN_LOAD_NANOS;

    DiskReadQueue(EventLoop loop, KeyValueStore disk, int loopCount) {
        this.loop = loop;
        this.disk = disk;
        this.inlineReads = new InlineReads(loop, disk);
        int shareCount = Math.min(loopCount, MAX_SHARE_COUNT);
        commits = new Lane(COMMIT_THREADS_PER_NODE / shareCount);
        shortReads = new Lane(SHORT_READ_THREADS_PER_NODE / shareCount);
        background = new Lane(Math.ceilDiv(BACKGROUND_THREADS_PER_NODE, shareCount));
        maxQueuedCount = MAX_QUEUED_COUNT_PER_NODE / shareCount;
    }

    /** Throws {@code RETRYABLE} if the queue of {@code workClass} is full. Commits and maintenance bound their own reads. */
    void checkCapacity(WorkClass workClass) {
        if (getLane(workClass).getQueuedCount() >= maxQueuedCount) {
            throw StratagraphException.retryable(
                    "A storage node is overloaded: maxQueuedCount=%d reads are waiting for its disk"
                            .formatted(maxQueuedCount));
        }
    }

    /** Queues {@code load}, also if it waits in a less urgent class. It ends with {@link UnitLoads#finish}. */
    void addLoad(UnitLoad load, WorkClass workClass) {
        if (!load.isStarted && (load.workClass == null || workClass.compareTo(load.workClass) < 0)) {
            load.workClass = workClass;
            getLane(workClass).loads.add(load);
            scheduleDispatch();
        }
    }

    /** Queues {@code work}. It fails without running if {@code context} is cancelled before it starts. */
    <T> CompletableFuture<T> addScan(WorkClass workClass, @Nullable RequestContext context, Callable<T> work) {
        Scan<T> scan = new Scan<>(context, work, new CompletableFuture<>());
        getLane(workClass).scans.add(scan);
        scheduleDispatch();
        return scan.result;
    }

    InlineReads getInlineReads() {
        return inlineReads;
    }

    int getQueuedCount() {
        return commits.getQueuedCount() + shortReads.getQueuedCount() + background.getQueuedCount();
    }

    private Lane getLane(WorkClass workClass) {
        return switch (workClass) {
            case CONSENSUS, APPLY, COMMIT -> commits;
            case SHORT_READ -> shortReads;
            case BACKGROUND -> background;
        };
    }

    private void scheduleDispatch() {
        if (!isDispatchScheduled && getQueuedCount() > 0) {
            isDispatchScheduled = true;
            loop.runBeforeFlush(() -> {
                isDispatchScheduled = false;
                finishLoadsInline(commits);
                finishLoadsInline(shortReads);
                dispatch(commits);
                dispatch(shortReads);
                dispatch(background);
            });
        }
    }

    /** Stops at the first load that needs a thread, which the others then share. */
    private void finishLoadsInline(Lane lane) {
        int count = lane.loads.size();
        if (count > MAX_INLINE_LOAD_COUNT || lane.freeThreadCount < lane.threadCount) {
            return;
        }
        for (; count > 0; count--) {
            UnitLoad load = lane.loads.element();
            if (!load.isStarted && !tryFinishInline(load)) {
                return;
            }
            lane.loads.remove();
        }
    }

    private boolean tryFinishInline(UnitLoad load) {
        byte[][] values = load.kind == UnitKind.WHOLE_ROW || load.unwritten != null
                ? null
                : inlineReads.tryRead(reader -> UnitLoad.readAll(reader, List.of(load)));
        if (values == null) {
            load.sortedLists.clear();
            return false;
        }
        load.isStarted = true;
        load.owner.finish(load, values[0], null);
        return true;
    }

    private void dispatch(Lane lane) {
        while (lane.freeThreadCount > 0 && lane.getQueuedCount() > 0) {
            lane.startedScanLast = lane.loads.isEmpty() || (!lane.startedScanLast && !lane.scans.isEmpty());
            if (lane.startedScanLast) {
                startScan(lane, lane.scans.remove());
            } else {
                startLoads(lane);
            }
        }
    }

    private <T> void startScan(Lane lane, Scan<T> scan) {
        StratagraphException cancellation = scan.context == null ? null : scan.context.getCancellation();
        if (cancellation != null) {
            scan.result.completeExceptionally(cancellation);
        } else {
            Futures.forward(startTask(lane, scan.work), scan.result);
        }
    }

    private void startLoads(Lane lane) {
        record Result(byte[][] values, long elapsedNanos) {}
        List<UnitLoad> loads = new ArrayList<>();
        long maxCount = computeTaskSize(lane);
        while (loads.size() < maxCount && !lane.loads.isEmpty()) {
            UnitLoad load = lane.loads.remove();
            if (!load.isStarted) {
                load.isStarted = true;
                loads.add(load);
            }
        }
        if (loads.isEmpty()) {
            return;
        }
        startTask(lane, () -> {
                    long startNanos = loop.getNanos();
                    return new Result(UnitLoad.readAll(disk, loads), loop.getNanos() - startNanos);
                })
                .whenComplete((result, failure) -> {
                    if (result != null) {
                        recordLoadTime(result.elapsedNanos / loads.size());
                    }
                    for (int index = 0; index < loads.size(); index++) {
                        UnitLoad load = loads.get(index);
                        load.owner.finish(load, result == null ? null : result.values[index], failure);
                    }
                });
    }

    /** Tasks grow with the busy threads and the queue, so that a load costs less CPU as the node nears overload. */
    private long computeTaskSize(Lane lane) {
        int multiple = 1 + MAX_BUSY_TASK_MULTIPLE * (lane.threadCount - lane.freeThreadCount) / lane.threadCount;
        return Math.min(
                MAX_TASK_LOAD_COUNT,
                Math.max(multiple * TASK_NANOS / loadNanos, lane.loads.size() / (4L * lane.threadCount)));
    }

    private <T> CompletableFuture<T> startTask(Lane lane, Callable<T> work) {
        lane.freeThreadCount--;
        return disk.readAsync(work).whenComplete((_, _) -> {
            lane.freeThreadCount++;
            scheduleDispatch();
        });
    }

    /** Steps down three times as far as up, which is in balance when a quarter of the samples are lower. */
    private void recordLoadTime(long sampleNanos) {
        long stepNanos = loadNanos / 16;
        loadNanos = Math.clamp(
                loadNanos + (sampleNanos > loadNanos ? stepNanos : -3 * stepNanos), MIN_LOAD_NANOS, TASK_NANOS);
    }
}
