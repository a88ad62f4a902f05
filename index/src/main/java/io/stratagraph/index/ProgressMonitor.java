package io.stratagraph.index;

import io.stratagraph.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Notices when an operation that is repeated at least once a second stops succeeding. */
final class ProgressMonitor {
    /** Longer than an election. */
    private static final long STALL_SECONDS = 10;

    private static final String DEFAULT_CAUSE = "it waits for a response or for this node's disk";

    private final EventLoop loop;
    private final String operation;
    private long progressNanos;
    private String cause = DEFAULT_CAUSE;

    ProgressMonitor(EventLoop loop, String operation) {
        this.loop = loop;
        this.operation = operation;
        this.progressNanos = loop.getNanos();
    }

    void recordProgress() {
        progressNanos = loop.getNanos();
        cause = DEFAULT_CAUSE;
    }

    void recordFailure(String newCause) {
        cause = newCause;
    }

    boolean hasProgressWithin(long periodNanos) {
        return loop.getNanos() - progressNanos <= periodNanos;
    }

    /** Describes the stall, if there is one. */
    Optional<String> findStall() {
        long seconds = TimeUnit.NANOSECONDS.toSeconds(loop.getNanos() - progressNanos);
        return seconds < STALL_SECONDS
                ? Optional.empty()
                : Optional.of("no %s has succeeded for %d s (%s)".formatted(operation, seconds, cause));
    }
}
