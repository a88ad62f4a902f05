package io.stratagraph.transaction.read;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads single pages of {@code query} on demand, with the items that {@code itemsOf} selects. */
record ListReader<T>(Snapshot snapshot, AdjacencyQuery query, Function<AdjacencyPage, List<T>> itemsOf) {
    /** Reads the page at {@code cursor}, or the first if that is null. */
    CompletableFuture<Page<T>> readPage(ElementId id, byte @Nullable [] cursor) {
        return snapshot.readPages(List.of(id), this, cursor).thenApply(List::getFirst);
    }

    Supplier<CompletableFuture<Page<T>>> createContinuation(ElementId id, byte @Nullable [] cursor) {
        return () -> readPage(id, cursor);
    }
}
