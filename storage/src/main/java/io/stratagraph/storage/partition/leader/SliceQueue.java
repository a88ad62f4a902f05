package io.stratagraph.storage.partition.leader;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs jobs in slices, one per task. Short jobs run concurrently, and long ones in the order of their arrival: the lock tests of later
 * prepares become unnecessary once an earlier large one has ended, so sharing the time equally would delay all of them.
 */
final class SliceQueue {
    static final int MAX_CONCURRENT_SLICE_COUNT = 8;

    private final Executor executor;
    private final Deque<BooleanSupplier> longJobs = new ArrayDeque<>();

    SliceQueue(Executor executor) {
        this.executor = executor;
    }

    /** Calls {@code job} in later tasks until it returns false. */
    void addJob(BooleanSupplier job) {
        scheduleShortJob(job, 0);
    }

    private void scheduleShortJob(BooleanSupplier job, int sliceCount) {
        if (sliceCount < MAX_CONCURRENT_SLICE_COUNT) {
            executor.execute(() -> {
                if (job.getAsBoolean()) {
                    scheduleShortJob(job, sliceCount + 1);
                }
            });
            return;
        }
        longJobs.addLast(job);
        if (longJobs.size() == 1) {
            executor.execute(this::runLongJob);
        }
    }

    private void runLongJob() {
        if (!longJobs.getFirst().getAsBoolean()) {
            longJobs.removeFirst();
        }
        if (!longJobs.isEmpty()) {
            executor.execute(this::runLongJob);
        }
    }
}
