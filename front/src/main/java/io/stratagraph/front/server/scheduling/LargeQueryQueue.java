package io.stratagraph.front.server.scheduling;

import io.stratagraph.runtime.work.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Orders the runnable background tasks of the queries that hold much memory, so that those finish one after another. In
 * round-robin order they would all reach their peak together. It never leaves the loop idle. Confined to the lane's loop.
 */
final class LargeQueryQueue {
    static final long MIN_LARGE_BYTES = 4 << 20;

    /** One in this many tasks is the one that has waited longest, so no query starves. */
    static final int FAIR_TASK_INTERVAL = 8;

    private record QueuedTask(RequestContext request, Runnable task) {}

    private final Executor backgroundExecutor;
    private final List<QueuedTask> tasks = new ArrayList<>();
    private boolean isScheduled;
    private long startedCount;

    LargeQueryQueue(Executor backgroundExecutor) {
        this.backgroundExecutor = backgroundExecutor;
    }

    void submitTask(RequestContext request, Runnable task) {
        if (request.getMemory().getReservedBytes() < MIN_LARGE_BYTES) {
            backgroundExecutor.execute(task);
        } else {
            tasks.add(new QueuedTask(request, task));
            scheduleNextTask();
        }
    }

    private void scheduleNextTask() {
        if (!isScheduled && !tasks.isEmpty()) {
            isScheduled = true;
            backgroundExecutor.execute(this::runNextTask);
        }
    }

    private void runNextTask() {
        try {
            tasks.remove(++startedCount % FAIR_TASK_INTERVAL == 0 ? 0 : findMostAdvanced())
                    .task
                    .run();
        } finally {
            isScheduled = false;
            scheduleNextTask();
        }
    }

    /** Returns the index of the first task of the query that has done the most work. */
    private int findMostAdvanced() {
        int bestIndex = 0;
        for (int index = 1; index < tasks.size(); index++) {
            if (tasks.get(index).request.getWorkUnits()
                    > tasks.get(bestIndex).request.getWorkUnits()) {
                bestIndex = index;
            }
        }
        return bestIndex;
    }
}
