package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.search.IndexClient;
import io.stratagraph.transaction.search.SearchCursor;
import io.stratagraph.transaction.search.SearchPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs a search by index at a snapshot, whose storage verifies the candidates. Edges take the form that {@link IndexedEdges} gives them. */
final class IndexPages {
    static final int MAX_PAGE_SIZE = 4096;

    private IndexPages() {}

    /**
     * Returns the results of {@code plan}, with at least {@code propertyKeys}, or all if that is null.
     *
     * @param pageSizes maps the size of a page to that of the next
     */
    static CompletableFuture<Page<VertexRecord>> readFirstPage(
            IndexClient indexClient,
            Snapshot source,
            SearchPlan plan,
            @Nullable List<String> propertyKeys,
            int expectedCount,
            IntUnaryOperator pageSizes) {
        source.getCounters().countRoundTrip();
        SearchCursor cursor = indexClient.openCursor(
                plan,
                source.getTimestamp(),
                propertyKeys,
                (ids, query, readsAll) -> Futures.callSafely(() -> {
                    source.getContext().throwIfCancelled();
                    return readCandidates(source, plan, ids, query, readsAll);
                }));
        return readPage(cursor, expectedCount, pageSizes);
    }

    /** Reads the elements with the posting ids {@code ids}, as a {@link VertexReader} does. */
    static CompletableFuture<List<@Nullable VertexRecord>> readCandidates(
            Snapshot source, SearchPlan plan, List<ElementId> ids, VertexQuery query, boolean readsAll) {
        if (plan.findsEdges()) {
            return EdgeCandidates.readRecords(source, ids, query, readsAll);
        }
        return readsAll ? source.readVertices(ids, query) : source.readLeadingVertices(ids, query);
    }

    private static CompletableFuture<Page<VertexRecord>> readPage(
            SearchCursor cursor, int expectedCount, IntUnaryOperator pageSizes) {
        int pageSize = Math.clamp(expectedCount, 1, MAX_PAGE_SIZE);
        return cursor.next(pageSize)
                .thenApply(records -> records.isEmpty() || cursor.isExhausted()
                        ? Page.ofLast(records)
                        : new Page<>(records, () -> readPage(cursor, pageSizes.applyAsInt(pageSize), pageSizes)));
    }
}
