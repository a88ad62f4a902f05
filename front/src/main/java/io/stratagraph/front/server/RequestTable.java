package io.stratagraph.front.server;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The requests in progress on one lane. Confined to its loop.
 *
 * <p>While there are any, one timer visits them all, which costs less than a timer for each. It enforces deadlines, charges
 * growing transactions and reports its own lateness, which is the lane's queue delay.
 */
final class RequestTable {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** How long after its deadline a commit may still report a known outcome. */
    static final long COMMIT_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A request that is this old, and has done little work, waits for a partition or its client. */
    static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Stalled requests are limited to one per this much of the pool, so that they never keep the others out. */
    static final int POOL_BYTES_PER_STALLED_REQUEST = 32 << 10;

    private final EventLoop loop;
    private final LongConsumer delayListener;
    private final int maxStalledCount;
    private final List<ActiveRequest> requests = new ArrayList<>();
    private boolean isTimerScheduled;

    /** The requests that are stalled or in the background class; at most {@code requests.size()}. */
    private int longRunningCount;

    RequestTable(EventLoop loop, MemoryPool pool, LongConsumer delayListener) {
        this.loop = loop;
        this.delayListener = delayListener;
        this.maxStalledCount =
                Math.clamp(pool.getLimitBytes() / POOL_BYTES_PER_STALLED_REQUEST, 1, AdmissionControl.MAX_LIMIT);
    }

    void addRequest(ActiveRequest request) {
        request.tableIndex = requests.size();
        requests.add(request);
        scheduleTick();
    }

    /** Also releases the request's memory. */
    void removeRequest(ActiveRequest request) {
        ActiveRequest last = requests.getLast();
        last.tableIndex = request.tableIndex;
        requests.set(request.tableIndex, last);
        requests.removeLast();
        longRunningCount -= request.isLongRunning ? 1 : 0;
        request.getContext().close();
    }

    /** Returns the number of requests that compete with a new one. */
    int getForegroundCount() {
        return requests.size() - longRunningCount;
    }

    /** Returns a copy, because a cancellation changes the table. */
    List<ActiveRequest> listRequests() {
        return new ArrayList<>(requests);
    }

    private void scheduleTick() {
        if (isTimerScheduled || requests.isEmpty()) {
            return;
        }
        isTimerScheduled = true;
        long dueNanos = loop.getNanos() + TICK_NANOS;
        loop.schedule(TICK_NANOS, () -> {
            long nowNanos = loop.getNanos();
            checkRequests(nowNanos);
            delayListener.accept(nowNanos - dueNanos);
            isTimerScheduled = false;
            scheduleTick();
        });
    }

    private void checkRequests(long nowNanos) {
        int stalledCount = 0;
        for (ActiveRequest request : listRequests()) {
            if (request.getOutcome().isDone()) {
                continue;
            }
            RequestContext context = request.getContext();
            boolean isBackground = context.getWorkClass() == WorkClass.BACKGROUND;
            boolean isStalled = !isBackground && nowNanos - request.getStartNanos() > STALL_NANOS;
            if (!request.isLongRunning && (isBackground || isStalled)) {
                request.isLongRunning = true;
                longRunningCount++;
            }
            long overdueNanos = nowNanos - context.getDeadlineNanos();
            if (context.getCancellation() != null) {
                if (overdueNanos >= COMMIT_GRACE_NANOS) {
                    request.finish(
                            StratagraphException.unknownOutcome(
                                    request.createTimeoutError().getDetail() + ", and its commit may have begun"),
                            nowNanos);
                }
            } else if (overdueNanos >= 0) {
                context.cancel(request.createTimeoutError());
            } else if (isStalled && ++stalledCount > maxStalledCount) {
                context.cancel(StratagraphException.retryable(
                        "over %d requests have waited for storage or for their clients for more than a second"
                                .formatted(maxStalledCount)));
            } else {
                chargeTransaction(request);
            }
        }
    }

    private static void chargeTransaction(ActiveRequest request) {
        try {
            request.chargeTransaction();
        } catch (StratagraphException e) {
            request.getContext().cancel(e);
        }
    }
}
