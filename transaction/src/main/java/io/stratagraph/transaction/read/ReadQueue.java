package io.stratagraph.transaction.read;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.PartitionRoute;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.cluster.ReplicaMonitor;
import io.stratagraph.protocol.storage.ReadBatchEncoder;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.work.RequestContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One lane's reads of one partition in one {@link WorkClass}. The parts that are added between two frames share a {@link
 * ReadCall}, and calls are sent in order while the window has room.
 *
 * <p>A part is sent again only if its replica redirected it or became unreachable, never because it is slow. During a {@link
 * ReadOutage}, one call at a time is sent, and another when that is overdue, since a replica that restarts loses its calls.
 */
final class ReadQueue {
    /** How long a short read may wait for room in the window of an overloaded replica. */
    static final long MAX_CONGESTED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * The same for a sheddable read in a {@linkplain OverloadEpisode sustained overload}, when the limit above holds for all others. Without
     * these limits the reads that are served grow old, and old reads of hot keys cost more; see journal/bugs/storage/hot-vertex-scans.md.
     */
    private static final long MAX_SUSTAINED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int BACKGROUND_WINDOW_LIMIT = 4 * ReadCall.FULL_COST;

    final int partition;
    final PartitionRoute route;
    final ReadWindow window;
    final ReadOutage outage;

    /** The open parts of all calls, and the deferred parts. */
    int partCount;

    private final ReadBatcher batcher;
    private final EventLoop loop;
    private final Rpc rpc;
    private final boolean isBackground;
    private final ResendBudget resendBudget;
    private final OverloadEpisode overload = new OverloadEpisode();
    private final ReadBatchEncoder encoder = new ReadBatchEncoder();
    private final Deque<ReadCall> unsentCalls = new ArrayDeque<>();
    private final Deque<ReadCall> sentCalls = new ArrayDeque<>();
    private final Runnable sendTask = this::sendCalls;

    /**
     * The resent parts beyond the budget, which wait for the next tick. During an election, each read at an old timestamp that a
     * follower serves ends the outage, so the redirected parts would otherwise be sent once per round trip.
     */
    private final List<ReadPart> deferredParts = new ArrayList<>();

    /** The last of the unsent calls, while {@code encoder} holds its parts. */
    private @Nullable ReadCall unsealedCall;

    /** The cost of the sent calls that count toward the window; at least 0. */
    private int windowUsage;

    private long lastSendNanos;
    private boolean isSendScheduled;

    ReadQueue(ReadBatcher batcher, NodeRuntime runtime, int partition, PartitionRoute route, boolean isBackground) {
        this.batcher = batcher;
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.partition = partition;
        this.route = route;
        this.isBackground = isBackground;
        this.window = new ReadWindow(loop.getNanos());
        this.outage = new ReadOutage(partition, route);
        this.resendBudget = new ResendBudget(loop.getNanos());
    }

    boolean isBackground() {
        return isBackground;
    }

    long getNanos() {
        return loop.getNanos();
    }

    void add(ReadPart part) {
        if (outage.isActive() && !admitDuringOutage(getNanos())) {
            part.fail(outage.refuseRead());
            return;
        }
        resendBudget.recordRead();
        enqueue(part);
    }

    /** Queues a part that the attempt with {@code attemptNumber} did not serve, or fails it. */
    void resend(ReadPart part, int attemptNumber, long nowNanos) {
        outage.recordFailure(attemptNumber, nowNanos);
        if (route.exceedsElectionTime(part.measureWaitNanos(nowNanos))) {
            part.fail(outage.refuseRead());
            return;
        }
        batcher.countResend();
        if (resendBudget.tryResend(nowNanos)) {
            enqueue(part);
        } else {
            deferredParts.add(part);
            partCount++;
            batcher.scheduleTick();
        }
    }

    void recordSuccess() {
        outage.recordSuccess();
        scheduleSend();
    }

    void addWindowUsage(int cost) {
        windowUsage += cost;
        if (windowUsage < 0) {
            throw new IllegalStateException("Partition=%d has windowUsage=%d".formatted(partition, windowUsage));
        }
        scheduleSend();
    }

    void removeSentCall(ReadCall call) {
        sentCalls.remove(call);
    }

    /** Returns the replica's standing queue delay, plus the wait for room in a full window. */
    long getQueueDelayNanos(long nowNanos) {
        boolean isWindowFull = !outage.isActive() && !unsentCalls.isEmpty() && !canSend();
        return window.getStandingDelayNanos(nowNanos)
                + (isWindowFull ? nowNanos - unsentCalls.getFirst().createdNanos : 0);
    }

    /** Ends the parts and calls that must not wait any longer, and returns whether the queue needs another tick. */
    boolean tick(long nowNanos) {
        partCount -= deferredParts.size();
        deferredParts.forEach(this::enqueue);
        deferredParts.clear();
        if (windowUsage < window.getLimit() && !window.isCongested(nowNanos)) {
            overload.reset();
        }
        if (unsentCalls.isEmpty() && sentCalls.isEmpty()) {
            return window.getStandingDelayNanos(nowNanos) > 0;
        }
        if (unsealedCall != null && nowNanos - unsealedCall.createdNanos >= ReadBatcher.TICK_NANOS) {
            // The age of a call stands for that of its parts.
            sealCall();
        }
        // Both kinds of action can add calls to the queues, so they run after the iteration.
        List<Runnable> actions = new ArrayList<>();
        for (ReadCall call : unsentCalls) {
            if (!call.equals(unsealedCall)
                    && (call.isCheckDue(nowNanos) || outage.isProlonged(nowNanos) || isShed(call, nowNanos))) {
                call.removeEndedParts(part -> findUnsentError(call, part, nowNanos), actions, nowNanos);
            }
        }
        unsentCalls.removeIf(call -> call.getOpenPartCount() == 0);
        for (ReadCall call : sentCalls) {
            if (call.isCheckDue(nowNanos)) {
                call.removeEndedParts(part -> findRequestError(part, nowNanos), actions, nowNanos);
            }
            actions.add(call::cancelIfObsolete);
        }
        actions.forEach(Runnable::run);
        if (outage.isActive()) {
            scheduleSend();
        }
        return true;
    }

    StratagraphException createTimeoutError(ReadPart part) {
        return Objects.requireNonNullElseGet(
                part.getContext().getCancellation(),
                () -> StratagraphException.retryable((outage.isActive()
                                ? "The request reached its timeout while no replica of partition=%d served reads"
                                : "The request reached its timeout during a read of partition=%d")
                        .formatted(partition)));
    }

    private @Nullable StratagraphException findRequestError(ReadPart part, long nowNanos) {
        RequestContext context = part.getContext();
        return nowNanos - context.getDeadlineNanos() >= 0 ? createTimeoutError(part) : context.getCancellation();
    }

    private @Nullable StratagraphException findUnsentError(ReadCall call, ReadPart part, long nowNanos) {
        if (outage.isActive()) {
            return route.exceedsElectionTime(part.measureWaitNanos(nowNanos))
                    ? outage.refuseRead()
                    : findRequestError(part, nowNanos);
        }
        if (isShed(call, nowNanos)
                && (part.getContext().isSheddable()
                        || (overload.isSustained() && nowNanos - call.createdNanos > MAX_CONGESTED_WAIT_NANOS))) {
            overload.recordRefusal(nowNanos);
            return StratagraphException.retryable("Partition=%d is overloaded: a read waited for waitMillis=%d"
                    .formatted(partition, TimeUnit.NANOSECONDS.toMillis(nowNanos - call.createdNanos)));
        }
        return findRequestError(part, nowNanos);
    }

    private boolean isShed(ReadCall call, long nowNanos) {
        long maxWaitNanos = overload.isSustained() ? MAX_SUSTAINED_WAIT_NANOS : MAX_CONGESTED_WAIT_NANOS;
        return !isBackground && nowNanos - call.createdNanos > maxWaitNanos && window.isCongested(nowNanos);
    }

    private boolean admitDuringOutage(long nowNanos) {
        if (partCount == 0 && outage.getRetryDelayNanos(nowNanos) < -PartitionRoute.MAX_OUTAGE_WAIT_NANOS) {
            outage.reset();
        }
        return partCount < PartitionRoute.MAX_OUTAGE_WAIT_COUNT
                || (!outage.isProlonged(nowNanos) && batcher.tryAddWaitingRead());
    }

    private void enqueue(ReadPart part) {
        long epoch = batcher.getEpoch(part.getTimestamp());
        ReadCall call = unsealedCall;
        if (call == null || !call.canAdd(part, epoch)) {
            sealCall();
            call = new ReadCall(this, epoch, part.getContext(), getNanos());
            unsealedCall = call;
            unsentCalls.addLast(call);
            scheduleSend();
            batcher.scheduleTick();
        }
        call.add(part, encoder);
        partCount++;
    }

    private void sealCall() {
        if (unsealedCall != null) {
            unsealedCall.seal(encoder);
            unsealedCall = null;
        }
    }

    private boolean canSend() {
        if (unsentCalls.isEmpty()) {
            return false;
        }
        return outage.isActive()
                ? windowUsage == 0 || getNanos() - lastSendNanos > PartitionRouter.FIRST_ATTEMPT_TIMEOUT_NANOS
                : windowUsage < (isBackground ? BACKGROUND_WINDOW_LIMIT : window.getLimit());
    }

    private void scheduleSend() {
        if (isSendScheduled || !canSend()) {
            return;
        }
        isSendScheduled = true;
        long nowNanos = getNanos();
        long delayNanos = outage.getRetryDelayNanos(nowNanos);
        ReplicaMonitor replica = route.chooseReadReplica(batcher.getPolicy(), nowNanos);
        if (replica == null || delayNanos > 0) {
            loop.schedule(Math.max(0, delayNanos), sendTask);
        } else if (isBackground) {
            loop.runBeforeFlush(sendTask);
        } else {
            rpc.runBeforeSend(replica.getAddress(), sendTask);
        }
    }

    private void sendCalls() {
        long nowNanos = getNanos();
        ReplicaMonitor replica = route.chooseReadReplica(batcher.getPolicy(), nowNanos);
        sealCall();
        while (canSend() && outage.getRetryDelayNanos(nowNanos) <= 0) {
            if (unsentCalls.getFirst().getOpenPartCount() == 0) {
                unsentCalls.removeFirst();
            } else if (replica == null) {
                outage.recordFailure(outage.getAttemptNumber(), nowNanos);
            } else {
                lastSendNanos = nowNanos;
                sentCalls.addLast(unsentCalls.removeFirst());
                sentCalls.getLast().send(rpc, replica, nowNanos);
            }
        }
        isSendScheduled = false;
        scheduleSend();
    }
}
