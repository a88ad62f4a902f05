package io.stratagraph.runtime.net;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that await a response, in a slot array with one timer for all of them.
 *
 * <p>A call id holds the slot in its low bits and a sequence number above them, so a late response never matches the
 * slot's next call. Invariant: while a call is pending, a sweep is due at most {@link #RESOLUTION_NANOS} after its
 * deadline.
 */
final class PendingCalls {
    record Call<R>(
            long id,
            OutboundConnection connection,
            RpcMethod<?, R> method,
            CompletableFuture<R> future,
            long timeoutNanos,
            long deadlineNanos) {}

    private static final int SLOT_BITS = 20;
    private static final int MAX_CALL_COUNT = 1 << SLOT_BITS;
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

    private final EventLoop loop;
    private final RpcMetrics metrics;
    private final List<@Nullable Call<?>> slots = new ArrayList<>();
    private int[] freeSlots = new int[64];
    private int freeSlotCount;
    private long sequence;
    private @Nullable Cancellable sweepTimer;
    private long sweepNanos;

    PendingCalls(EventLoop loop, RpcMetrics metrics) {
        this.loop = loop;
        this.metrics = metrics;
    }

    boolean isFull() {
        return freeSlotCount == 0 && slots.size() == MAX_CALL_COUNT;
    }

    <R> Call<R> add(OutboundConnection connection, RpcMethod<?, R> method, long timeoutNanos) {
        if (freeSlotCount == 0) {
            freeSlot(slots.size());
            slots.add(null);
        }
        int slot = freeSlots[--freeSlotCount];
        long deadlineNanos = loop.getNanos() + Math.min(timeoutNanos, MAX_TIMEOUT_NANOS);
        long id = (++sequence << SLOT_BITS) | slot;
        Call<R> call = new Call<>(id, connection, method, new CompletableFuture<>(), timeoutNanos, deadlineNanos);
        slots.set(slot, call);
        ensureSweep(deadlineNanos);
        return call;
    }

    /** Removes and returns the call, or returns null if it has already ended. */
    @Nullable
    Call<?> remove(long callId, OutboundConnection connection) {
        int slot = (int) (callId & (MAX_CALL_COUNT - 1));
        Call<?> call = slot < slots.size() ? slots.get(slot) : null;
        if (call == null || call.id() != callId || !connection.equals(call.connection())) {
            return null;
        }
        slots.set(slot, null);
        freeSlot(slot);
        return call;
    }

    void failAll(OutboundConnection connection, RpcException error) {
        for (Call<?> call : removeIf(pending -> connection.equals(pending.connection()))) {
            call.future().completeExceptionally(error);
        }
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
        List<Call<?>> expired = removeIf(call -> call.deadlineNanos() - nowNanos <= 0);
        slots.stream()
                .filter(Objects::nonNull)
                .mapToLong(call -> call.deadlineNanos() - nowNanos)
                .min()
                .ifPresent(delayNanos -> ensureSweep(nowNanos + delayNanos));
        metrics.timeouts.add(expired.size());
        for (Call<?> call : expired) {
            NodeAddress address = call.connection().getAddress();
            call.future()
                    .completeExceptionally(RpcException.createTimeout(call.method(), address, call.timeoutNanos()));
        }
    }

    private List<Call<?>> removeIf(Predicate<Call<?>> filter) {
        List<Call<?>> removed = new ArrayList<>();
        for (int slot = 0; slot < slots.size(); slot++) {
            Call<?> call = slots.get(slot);
            if (call != null && filter.test(call)) {
                remove(call.id(), call.connection());
                removed.add(call);
            }
        }
        return removed;
    }

    private void freeSlot(int slot) {
        if (freeSlotCount == freeSlots.length) {
            freeSlots = Arrays.copyOf(freeSlots, 2 * freeSlotCount);
        }
        freeSlots[freeSlotCount++] = slot;
    }
}
