package io.stratagraph.front.server.request;

import io.stratagraph.front.server.scheduling.AdmissionControl;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/**
 * The requests in progress on one lane. Confined to its loop.
 *
 * <p>While there are any, one timer checks those that are due, which costs less than a timer for each. It enforces deadlines, charges
 * growing transactions and reports its own lateness, which is the lane's queue delay.
 */
public final class RequestTable {
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** How long after its deadline a commit may still report a known outcome. */
    static final long COMMIT_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A request that has done little work, and is this much older than queues explain, waits for a partition or its client. */
    static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Replaces {@link #STALL_NANOS} while a partition has no leader, whose requests would otherwise fill the lane's limit. */
    private static final long OUTAGE_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** A request passes about this many queues: that of its lane and one in storage, for each hop. */
    private static final int QUEUES_PER_REQUEST = 8;

    /** The queue delay that explains an age falls by this fraction of itself per tick, since a backlog moves between queues. */
    private static final int DELAY_DECAY_DIVISOR = 16;

    /** Stalled requests fail while there is more than one long-running request per this much of the pool. */
    static final int POOL_BYTES_PER_STALLED_REQUEST = 32 << 10;

    /** A request is checked whenever its age has doubled, at least this often, and at its deadline. */
    private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private final EventLoop loop;
    private final LongUnaryOperator delayRecorder;
    private final BooleanSupplier hasLeaderlessPartition;
    private final int maxStalledCount;
    private final List<ActiveRequest> requests = new ArrayList<>();

    /** When each of {@link #requests} is due, so that a tick does not touch the others. */
    private final LongArrayList checkTimesNanos = new LongArrayList();

    private boolean isTimerScheduled;

    /** The requests that are stalled or in the background class; at most {@code requests.size()}. */
    private int longRunningCount;

    /** The decaying maximum of the queue delay. */
    private long queueDelayNanos;

    /** {@code delayRecorder} takes the lateness of each tick, and returns the longest queue delay on the lane or in storage. */
    public RequestTable(
            EventLoop loop, MemoryPool pool, LongUnaryOperator delayRecorder, BooleanSupplier hasLeaderlessPartition) {
        this.loop = loop;
        this.delayRecorder = delayRecorder;
        this.hasLeaderlessPartition = hasLeaderlessPartition;
        this.maxStalledCount =
                Math.clamp(pool.getLimitBytes() / POOL_BYTES_PER_STALLED_REQUEST, 1, AdmissionControl.MAX_LIMIT);
    }

    public void addRequest(ActiveRequest request) {
        request.tableIndex = requests.size();
        requests.add(request);
        checkTimesNanos.add(computeNextCheckNanos(request, request.getStartNanos()));
        scheduleTick();
    }

    /** Also releases the request's memory. */
    public void removeRequest(ActiveRequest request) {
        ActiveRequest last = requests.getLast();
        last.tableIndex = request.tableIndex;
        requests.set(request.tableIndex, last);
        requests.removeLast();
        checkTimesNanos.set(request.tableIndex, checkTimesNanos.topLong());
        checkTimesNanos.popLong();
        longRunningCount -= request.isLongRunning ? 1 : 0;
        request.getContext().close();
    }

    /** Returns the number of requests that compete with a new one. */
    public int getForegroundCount() {
        return requests.size() - longRunningCount;
    }

    public int getLongRunningCount() {
        return longRunningCount;
    }

    /** Returns a copy, because a cancellation changes the table. */
    public List<ActiveRequest> listRequests() {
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
            queueDelayNanos = Math.max(
                    delayRecorder.applyAsLong(nowNanos - dueNanos),
                    queueDelayNanos - queueDelayNanos / DELAY_DECAY_DIVISOR);
            checkRequests(nowNanos);
            isTimerScheduled = false;
            scheduleTick();
        });
    }

    private static long computeNextCheckNanos(ActiveRequest request, long nowNanos) {
        long intervalNanos =
                Math.clamp(nowNanos - request.getStartNanos(), MIN_CHECK_INTERVAL_NANOS, MAX_CHECK_INTERVAL_NANOS);
        long remainingNanos = request.getContext().getDeadlineNanos() - nowNanos;
        return nowNanos
                + Math.min(intervalNanos, remainingNanos > 0 ? remainingNanos : remainingNanos + COMMIT_GRACE_NANOS);
    }

    /** Also sets their next check. */
    private List<ActiveRequest> takeDueRequests(long nowNanos) {
        List<ActiveRequest> due = new ArrayList<>();
        for (int index = 0; index < requests.size(); index++) {
            if (nowNanos - checkTimesNanos.getLong(index) >= 0) {
                due.add(requests.get(index));
                checkTimesNanos.set(index, computeNextCheckNanos(due.getLast(), nowNanos));
            }
        }
        return due;
    }

    private void checkRequests(long nowNanos) {
        List<ActiveRequest> due = takeDueRequests(nowNanos);
        if (due.isEmpty()) {
            return;
        }
        long stallNanos = (hasLeaderlessPartition.getAsBoolean() ? OUTAGE_STALL_NANOS : STALL_NANOS)
                + QUEUES_PER_REQUEST * queueDelayNanos;
        for (ActiveRequest request : due) {
            if (request.getOutcome().isDone()) {
                continue;
            }
            RequestContext context = request.getContext();
            boolean isBackground = context.getWorkClass() == WorkClass.BACKGROUND;
            long ageNanos = nowNanos - request.getStartNanos();
            boolean isStalled = !isBackground && ageNanos > stallNanos;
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
            } else if (isStalled && ageNanos > STALL_NANOS && longRunningCount > maxStalledCount) {
                context.cancel(StratagraphException.retryable(
                        "the request has waited over a second for storage or its client, and over %d others are long-running"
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
