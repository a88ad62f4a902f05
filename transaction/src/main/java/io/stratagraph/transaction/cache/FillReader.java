package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the bases of entries with the ordinary reads of a snapshot. A base is empty if the value is too large to cache. */
record FillReader(Snapshot snapshot) {
    /** The estimate of a decoded record is at most about this many times its packed size. */
    private static final int MAX_DECODED_BYTES = 32 * CacheUpdater.MAX_BASE_BYTES;

    /** Returns the bases of the first of {@code ids}. */
    CompletableFuture<List<Optional<Slice>>> readRows(List<ElementId> ids) {
        return snapshot.readLeadingVertices(ids, VertexQuery.WHOLE)
                .thenApply(rows -> rows.stream()
                        .map(row -> row != null && RecordSizes.estimateVertexBytes(row) > MAX_DECODED_BYTES
                                ? Optional.<Slice>empty()
                                : Optional.of(CachedRow.encode(row)))
                        .toList());
    }

    CompletableFuture<List<Optional<Slice>>> readLists(List<ElementId> ids, Fill.ListShape shape) {
        String orderKey = snapshot.getSchema().edgeOrders().stream()
                .filter(order -> order.label().equals(shape.label()))
                .map(EdgeOrder::property)
                .findFirst()
                .orElse(null);
        return snapshot.readEdges(ids, createQuery(shape, null, shape.maxLength()))
                .thenCompose(pages -> Futures.collectAll(IntStream.range(0, ids.size())
                        .mapToObj(index -> collectEdges(pages.get(index))
                                .thenCompose(edges -> edges.isEmpty()
                                        ? CompletableFuture.completedFuture(Optional.<Slice>empty())
                                        : completeList(ids.get(index), shape, orderKey, edges.get())))
                        .toList()));
    }

    /** An unordered read returns any edges, so a truncated list takes those with {@code orderKey} from an ordered read. */
    private CompletableFuture<Optional<Slice>> completeList(
            ElementId id, Fill.ListShape shape, @Nullable String orderKey, List<EdgeRecord> edges) {
        boolean isTruncated = edges.size() >= shape.maxLength();
        List<EdgeRecord> kept = new ArrayList<>(edges);
        if (!isTruncated
                || orderKey == null
                || !kept.removeIf(edge -> edge.properties().containsKey(orderKey))) {
            return CompletableFuture.completedFuture(
                    Optional.of(CachedList.create(kept, shape.direction(), isTruncated, orderKey)
                            .encode()));
        }
        AdjacencyQuery query = createQuery(shape, new PropertyOrder(orderKey, true), edges.size() - kept.size());
        return snapshot.readEdges(List.of(id), query)
                .thenCompose(pages -> collectEdges(pages.getFirst()))
                .thenApply(ordered -> ordered.map(first -> {
                    kept.addAll(first);
                    return CachedList.create(kept, shape.direction(), true, orderKey)
                            .encode();
                }));
    }

    private static AdjacencyQuery createQuery(Fill.ListShape shape, @Nullable PropertyOrder order, int limit) {
        return new AdjacencyQuery(
                shape.direction(),
                List.of(shape.label()),
                null,
                List.of(),
                order,
                limit,
                AdjacencyQuery.Output.EDGES,
                null);
    }

    /** Returns the edges of all pages, or nothing if they are too large. */
    private static CompletableFuture<Optional<List<EdgeRecord>>> collectEdges(Page<EdgeRecord> firstPage) {
        List<EdgeRecord> edges = new ArrayList<>();
        return firstPage
                .visitPages(page -> {
                    edges.addAll(page);
                    return !isOversized(edges);
                })
                .thenApply(_ -> isOversized(edges) ? Optional.empty() : Optional.of(edges));
    }

    private static boolean isOversized(List<EdgeRecord> edges) {
        return edges.stream().mapToLong(RecordSizes::estimateEdgeBytes).sum() > MAX_DECODED_BYTES;
    }
}
