package io.stratagraph.client;

import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats idempotent calls after transient failures, with exponential backoff. */
public final class Retries {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    private static final long FIRST_BACKOFF_MILLIS = 20;
    private static final long MAX_BACKOFF_MILLIS = 1_000;

    private Retries() {}

    public static <R> R callWithRetries(Supplier<R> attempt) {
        return callWithRetries(DEFAULT_TIMEOUT, _ -> {}, attempt);
    }

    /** Throws the last failure {@code timeout} after the first, so that a slow failure is retried too. {@code retryListener} receives each earlier one. */
    public static <R> R callWithRetries(
            Duration timeout, Consumer<StratagraphException> retryListener, Supplier<R> attempt) {
        Long firstFailureNanos = null;
        long backoffMillis = FIRST_BACKOFF_MILLIS;
        while (true) {
            try {
                return attempt.get();
            } catch (StratagraphException e) {
                firstFailureNanos = Objects.requireNonNullElseGet(firstFailureNanos, System::nanoTime);
                if (!e.getCode().isTransient() || System.nanoTime() - firstFailureNanos > timeout.toNanos()) {
                    throw e;
                }
                retryListener.accept(e);
            }
            try {
                Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CommandException("Interrupted before a retry", e);
            }
            backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        }
    }
}
