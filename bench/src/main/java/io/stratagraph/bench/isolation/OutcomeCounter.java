package io.stratagraph.bench.isolation;

import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.isolation.IsolationReport.Outcomes;
import io.stratagraph.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Counts how the heavy requests end. Thread-safe. */
final class OutcomeCounter {
    private final long startNanos = System.nanoTime();
    private long lastEndNanos = startNanos;
    private int finishedCount;
    private int refusedCount;
    private int unansweredCount;
    private @Nullable String lastError;

    synchronized void recordSuccess() {
        lastEndNanos = System.nanoTime();
        finishedCount++;
    }

    synchronized void recordRefusal(String error) {
        lastEndNanos = System.nanoTime();
        lastError = error;
        refusedCount++;
    }

    synchronized void recordMissingAnswer(String error) {
        lastEndNanos = System.nanoTime();
        lastError = error;
        unansweredCount++;
    }

    void recordFailure(RequestFailure failure) {
        if (failure.getCode() == ErrorCode.UNKNOWN_OUTCOME) {
            recordMissingAnswer(failure.getDetail());
        } else {
            recordRefusal(failure.getDetail());
        }
    }

    synchronized Outcomes getOutcomes() {
        return new Outcomes(finishedCount, refusedCount, unansweredCount, (lastEndNanos - startNanos) / 1e9, lastError);
    }
}
