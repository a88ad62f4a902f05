package io.stratagraph.runtime;

/** Implements {@link EventLoop#scheduleRepeating} with single timers: each run schedules the next one. */
public final class RepeatingTask implements Cancellable {
    private final EventLoop loop;
    private final long periodNanos;
    private final Runnable task;
    private Cancellable timer;

    private RepeatingTask(EventLoop loop, long periodNanos, Runnable task) {
        this.loop = loop;
        this.periodNanos = periodNanos;
        this.task = task;
        this.timer = loop.schedule(periodNanos, this::run);
    }

    public static Cancellable start(EventLoop loop, long periodNanos, Runnable task) {
        if (periodNanos <= 0) {
            throw new IllegalArgumentException("periodNanos=%d must be positive".formatted(periodNanos));
        }
        return new RepeatingTask(loop, periodNanos, task);
    }

    @Override
    public void cancel() {
        timer.cancel();
    }

    private void run() {
        timer = loop.schedule(periodNanos, this::run);
        task.run();
    }
}
