package io.stratagraph.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Compares the pages of a search with those of the same search at a later snapshot, as far as the caller reads them. */
final class SearchComparison<T> {
    private final BiPredicate<T, T> isSameResult;

    /** The results at the later snapshot that are read and not yet compared. */
    private final Deque<T> buffered;

    private SearchComparison(BiPredicate<T, T> isSameResult, List<T> firstItems) {
        this.isSameResult = isSameResult;
        this.buffered = new ArrayDeque<>(firstItems);
    }

    /**
     * Returns the pages of {@code search} at {@code snapshot}. A page fails as retryable if the latest snapshot has other results.
     *
     * @param isSameResult takes a result at {@code snapshot} and the one in its position at the latest snapshot
     */
    static <T> CompletableFuture<Page<T>> searchAndCompare(
            Snapshot snapshot, Function<Snapshot, CompletableFuture<Page<T>>> search, BiPredicate<T, T> isSameResult) {
        CompletableFuture<Page<T>> stored = search.apply(snapshot);
        return snapshot.openLatest()
                .thenCompose(search)
                .thenCompose(latest -> stored.thenCompose(
                        page -> new SearchComparison<>(isSameResult, latest.items()).comparePages(page, latest)));
    }

    static StratagraphException createChangedResultError() {
        return StratagraphException.retryable(
                "The result of a search has changed since the transaction began; run the transaction again");
    }

    private CompletableFuture<Page<T>> comparePages(Page<T> page, Page<T> latest) {
        int requiredCount = page.items().size() + (page.hasNext() ? 0 : 1);
        if (buffered.size() < requiredCount && latest.hasNext()) {
            return latest.readNext().thenCompose(next -> {
                buffered.addAll(next.items());
                return comparePages(page, next);
            });
        }
        boolean isEqual = true;
        for (T result : page.items()) {
            isEqual &= !buffered.isEmpty() && isSameResult.test(result, buffered.removeFirst());
        }
        if (!isEqual || (!page.hasNext() && !buffered.isEmpty())) {
            return CompletableFuture.failedFuture(createChangedResultError());
        }
        return CompletableFuture.completedFuture(new Page<>(
                page.items(),
                page.hasNext() ? () -> page.readNext().thenCompose(next -> comparePages(next, latest)) : null));
    }
}
