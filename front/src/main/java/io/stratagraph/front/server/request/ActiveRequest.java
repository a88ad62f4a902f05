package io.stratagraph.front.server.request;

import io.netty.channel.Channel;
import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.GraphTransaction;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of an admitted request until it has its response. Confined to the loop that runs it.
 *
 * <p>A cancelled request fails at once, whatever it waits for, unless its commit may have begun. That failure is truthful,
 * because {@link #startCommit} precedes every commit and throws after a cancellation.
 */
public final class ActiveRequest {
    private static final CompletableFuture<Boolean> OPEN_BARRIER = CompletableFuture.completedFuture(false);

    private final RequestContext context;
    private final MemoryPool pool;
    private final long startNanos;
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private boolean mayCommit;
    private @Nullable LongSupplier transactionMeter;

    /** {@code transactionBytes <= attemptBytes}, which is the part of the request's memory that a new attempt releases. */
    private long attemptBytes;

    private long transactionBytes;

    /** Maintained by the {@link RequestTable}. */
    int tableIndex;

    boolean isLongRunning;

    /** The channel whose close cancels the request. Null in a session, which follows its connections itself. */
    private @Nullable Channel channel;

    private @Nullable RunningQuery runningQuery;
    private CompletableFuture<Boolean> errorBarrier = OPEN_BARRIER;

    public ActiveRequest(MemoryPool pool, long startNanos, long timeoutMillis) {
        this.context = new RequestContext(
                pool, WorkClass.SHORT_READ, startNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
        this.pool = pool;
        this.startNanos = startNanos;
        context.addCancelListener(this::failIfCancelled);
    }

    public RequestContext getContext() {
        return context;
    }

    @Nullable
    public Channel getChannel() {
        return channel;
    }

    public void setChannel(Channel newChannel) {
        channel = newChannel;
    }

    @Nullable
    public RunningQuery getRunningQuery() {
        return runningQuery;
    }

    public void setRunningQuery(RunningQuery query) {
        runningQuery = query;
    }

    /** Returns a future that completes when an error may be sent, with whether another request may have committed its transaction. */
    public CompletableFuture<Boolean> getErrorBarrier() {
        return errorBarrier;
    }

    public void setErrorBarrier(CompletableFuture<Boolean> barrier) {
        errorBarrier = barrier;
    }

    public long getStartNanos() {
        return startNanos;
    }

    /** Returns a future that succeeds when the results are sent, or fails with the error to send. */
    public CompletableFuture<Void> getOutcome() {
        return outcome;
    }

    /** Ends the request with the result of its work, unless it has ended. */
    public void finish(@Nullable Throwable failure, long nowNanos) {
        if (failure == null) {
            outcome.complete(null);
        } else if (nowNanos - context.getDeadlineNanos() >= 0
                && Futures.unwrap(failure) instanceof StratagraphException error
                && error.getCode() == ErrorCode.RETRYABLE) {
            // The node whose response the deadline happened to interrupt is not at fault.
            outcome.completeExceptionally(createTimeoutError());
        } else {
            outcome.completeExceptionally(failure);
        }
    }

    StratagraphException createTimeoutError() {
        return StratagraphException.retryable("the request did not finish within evaluationTimeout=%d ms"
                .formatted(TimeUnit.NANOSECONDS.toMillis(context.getDeadlineNanos() - startNanos)));
    }

    /** Throws if the request is cancelled. Only an attempt with an idempotency key can follow one that has committed. */
    public void startAttempt(GraphTransaction newTransaction, boolean hasIdempotencyKey) {
        mayCommit &= hasIdempotencyKey;
        context.throwIfCancelled();
        releaseMemory(attemptBytes);
        transactionBytes = 0;
        transactionMeter = newTransaction.createMemoryMeter();
    }

    /** Throws if the request is cancelled. Otherwise only the transaction's result can prove that nothing was applied. */
    public void startCommit() {
        context.throwIfCancelled();
        mayCommit = true;
    }

    /** Like {@link #startCommit}. Returns what to run if this attempt ends unapplied, so that the request can fail while it waits for the next. */
    Runnable startRepeatableCommit() {
        boolean mayHaveCommitted = mayCommit;
        startCommit();
        return () -> {
            mayCommit = mayHaveCommitted;
            failIfCancelled();
        };
    }

    private void failIfCancelled() {
        StratagraphException cancellation = context.getCancellation();
        if (cancellation != null && !mayCommit) {
            outcome.completeExceptionally(cancellation);
        }
    }

    /** Returns whether the caller may send the final message, which it must then do at once. */
    boolean tryStartResponse() {
        mayCommit = true;
        return !outcome.isDone();
    }

    /** Charges the current attempt, or cancels the request and throws. */
    void reserveMemory(long byteCount) {
        context.reserveMemory(byteCount);
        attemptBytes += byteCount;
    }

    void releaseMemory(long byteCount) {
        context.getMemory().release(byteCount);
        attemptBytes -= byteCount;
    }

    /** Charges what the transaction has buffered since the last call, like {@link #reserveMemory}. */
    void chargeTransaction() {
        long byteCount = transactionMeter == null ? 0 : MemoryCharges.limitCharge(pool, transactionMeter.getAsLong());
        if (byteCount > transactionBytes) {
            reserveMemory(byteCount - transactionBytes);
            transactionBytes = byteCount;
        }
    }
}
