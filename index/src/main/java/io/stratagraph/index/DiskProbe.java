package io.stratagraph.index;

import io.stratagraph.runtime.KeyValueStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Detects a disk that blocks reads, while no search reads it. Used only on the loop. */
final class DiskProbe {
    /** Longer than the limit for a search, since all replicas may be serving from memory while a shared disk is busy. */
    private static final long STALL_SECONDS = 10;

    private final LongSupplier clockNanos;
    private final KeyValueStore store;
    private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);
    private long startNanos;

    DiskProbe(LongSupplier clockNanos, KeyValueStore store) {
        this.clockNanos = clockNanos;
        this.store = store;
    }

    void startIfIdle() {
        if (probe.isDone()) {
            startNanos = clockNanos.getAsLong();
            probe = store.probeDisk();
        }
    }

    Optional<String> findStall() {
        long seconds = TimeUnit.NANOSECONDS.toSeconds(clockNanos.getAsLong() - startNanos);
        return probe.isDone() || seconds < STALL_SECONDS
                ? Optional.empty()
                : Optional.of("A read has waited for this node's disk for %d s. Check the disk.".formatted(seconds));
    }
}
