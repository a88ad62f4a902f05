package io.stratagraph.raft.host;

import io.stratagraph.runtime.EventLoop;

/**
 * A token bucket for an action with a high fixed cost, such as a sync. At a low rate the action is never delayed; at a
 * high rate it runs once per interval, so that its cost is shared by everything that arrived meanwhile.
 */
final class Pacer {
    private static final int BURST_COUNT = 8;

    private final EventLoop loop;
    private final long intervalNanos;
    private final Runnable retryTask;
    private long nextNanos;
    private boolean isRetryScheduled;

    Pacer(EventLoop loop, long intervalNanos, Runnable retryTask) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        this.retryTask = retryTask;
        this.nextNanos = loop.getNanos();
    }

    /** Returns true if the action may run now; otherwise the retry task runs when it may. */
    boolean tryAcquire() {
        long nowNanos = loop.getNanos();
        long delayNanos = nextNanos - nowNanos;
        if (delayNanos <= 0) {
            nextNanos = nowNanos + Math.max(delayNanos, -BURST_COUNT * intervalNanos) + intervalNanos;
            return true;
        }
        if (!isRetryScheduled) {
            isRetryScheduled = true;
            loop.schedule(delayNanos, () -> {
                isRetryScheduled = false;
                retryTask.run();
            });
        }
        return false;
    }
}
