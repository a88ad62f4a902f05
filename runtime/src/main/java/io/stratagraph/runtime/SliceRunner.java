package io.stratagraph.runtime;

import io.stratagraph.runtime.work.ResumableTask;
import io.stratagraph.runtime.work.WorkClass;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Implements {@link EventLoop#runInSlices}: each slice queues the next one. Cancelling the future stops the task. */
record SliceRunner(
        EventLoop loop, Supplier<WorkClass> workClass, ResumableTask task, CompletableFuture<Void> completion)
        implements Runnable {
    static CompletableFuture<Void> start(EventLoop loop, Supplier<WorkClass> workClass, ResumableTask task) {
        SliceRunner runner = new SliceRunner(loop, workClass, task, new CompletableFuture<>());
        loop.execute(workClass.get(), runner);
        return runner.completion;
    }

    @Override
    public void run() {
        try {
            if (completion.isDone() || task.runSlice(loop.getSliceWorkUnits())) {
                completion.complete(null);
            } else {
                loop.execute(workClass.get(), this);
            }
        } catch (RuntimeException e) {
            completion.completeExceptionally(e);
        }
    }
}
