package io.stratagraph.bench.run;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Microseconds since the Unix epoch, from a monotonic clock that is aligned with the wall clock once. */
final class EpochClock {
    @SuppressWarnings("TimeInStaticInitializer") // Only the difference between the two clocks is kept.
    private static final long OFFSET_MICROS =
            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

    private EpochClock() {}

    static long getMicros() {
        return OFFSET_MICROS + System.nanoTime() / 1000;
    }

    static void sleepUntil(long micros) throws InterruptedException {
        Thread.sleep(Math.max(0, (micros - getMicros()) / 1000));
    }
}
