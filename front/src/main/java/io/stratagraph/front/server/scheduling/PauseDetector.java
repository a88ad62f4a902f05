package io.stratagraph.front.server.scheduling;

import io.stratagraph.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Notices when a loop has not run for a while, so that its input may be old. Confined to the loop. Its timer starts with the first call. */
public final class PauseDetector {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MIN_PAUSE_NANOS = 3 * TICK_NANOS;

    private final EventLoop loop;
    private boolean isStarted;
    private long lastRunNanos;
    private long lastPauseEndNanos;

    public PauseDetector(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether a pause has ended after {@code startNanos}, or the detector has not been running since then. */
    public boolean hasPausedSince(long startNanos) {
        if (!isStarted) {
            isStarted = true;
            lastRunNanos = loop.getNanos();
            lastPauseEndNanos = lastRunNanos;
            tick();
        }
        recordRun();
        return lastPauseEndNanos - startNanos > 0;
    }

    private void tick() {
        recordRun();
        loop.schedule(TICK_NANOS, this::tick);
    }

    private void recordRun() {
        long nowNanos = loop.getNanos();
        if (nowNanos - lastRunNanos >= MIN_PAUSE_NANOS) {
            lastPauseEndNanos = nowNanos;
        }
        lastRunNanos = nowNanos;
    }
}
