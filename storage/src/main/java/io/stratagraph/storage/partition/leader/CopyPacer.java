package io.stratagraph.storage.partition.leader;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.WorkClass;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Makes a transfer yield to requests. After each page it pauses for a multiple of the page's duration, and then measures how long a read
 * would wait on the source's loop. The multiple doubles if that is too long, and else falls slowly. See journal/decisions/split-pacing.md.
 */
final class CopyPacer {
    /** A traversal waits several times, and timers have a resolution of about 1 ms. */
    private static final long MAX_READ_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private static final double MIN_PAUSE_FACTOR = 2;
    private static final double MAX_PAUSE_FACTOR = 32;

    /** The factor is constant if about one measurement in twenty is too long. */
    private static final double PAUSE_FACTOR_DECAY = 0.965;

    /** An overloaded cluster needs the split most, so the transfer never stops. */
    static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;

    /** Starts high, since the code of the transfer is not compiled yet. */
    private double pauseFactor = MAX_PAUSE_FACTOR / 2;

    CopyPacer(EventLoop loop) {
        this.loop = loop;
    }

    /** Completes when the page that follows the one begun at {@code pageStartNanos} may begin. */
    CompletableFuture<Void> pauseAfterPage(long pageStartNanos) {
        long nowNanos = loop.getNanos();
        long pauseNanos = Math.min((long) (pauseFactor * (nowNanos - pageStartNanos)), MAX_PAUSE_NANOS);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        loop.schedule(
                pauseNanos,
                () -> loop.execute(WorkClass.SHORT_READ, () -> {
                    recordReadDelay(loop.getNanos() - nowNanos - pauseNanos);
                    resumed.complete(null);
                }));
        return resumed;
    }

    private void recordReadDelay(long delayNanos) {
        pauseFactor = Math.clamp(
                pauseFactor * (delayNanos > MAX_READ_DELAY_NANOS ? 2 : PAUSE_FACTOR_DECAY),
                MIN_PAUSE_FACTOR,
                MAX_PAUSE_FACTOR);
    }
}
