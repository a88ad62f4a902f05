package io.stratagraph.storage.partition;

import java.util.ArrayList;
import java.util.List;

/** Requests that wait for one event. A resumed request checks all of its conditions again, so waking early is safe. */
final class WaitList {
    private List<Runnable> waiters = List.of();

    void add(Runnable waiter) {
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
        List<Runnable> resumed = waiters;
        waiters = List.of();
        for (int i = 0; i < resumed.size(); i++) {
            resumed.get(i).run();
        }
    }
}
