package io.stratagraph.storage.partition.lock;

import java.util.ArrayList;
import java.util.List;

/** Requests that wait for one event. A resumed request checks all of its conditions again, so waking early is safe. */
public final class WaitList {
    /** A request that gives up when it runs after its deadline. */
    public interface Waiter extends Runnable {
        long getDeadlineNanos();
    }

    private List<Waiter> waiters = List.of();

    public void add(Waiter waiter) {
        if (waiters.isEmpty()) {
            waiters = new ArrayList<>();
        }
        waiters.add(waiter);
    }

    public boolean isEmpty() {
        return waiters.isEmpty();
    }

    public void moveTo(WaitList other) {
        for (int i = 0; i < waiters.size(); i++) {
            other.add(waiters.get(i));
        }
        waiters = List.of();
    }

    /** Resumes the current waiters in arrival order. */
    public void resumeAll() {
        List<Waiter> resumed = waiters;
        waiters = List.of();
        for (int i = 0; i < resumed.size(); i++) {
            resumed.get(i).run();
        }
    }

    public void resumeExpired(long nowNanos) {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> expired = new ArrayList<>();
        waiters.removeIf(waiter -> nowNanos - waiter.getDeadlineNanos() >= 0 && expired.add(waiter));
        expired.forEach(Waiter::run);
    }
}
