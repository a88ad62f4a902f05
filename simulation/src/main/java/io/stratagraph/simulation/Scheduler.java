package io.stratagraph.simulation;

import io.stratagraph.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The virtual clock and the event queue. Events run in order of time, then of scheduling. */
final class Scheduler {
    /** A queued action. An event with an owner is dropped once that loop stops, and deferred while it is paused. */
    static final class Event implements Cancellable {
        private final long sequence;
        private final @Nullable SimulatedLoop owner;
        private final boolean isTimer;
        private long timeNanos;
        private @Nullable Runnable action;

        private Event(long timeNanos, long sequence, @Nullable SimulatedLoop owner, boolean isTimer, Runnable action) {
            this.timeNanos = timeNanos;
            this.sequence = sequence;
            this.owner = owner;
            this.isTimer = isTimer;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }

        void run() {
            Runnable current = action;
            if (current != null) {
                current.run();
            }
        }
    }

    private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    private final PriorityQueue<Event> queue = new PriorityQueue<>((left, right) -> left.timeNanos != right.timeNanos
            ? Long.compare(left.timeNanos, right.timeNanos)
            : Long.compare(left.sequence, right.sequence));
    private @Nullable SimulatedLoop runningLoop;
    private long nowNanos;
    private long nextSequence;
    private long eventCount;
    private long taskCount;
    private long digest;

    long getNanos() {
        return nowNanos;
    }

    /** Counts a task of a work class, several of which may run in one event. */
    void recordTask() {
        taskCount++;
    }

    long getTaskCount() {
        return taskCount;
    }

    long getEventCount() {
        return eventCount;
    }

    long getDigest() {
        return digest;
    }

    void addToDigest(long value) {
        digest = Long.rotateLeft((digest ^ value) * DIGEST_MULTIPLIER, 29);
    }

    Event schedule(long delayNanos, @Nullable SimulatedLoop owner, boolean isTimer, Runnable action) {
        long timeNanos = nowNanos + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
        Event event = new Event(timeNanos, nextSequence++, owner, isTimer, action);
        queue.add(event);
        return event;
    }

    /** Throws if a task of another loop is running, which would be a data race on real threads. A test may use any loop. */
    void checkOnLoop(SimulatedLoop loop) {
        if (runningLoop != null && !runningLoop.equals(loop) && runningLoop.isSiblingOf(loop)) {
            throw new IllegalStateException("Called from another loop of the same node");
        }
    }

    /** Runs the next event due by {@code limitNanos}; if there is none, advances the clock and returns false. */
    boolean runNext(long limitNanos) {
        Event event = queue.peek();
        if (event == null || event.timeNanos > limitNanos) {
            nowNanos = Math.max(nowNanos, limitNanos);
            return false;
        }
        queue.remove();
        if (event.action == null) {
            return true;
        }
        nowNanos = event.timeNanos;
        eventCount++;
        addToDigest(nowNanos + event.sequence);
        if (event.owner == null) {
            event.run();
        } else {
            runningLoop = event.owner;
            try {
                event.owner.dispatch(event);
            } finally {
                runningLoop = null;
            }
        }
        return true;
    }

    /** Replaces the remaining delay of each timer of {@code owner}, after its clock jumped or changed its rate. */
    void adjustTimers(SimulatedLoop owner, LongUnaryOperator adjustDelay) {
        List<Event> events = new ArrayList<>(queue);
        queue.clear();
        for (Event event : events) {
            if (event.isTimer && owner.equals(event.owner)) {
                long delayNanos = adjustDelay.applyAsLong(event.timeNanos - nowNanos);
                event.timeNanos = nowNanos + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
            }
            queue.add(event);
        }
    }
}
