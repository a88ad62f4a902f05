package io.stratagraph.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs the tasks of one phase of a long job on a bounded number of threads, and reports its progress. */
public final class ParallelTasks {
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);

    /** One of the tasks of a phase. */
    public interface Task<R> {
        R runTask(int taskIndex) throws IOException;
    }

    private ParallelTasks() {}

    /**
     * Returns the results in the order of the tasks. The first failure interrupts the other tasks, and is thrown once they have ended.
     *
     * @param progressListener receives the number of finished tasks every few seconds, on the calling thread
     */
    public static <R> List<R> runTasks(int taskCount, int threadCount, Task<R> task, IntConsumer progressListener)
            throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            CompletionService<R> completions = new ExecutorCompletionService<>(executor);
            List<Future<R>> results = IntStream.range(0, taskCount)
                    .mapToObj(index -> completions.submit(() -> task.runTask(index)))
                    .toList();
            try {
                awaitTasks(completions, taskCount, progressListener);
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException cause -> throw cause;
                    case RuntimeException cause -> throw cause;
                    case Error cause -> throw cause;
                    case null, default -> throw new IllegalStateException("A task failed", e);
                }
            } finally {
                executor.shutdownNow();
            }
            return results.stream().map(Future::resultNow).toList();
        }
    }

    private static void awaitTasks(CompletionService<?> completions, int taskCount, IntConsumer progressListener)
            throws ExecutionException, InterruptedException {
        long reportNanos = System.nanoTime() + PROGRESS_PERIOD.toNanos();
        int finishedCount = 0;
        while (finishedCount < taskCount) {
            Future<?> finished = completions.poll(reportNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (finished == null) {
                progressListener.accept(finishedCount);
                reportNanos = System.nanoTime() + PROGRESS_PERIOD.toNanos();
            } else {
                finished.get();
                finishedCount++;
            }
        }
    }
}
