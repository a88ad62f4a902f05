package io.stratagraph.runtime.net;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.RpcException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one loop that await a response, in a slot array with one timer for all of them.
 *
 * <p>A call id holds, from its low bits up, the loop's index, the slot and a sequence number, so a late response never matches
 * the slot's next call. Invariant: while a call is pending, a sweep is due at most {@link #RESOLUTION_NANOS} after its
 * deadline.
 */
final class PendingCalls {
    static final int MAX_LOOP_COUNT = 1 << 10;

    private static final int MAX_CALL_COUNT = 1 << 20;
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final int loopIndex;
    private final RpcMetrics metrics;
    private final DeferredResponses deferredResponses;
    private final List<@Nullable OutboundCall<?>> slots = new ArrayList<>();
    private final SlotDeadlines deadlines = new SlotDeadlines();
    private int[] freeSlots = new int[64];
    private int freeSlotCount;

    /** From 1 to {@code Integer.MAX_VALUE}, so that no id is that of a one-way request. */
    private long sequence = 1;

    private @Nullable Cancellable sweepTimer;
    private long sweepNanos;

    PendingCalls(EventLoop loop, int loopIndex, RpcMetrics metrics) {
        this.loop = loop;
        this.loopIndex = loopIndex;
        this.metrics = metrics;
        this.deferredResponses = new DeferredResponses(loop);
    }

    static int getLoopIndex(long callId) {
        return Math.floorMod(callId, MAX_LOOP_COUNT);
    }

    boolean isFull() {
        return freeSlotCount == 0 && slots.size() == MAX_CALL_COUNT;
    }

    /** Returns the id that the next call to be added must have. */
    long getNextCallId() {
        int slot = freeSlotCount == 0 ? slots.size() : freeSlots[freeSlotCount - 1];
        return (sequence * MAX_CALL_COUNT + slot) * MAX_LOOP_COUNT + loopIndex;
    }

    void addCall(OutboundCall<?> call) {
        if (freeSlotCount == 0) {
            slots.add(call);
        } else {
            slots.set(freeSlots[--freeSlotCount], call);
        }
        deadlines.addSlot(getSlot(call.header.callId()), call.deadlineNanos, call.header.timeoutNanos());
        sequence = sequence % Integer.MAX_VALUE + 1;
        ensureSweep(call.deadlineNanos);
    }

    /** Returns false if {@code call} was no longer pending. */
    boolean removeCall(OutboundCall<?> call) {
        int slot = getSlot(call.header.callId());
        if (!call.equals(slots.get(slot))) {
            return false;
        }
        slots.set(slot, null);
        deadlines.removeSlot(slot);
        if (freeSlotCount == freeSlots.length) {
            freeSlots = Arrays.copyOf(freeSlots, 2 * freeSlotCount);
        }
        freeSlots[freeSlotCount++] = slot;
        return true;
    }

    /** Passes {@code response} to its call, unless that has ended. A read's response is queued in its class. */
    void deliverResponse(OutboundConnection connection, Envelopes.Response response) {
        int slot = getSlot(response.callId());
        OutboundCall<?> call = slot < slots.size() ? slots.get(slot) : null;
        if (call == null || call.header.callId() != response.callId() || !connection.equals(call.connection)) {
            return;
        }
        if (response.status() != Envelopes.Status.PARTIAL) {
            removeCall(call);
        }
        if (call.header.workClass().isDeferrable()) {
            deferredResponses.addResponse(call, response);
        } else {
            call.acceptResponse(response);
        }
    }

    void failCalls(OutboundConnection connection, RpcException error) {
        List<OutboundCall<?>> failed = new ArrayList<>();
        for (OutboundCall<?> call : slots) {
            if (call != null && connection.equals(call.connection) && removeCall(call)) {
                failed.add(call);
            }
        }
        failed.forEach(call -> call.completeExceptionally(error));
    }

    private static int getSlot(long callId) {
        return Math.floorMod(callId / MAX_LOOP_COUNT, MAX_CALL_COUNT);
    }

    private void ensureSweep(long deadlineNanos) {
        if (sweepTimer != null && sweepNanos - deadlineNanos <= RESOLUTION_NANOS) {
            return;
        }
        if (sweepTimer != null) {
            sweepTimer.cancel();
        }
        sweepNanos = deadlineNanos + RESOLUTION_NANOS / 2;
        sweepTimer = loop.schedule(sweepNanos - loop.getNanos(), this::sweep);
    }

    private void sweep() {
        sweepTimer = null;
        long nowNanos = loop.getNanos();
        List<OutboundCall<?>> expired = new ArrayList<>();
        deadlines
                .removeExpiredSlots(nowNanos, slot -> expired.add(Objects.requireNonNull(slots.get(slot))))
                .ifPresent(delayNanos -> ensureSweep(nowNanos + delayNanos));
        expired.forEach(this::removeCall);
        metrics.timeouts.add(expired.size());
        expired.forEach(OutboundCall::failWithTimeout);
    }
}
