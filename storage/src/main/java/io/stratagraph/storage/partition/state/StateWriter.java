package io.stratagraph.storage.partition.state;

import io.stratagraph.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link PartitionState} back to the state store in the background, one atomic batch at a time. A batch is not
 * durable until the store is flushed; until then the Raft log holds its entries.
 */
public final class StateWriter {
    /**
     * Changes wait this long, so that repeated writes of a key and short-lived prepare records cost nothing. The sorted keys of
     * a larger batch are also closer together in RocksDB's write buffer, which makes each insertion cheaper.
     */
    private static final long MAX_WRITE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * The same for a replica that serves no reads. Elsewhere, a load must merge the unwritten changes of its bucket, off the loop, and
     * more of those would cost more than the larger batch saves.
     */
    private static final long MAX_STANDBY_WRITE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** History can be collected only once it is written. */
    private static final int MIN_WRITES_PER_HISTORY_WINDOW = 15;

    private static final long MIN_THROTTLED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static final long WRITE_THRESHOLD_BYTES = 2 << 20;

    private final PartitionContext context;
    private final PartitionState state;

    /** Completed directly after the next batch, before any later batch is written. */
    private List<CompletableFuture<Void>> nextWriteListeners = new ArrayList<>();

    private CompletableFuture<Void> currentWrite = CompletableFuture.completedFuture(null);
    private @Nullable Cancellable timer;
    private boolean isWriting;
    private boolean isDue;
    private boolean isStopped;
    private long writtenIndex;

    /** The write of {@link #writeThrottled} that has not been requested yet. */
    private @Nullable CompletableFuture<Void> throttledWrite;

    private long nextThrottledNanos;

    public StateWriter(PartitionContext context, PartitionState state) {
        this.context = context;
        this.state = state;
        this.writtenIndex = state.getAppliedIndex();
        this.nextThrottledNanos = context.loop().getNanos();
    }

    /** Returns the applied index of the state in the store. */
    public long getWrittenIndex() {
        return writtenIndex;
    }

    /** Returns whether a caller of {@link #writeNow} waits for a batch that has not been captured. */
    public boolean isCapturePending() {
        return !nextWriteListeners.isEmpty();
    }

    /** Schedules a write of the state, which has changed. */
    public void markChanged() {
        if (isDue || state.getDirtyBytes() >= WRITE_THRESHOLD_BYTES) {
            requestWrite();
        } else if (timer == null) {
            long delayNanos = Math.min(
                    getMaxDelayNanos(), context.options().historyWindow().toNanos() / MIN_WRITES_PER_HISTORY_WINDOW);
            timer = context.loop().schedule(delayNanos, this::requestWrite);
        }
    }

    /** Writes the state as soon as the batch in flight allows. {@link #stop} cancels a write that has not begun. */
    public CompletableFuture<Void> writeNow() {
        if (state.hasPartialCommit()) {
            // The applied index was captured before the commit began.
            return currentWrite;
        }
        CompletableFuture<Void> written = new CompletableFuture<>();
        nextWriteListeners.add(written);
        requestWrite();
        return written;
    }

    /** Like {@link #writeNow}, for requests of clients: however many arrive, they force at most five batches a second. */
    public CompletableFuture<Void> writeThrottled() {
        if (throttledWrite == null) {
            long delayNanos = Math.max(0, nextThrottledNanos - context.loop().getNanos());
            throttledWrite = context.loop().delay(delayNanos).thenCompose(_ -> {
                throttledWrite = null;
                nextThrottledNanos = context.loop().getNanos() + MIN_THROTTLED_INTERVAL_NANOS;
                return isStopped ? CompletableFuture.failedFuture(new CancellationException()) : writeNow();
            });
        }
        return throttledWrite;
    }

    /** Spills the intent records of the partial commit in the background. After {@link #stop}, the result never completes. */
    CompletableFuture<Void> spillIntents() {
        CompletableFuture<Void> spilled = new CompletableFuture<>();
        if (isStopped) {
            return spilled;
        }
        SequencedLog.Spill spill = state.getIntentLog().captureSpill();
        currentWrite
                .thenCompose(_ -> context.loop().runInBackground(() -> {
                    spill.write().run();
                    return spill;
                }))
                .thenRun(() -> {
                    spill.onWritten().run();
                    spilled.complete(null);
                })
                .exceptionally(this::failNode);
        currentWrite = spilled;
        return spilled;
    }

    private @Nullable Void failNode(Throwable error) {
        context.runtime().failNode("Cannot write the state of partition=" + state.getPartition(), error);
        return null;
    }

    /** Starts no more batches, and completes when none is in flight. */
    public CompletableFuture<Void> stop() {
        isStopped = true;
        nextWriteListeners.forEach(listener -> listener.cancel(false));
        return currentWrite;
    }

    /** The counting of the data of release 0.1.0 advances by one step per batch. */
    private long getMaxDelayNanos() {
        return state.getGraph().isStandby() && state.getGraph().getCountedPercent() == 100
                ? MAX_STANDBY_WRITE_DELAY_NANOS
                : MAX_WRITE_DELAY_NANOS;
    }

    private void requestWrite() {
        isDue = true;
        if (isWriting || isStopped || state.hasPartialCommit()) {
            return;
        }
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        isDue = false;
        isWriting = true;
        List<CompletableFuture<Void>> listeners = nextWriteListeners;
        nextWriteListeners = new ArrayList<>();
        PartitionState.Changes changes = state.captureChanges();
        CompletableFuture<Void> write = new CompletableFuture<>();
        currentWrite = write;
        context.loop()
                .runInBackground(() -> {
                    context.store().write(changes.toBatch());
                    return changes;
                })
                .thenRun(() -> {
                    state.markWritten(changes);
                    writtenIndex = changes.appliedIndex();
                    listeners.forEach(listener -> listener.complete(null));
                    isWriting = false;
                    write.complete(null);
                    if (isDue) {
                        requestWrite();
                    } else if (!isStopped && state.getGraph().getDirtyBytes() > 0) {
                        markChanged();
                    }
                })
                .exceptionally(this::failNode);
    }
}
