package io.stratagraph.runtime;

/** Handle of a scheduled task. */
@FunctionalInterface
public interface Cancellable {
    /** Prevents every later run of the task. Must be called on the loop; repeated calls have no effect. */
    void cancel();
}
