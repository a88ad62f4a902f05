package io.stratagraph.runtime.net;

import io.stratagraph.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends the {@link OpenFrame}s that one loop has contributed to when they are due, with one timer for all of them. */
final class FrameTimer {
    /** How long a due frame waits for the tasks of another loop, which may be stalled. */
    private static final long LOOP_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final class Entry {
        final OpenFrame frame;
        final List<Runnable> tasks = new ArrayList<>();
        long dueNanos;

        /** Whether the frame counts this entry in its {@code awaitedLoopCount}. */
        boolean isAwaited;

        Entry(OpenFrame frame) {
            this.frame = frame;
            this.dueNanos = frame.dueNanos;
        }
    }

    private final NettyLoop loop;
    private final Map<OpenFrame, Entry> entries = new HashMap<>();
    private final PriorityQueue<Entry> entriesByDueTime =
            new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos - second.dueNanos));
    private final Runnable sendTask = this::sendDueFrames;
    private boolean isSendRequested;
    private @Nullable Cancellable timer;
    private long timerNanos;

    FrameTimer(NettyLoop loop) {
        this.loop = loop;
    }

    void sendWhenDue(OpenFrame frame) {
        getEntry(frame);
    }

    void runBeforeSend(OpenFrame frame, Runnable task) {
        Entry entry = getEntry(frame);
        if (entry.tasks.isEmpty() && !frame.isClosing) {
            entry.isAwaited = true;
            frame.awaitedLoopCount.incrementAndGet();
        }
        entry.tasks.add(task);
    }

    private Entry getEntry(OpenFrame frame) {
        Entry entry = entries.get(frame);
        if (entry == null) {
            entry = new Entry(frame);
            entries.put(frame, entry);
            entriesByDueTime.add(entry);
            requestSend();
        }
        return entry;
    }

    private void requestSend() {
        if (!isSendRequested) {
            isSendRequested = true;
            loop.scheduleFlush(sendTask);
        }
    }

    private void sendDueFrames() {
        long nowNanos = loop.getNanos();
        while (!entriesByDueTime.isEmpty()
                && (entriesByDueTime.element().dueNanos - nowNanos <= 0 || isObsolete(entriesByDueTime.element()))) {
            finishEntry(entriesByDueTime.remove(), nowNanos);
        }
        isSendRequested = false;
        updateTimer(entriesByDueTime.peek());
    }

    private static boolean isObsolete(Entry entry) {
        return entry.tasks.isEmpty() && !entry.frame.connection.isFrameOpen(entry.frame);
    }

    private void finishEntry(Entry entry, long nowNanos) {
        OpenFrame frame = entry.frame;
        frame.isClosing = true;
        if (!entry.tasks.isEmpty()) {
            // A task may append further tasks.
            for (int index = 0; index < entry.tasks.size(); index++) {
                loop.runGuarded(entry.tasks.get(index));
            }
            entry.tasks.clear();
            if (entry.isAwaited) {
                entry.isAwaited = false;
                frame.awaitedLoopCount.decrementAndGet();
            }
        }
        if (frame.awaitedLoopCount.get() > 0 && entry.dueNanos == frame.dueNanos) {
            entry.dueNanos = nowNanos + LOOP_WAIT_NANOS;
            entriesByDueTime.add(entry);
        } else {
            frame.connection.sendFrame(frame);
        }
        entries.remove(frame, entry);
    }

    private void updateTimer(@Nullable Entry next) {
        if (timer != null && (next == null || next.dueNanos != timerNanos)) {
            timer.cancel();
            timer = null;
        }
        if (timer == null && next != null) {
            timerNanos = next.dueNanos;
            timer = loop.schedule(timerNanos - loop.getNanos(), () -> {
                timer = null;
                requestSend();
            });
        }
    }
}
