package io.stratagraph.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.protocol.index.SearchResponse;
import io.stratagraph.runtime.Futures;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The searches that wait for a replica to become fresh at their snapshots, in the order of arrival. */
final class SearchQueue {
    private static final int MAX_SEARCH_COUNT = 8192;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Waiter(SearchRequest request, long deadlineNanos, CompletableFuture<SearchResponse> response) {}

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    /** At most the snapshot of every waiter. Each pull calls {@link #serve}, but only the last one of a round can serve any. */
    private long minTimestamp = Long.MAX_VALUE;

    CompletableFuture<SearchResponse> add(SearchRequest request, long nowNanos) {
        if (waiters.size() >= MAX_SEARCH_COUNT) {
            throw StratagraphException.retryable("maxSearchCount=%d searches are waiting".formatted(MAX_SEARCH_COUNT));
        }
        Waiter waiter = new Waiter(request, nowNanos + TIMEOUT_NANOS, new CompletableFuture<>());
        addWaiter(waiter);
        return waiter.response();
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    /** Serves the searches whose snapshot is at most {@code freshTimestamp}, and fails those that have timed out. */
    void serve(
            long freshTimestamp, long nowNanos, Function<SearchRequest, CompletableFuture<SearchResponse>> searcher) {
        if (isEmpty()
                || (freshTimestamp < minTimestamp
                        && nowNanos - waiters.element().deadlineNanos() < 0)) {
            return;
        }
        minTimestamp = Long.MAX_VALUE;
        for (int remaining = waiters.size(); remaining > 0; remaining--) {
            Waiter waiter = waiters.remove();
            if (waiter.request().readTimestamp() <= freshTimestamp) {
                try {
                    Futures.forward(searcher.apply(waiter.request()), waiter.response());
                } catch (RuntimeException e) {
                    waiter.response().completeExceptionally(e);
                }
            } else if (nowNanos - waiter.deadlineNanos() >= 0) {
                waiter.response()
                        .completeExceptionally(StratagraphException.retryable(
                                "a partition did not confirm readTimestamp=%d; freshTimestamp=%d"
                                        .formatted(waiter.request().readTimestamp(), freshTimestamp)));
            } else {
                addWaiter(waiter);
            }
        }
    }

    void failAll(StratagraphException error) {
        while (!waiters.isEmpty()) {
            waiters.remove().response().completeExceptionally(error);
        }
    }

    private void addWaiter(Waiter waiter) {
        waiters.add(waiter);
        minTimestamp = Math.min(minTimestamp, waiter.request().readTimestamp());
    }
}
