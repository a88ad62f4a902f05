package io.stratagraph.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Helpers for futures that complete on an {@link EventLoop}. */
public final class Futures {
    private Futures() {}

    /** Returns {@code error} without the wrappers that {@link CompletableFuture} adds. */
    public static Throwable unwrap(Throwable error) {
        Throwable current = error;
        while ((current instanceof CompletionException || current instanceof ExecutionException)
                && current.getCause() != null) {
            current = current.getCause();
        }
        return current;
    }

    /** Returns the results in order once all {@code futures} have completed, or one of their failures. */
    public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(ignored -> {
                    List<T> results = new ArrayList<>(futures.size());
                    for (CompletableFuture<T> future : futures) {
                        results.add(future.join());
                    }
                    return results;
                });
    }

    /** Completes {@code target} with the result or the unwrapped failure of {@code source}. */
    public static <T> void forward(CompletableFuture<? extends T> source, CompletableFuture<T> target) {
        source.whenComplete((result, error) -> {
            if (error == null) {
                target.complete(result);
            } else {
                target.completeExceptionally(unwrap(error));
            }
        });
    }

    /** Calls {@code operation} and turns an exception that it throws into a failed future. */
    public static <T> CompletableFuture<T> callSafely(Supplier<CompletableFuture<T>> operation) {
        try {
            return operation.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Starts {@code operation} on {@code target}, and returns a future that completes on {@code caller}. */
    public static <T> CompletableFuture<T> callAcrossLoops(
            EventLoop caller, EventLoop target, Supplier<CompletableFuture<T>> operation) {
        return callOnLoop(target, operation).whenCompleteAsync((_, _) -> {}, caller);
    }

    /** Starts {@code operation} on {@code loop}. Thread-safe; the caller may block on the result off the loop. */
    public static <T> CompletableFuture<T> callOnLoop(EventLoop loop, Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> forward(callSafely(operation), result));
        return result;
    }
}
