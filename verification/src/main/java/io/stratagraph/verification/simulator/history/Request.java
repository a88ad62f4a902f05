package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import org.jspecify.annotations.Nullable;

/** One client request: its attempts and its outcome, with the true times of both ends. */
public final class Request {
    private static final long NEVER = Long.MAX_VALUE;

    private final String name;
    private final long startNanos;
    private final @Nullable String idempotencyKey;
    private long endNanos = NEVER;
    private @Nullable Attempt acknowledgedAttempt;
    private @Nullable StratagraphException error;

    Request(String name, long startNanos, @Nullable String idempotencyKey) {
        this.name = name;
        this.startNanos = startNanos;
        this.idempotencyKey = idempotencyKey;
    }

    public boolean isSuccessful() {
        return acknowledgedAttempt != null;
    }

    /** Returns false while the request runs, and forever if its front server died first. */
    public boolean isFinished() {
        return endNanos != NEVER;
    }

    public @Nullable ErrorCode getErrorCode() {
        return error == null ? null : error.getCode();
    }

    public @Nullable String getIdempotencyKey() {
        return idempotencyKey;
    }

    void finish(long nowNanos, @Nullable Attempt attempt, @Nullable StratagraphException failure) {
        endNanos = nowNanos;
        acknowledgedAttempt = attempt;
        error = failure;
    }

    long getStartNanos() {
        return startNanos;
    }

    long getEndNanos() {
        return endNanos;
    }

    /** Returns the attempt whose result the client got. With an idempotency key, it may be an earlier request's. */
    @Nullable
    Attempt getAcknowledgedAttempt() {
        return acknowledgedAttempt;
    }

    @Override
    public String toString() {
        String outcome = error != null ? error.getMessage() : isFinished() ? "succeeded" : "no response";
        return "%s from %.3f ms to %.3f ms: %s"
                .formatted(name, startNanos / 1e6, isFinished() ? endNanos / 1e6 : Double.NaN, outcome);
    }
}
