package io.stratagraph.runtime.work;

/** Work that is too long for one task on an event loop, and so runs in slices between other tasks. */
@FunctionalInterface
public interface ResumableTask {
    /**
     * Does about {@code workUnits} of work, but always some, and returns whether the task has finished. A unit is one key,
     * edge or row that is visited, or 256 bytes that are copied. Slices count units because simulated time stands still
     * within a task.
     */
    boolean runSlice(int workUnits);
}
