package io.stratagraph.client;

import java.net.http.HttpTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Detects a front server that keeps its connections open and responds to nothing, as a paused process does. Thread-safe. */
final class ServerProbe {
    private final Supplier<CompletableFuture<?>> probeSender;
    private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
    private volatile boolean hasTimedOut;

    ServerProbe(Supplier<CompletableFuture<?>> probeSender) {
        this.probeSender = probeSender;
    }

    /** Returns whether the last finished probe timed out, and sends the next unless one is pending. */
    synchronized boolean pollTimeout() {
        if (probe.isDone()) {
            hasTimedOut = probe.isCompletedExceptionally() && probe.exceptionNow() instanceof HttpTimeoutException;
            probe = probeSender.get();
        }
        return hasTimedOut;
    }

    /** Like {@link #pollTimeout}, but sends no probe to a server that responded to the last. */
    boolean isStillUnresponsive() {
        return hasTimedOut && pollTimeout();
    }
}
