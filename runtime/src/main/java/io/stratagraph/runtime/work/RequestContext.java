package io.stratagraph.runtime.work;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The deadline, priority, memory and cancellation of one request on one event loop, to which it is confined. Whoever creates
 * it closes it when the request has ended.
 */
public final class RequestContext implements AutoCloseable {
    /** A short read becomes background work after this many units, which take a few milliseconds. */
    public static final long SHORT_READ_WORK_UNITS = 10_000;

    private final long deadlineNanos;
    private final MemoryPool pool;
    private final MemoryAccount memory;
    private WorkClass workClass;
    private String userName = "";
    private long workUnits;
    private boolean isSheddable = true;
    private boolean isPaced;
    private @Nullable IntPredicate slotOwnership;
    private @Nullable Executor backgroundExecutor;
    private @Nullable StratagraphException cancellation;

    /** A request has two or three, for which hashing would cost more than a scan. */
    private @Nullable List<Runnable> cancelListeners;

    public RequestContext(MemoryPool pool, WorkClass workClass, long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
        this.workClass = workClass;
        this.pool = pool;
        this.memory = pool.openAccount(() -> cancel(createMemoryPressureError()));
    }

    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Returns the user on whose behalf the request runs, or the empty string. */
    public String getUserName() {
        return userName;
    }

    public void setUserName(String userName) {
        this.userName = userName;
    }

    /** Returns the class of the request's next task or call. */
    public WorkClass getWorkClass() {
        return workClass;
    }

    /** Counts work that was done for the request, on any node, in the units of {@link ResumableTask}. */
    public void recordWork(long units) {
        workUnits += units;
        if (workUnits > SHORT_READ_WORK_UNITS && workClass == WorkClass.SHORT_READ) {
            workClass = WorkClass.BACKGROUND;
        }
    }

    /** Returns whether a congested queue may fail the request before its deadline. */
    public boolean isSheddable() {
        return isSheddable;
    }

    public void setSheddable(boolean isSheddable) {
        this.isSheddable = isSheddable;
    }

    /** Returns whether the request's reads are rate-limited in favor of other requests. */
    public boolean isPaced() {
        return isPaced;
    }

    public void setPaced(boolean isPaced) {
        this.isPaced = isPaced;
    }

    /** Returns false if the request's owner would run it on another loop for a contended vertex in {@code slot}. */
    public boolean ownsSlot(int slot) {
        return slotOwnership == null || slotOwnership.test(slot);
    }

    public void setSlotOwnership(IntPredicate slotOwnership) {
        this.slotOwnership = slotOwnership;
    }

    /** Passes {@code task} to the executor that paces the request, or without one to the {@code queue} of its loop. */
    public void executeInBackground(BiConsumer<WorkClass, Runnable> queue, Runnable task) {
        if (backgroundExecutor == null) {
            queue.accept(WorkClass.BACKGROUND, task);
        } else {
            backgroundExecutor.execute(task);
        }
    }

    public void setBackgroundExecutor(Executor backgroundExecutor) {
        this.backgroundExecutor = backgroundExecutor;
    }

    public long getWorkUnits() {
        return workUnits;
    }

    public MemoryAccount getMemory() {
        return memory;
    }

    /** Returns a context with the same deadline, class and user, and with memory and cancellation of its own. */
    public RequestContext createSibling() {
        RequestContext sibling = new RequestContext(pool, workClass, deadlineNanos);
        sibling.userName = userName;
        return sibling;
    }

    /** Returns the most that the request can reserve on an otherwise idle node. */
    public long getMaxMemoryBytes() {
        return pool.getMaxBytes();
    }

    /** Returns how much the request may reserve only to run faster. Such reservations fill at most a third of the loop's share. */
    public long getSpareMemoryBytes() {
        return Math.max(0, pool.getLimitBytes() / 3 - pool.getReservedBytes());
    }

    /** Reserves {@code byteCount}, or cancels the request and throws: as invalid if it could never fit, else as retryable. */
    public void reserveMemory(long byteCount) {
        if (memory.tryReserve(byteCount)) {
            return;
        }
        long requiredBytes = memory.getReservedBytes() + byteCount;
        cancel(
                requiredBytes > pool.getMaxBytes()
                        ? StratagraphException.invalidRequest(
                                "The request needs at least memoryBytes=%d, above limitBytes=%d. Make it read or write less."
                                        .formatted(requiredBytes, pool.getMaxBytes()))
                        : createMemoryPressureError());
        throwIfCancelled();
    }

    /** Runs the listeners, unless the request is already cancelled. Nothing cancels it at the deadline but its owner. */
    public void cancel(StratagraphException reason) {
        if (cancellation != null) {
            return;
        }
        cancellation = reason;
        List<Runnable> listeners = cancelListeners;
        cancelListeners = null;
        if (listeners != null) {
            listeners.forEach(Runnable::run);
        }
    }

    /** Returns the error with which the request must end, or null unless it is cancelled. */
    public @Nullable StratagraphException getCancellation() {
        return cancellation;
    }

    public void throwIfCancelled() {
        if (cancellation != null) {
            throw cancellation;
        }
    }

    /** Runs {@code listener} when the request is cancelled, or at once if it is. */
    public void addCancelListener(Runnable listener) {
        if (cancellation != null) {
            listener.run();
            return;
        }
        if (cancelListeners == null) {
            cancelListeners = new ArrayList<>(2);
        }
        cancelListeners.add(listener);
    }

    public void removeCancelListener(Runnable listener) {
        if (cancelListeners != null) {
            cancelListeners.remove(listener);
        }
    }

    /** Releases the request's memory and forgets its listeners. */
    @Override
    public void close() {
        cancelListeners = null;
        memory.close();
    }

    private StratagraphException createMemoryPressureError() {
        return StratagraphException.retryable(
                "The node's requests together reached limitBytes=%d of memory, and this one was the largest"
                        .formatted(pool.getMaxBytes()));
    }
}
