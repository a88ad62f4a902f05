package io.stratagraph.transaction.read;

import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A part of a result that is read on demand. A page may be empty and still have a successor.
 *
 * @param continuation reads the next page, on the event loop; null on the last page. Only that of an adjacency list
 *     may be called more than once
 */
public record Page<T>(List<T> items, @Nullable Supplier<CompletableFuture<Page<T>>> continuation) {
    public static <T> Page<T> ofLast(List<T> items) {
        return new Page<>(items, null);
    }

    /** Returns the items of {@code firstPages} and of all their successors, in no particular order. */
    public static <T> Page<T> concatenate(List<Page<T>> firstPages) {
        List<T> items = firstPages.stream().flatMap(page -> page.items.stream()).toList();
        List<Page<T>> unfinished = firstPages.stream().filter(Page::hasNext).toList();
        return unfinished.isEmpty()
                ? ofLast(items)
                : new Page<>(
                        items,
                        () -> Futures.collectAll(
                                        unfinished.stream().map(Page::readNext).toList())
                                .thenApply(Page::concatenate));
    }

    public boolean hasNext() {
        return continuation != null;
    }

    /** Reads the next page, which is empty if this is the last. */
    public CompletableFuture<Page<T>> readNext() {
        return continuation == null ? CompletableFuture.completedFuture(ofLast(List.of())) : continuation.get();
    }

    /** Applies {@code function} to the items of this page now, and to those of each later page when it arrives. */
    public <R> Page<R> mapPages(Function<List<T>, List<R>> function) {
        return new Page<>(
                function.apply(items), hasNext() ? () -> readNext().thenApply(next -> next.mapPages(function)) : null);
    }

    /** Passes this page and its successors to {@code visitor} until it returns false or the pages end. */
    public CompletableFuture<Void> visitPages(Predicate<List<T>> visitor) {
        return visitor.test(items) && hasNext()
                ? readNext().thenCompose(next -> next.visitPages(visitor))
                : CompletableFuture.completedFuture(null);
    }

    /** Returns the first {@code limit} items of this page and its successors. */
    public CompletableFuture<List<T>> collectItems(int limit) {
        List<T> collected = new ArrayList<>();
        return visitPages(batch -> {
                    collected.addAll(batch.subList(0, Math.min(batch.size(), limit - collected.size())));
                    return collected.size() < limit;
                })
                .thenApply(visited -> collected);
    }

    /**
     * Adds {@code additions} to these pages. With an {@code order}, by which the pages must be sorted, the result is
     * sorted; without one, the additions come first.
     */
    public Page<T> mergeItems(List<T> additions, @Nullable Comparator<T> order) {
        if (additions.isEmpty()) {
            return this;
        }
        List<T> merged = new ArrayList<>();
        List<T> later = new ArrayList<>();
        for (T addition : additions) {
            boolean isLater =
                    order != null && hasNext() && (items.isEmpty() || order.compare(addition, items.getLast()) > 0);
            (isLater ? later : merged).add(addition);
        }
        merged.addAll(items);
        if (order != null) {
            merged.sort(order);
        }
        return new Page<>(merged, hasNext() ? () -> readNext().thenApply(next -> next.mergeItems(later, order)) : null);
    }
}
