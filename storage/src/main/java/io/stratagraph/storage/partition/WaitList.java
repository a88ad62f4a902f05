package io.stratagraph.storage.partition;

import java.util.ArrayList;
import java.util.List;

/** Requests that wait for one event. A resumed request checks all of its conditions again, so waking early is safe. */
final class WaitList {
    /** A request that gives up when it runs after its deadline. */
    interface Waiter extends Runnable {
        long getDeadlineNanos();
    }

    private List<Waiter> waiters = List.of();

    void add(Waiter waiter) {
        if (waiters.isEmpty()) {
            waiters = new ArrayList<>();
        }
        waiters.add(waiter);
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    /** Resumes the current waiters in arrival order. */
    void resumeAll() {
        List<Waiter> resumed = waiters;
        waiters = List.of();
        for (int i = 0; i < resumed.size(); i++) {
            resumed.get(i).run();
        }
    }

    void resumeExpired(long nowNanos) {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> expired = new ArrayList<>();
        waiters.removeIf(waiter -> nowNanos - waiter.getDeadlineNanos() >= 0 && expired.add(waiter));
        expired.forEach(Waiter::run);
    }
}
