package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Merges a transaction's buffered writes into edge reads.
 *
 * <p>A read returns the edges that were changed before it started from the write set, and skips their stored versions.
 * An edge that is first changed while the read is paging stays at its stored position, in its current version. So no
 * edge appears twice, and a traversal that adds edges to the list that it reads terminates.
 */
final class EdgeOverlay {

    private final SnapshotCache cache;
    private final WriteSet writes;

    EdgeOverlay(WriteState state) {
        this.cache = state.cache();

        this.writes = state.writes();
    }

    /** Returns the first page of whole edges at each of {@code ids}. */
    CompletableFuture<List<Page<EdgeRecord>>> readEdges(List<ElementId> ids, AdjacencyQuery query) {
        int startSequence = writes.getEdgeChanges().size();
        boolean isAffected = ids.stream().anyMatch(id -> writes.affectsAdjacency(id, query.direction()));
        AdjacencyQuery storedQuery = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                query.neighbor(),
                query.filters(),
                query.order(),
                isAffected ? getStoredLimit(ids, query) : query.limit(),
                AdjacencyQuery.Output.EDGES,
                null);
        List<List<EdgeRecord>> ownEdges = new ArrayList<>(ids.size());
        for (ElementId id : ids) {
            ownEdges.add(
                    isAffected
                            ? selectCurrent(writes.getEdgeChanges(id, query.direction()), query::matches)
                            : List.of());
        }
        return cache.readEdges(ids, storedQuery).thenCompose(storedPages -> {
            List<CompletableFuture<Page<EdgeRecord>>> pages = new ArrayList<>(ids.size());
            for (int index = 0; index < ids.size(); index++) {
                Page<EdgeRecord> stored =
                        storedPages.get(index).mapPages(edges -> applyChanges(edges, startSequence, query::matches));
                pages.add(
                        isAffected
                                ? mergePages(stored, ownEdges.get(index), query)
                                : CompletableFuture.completedFuture(stored));
            }
            return Futures.collectAll(pages);
        });
    }

    /** Returns the query at the out-vertex of {@code key} for that edge and its parallel edges. */
    static AdjacencyQuery createParallelEdgeQuery(EdgeKey key) {
        return new AdjacencyQuery(
                Direction.OUT,
                List.of(key.label()),
                key.inVertex(),
                List.of(),
                null,
                AdjacencyQuery.NO_LIMIT,
                AdjacencyQuery.Output.EDGES,
                null);
    }

    /** Returns the edges of the whole graph that {@code search} finds. */
    CompletableFuture<Page<EdgeRecord>> findEdges(VertexFinder finder, EdgeSearch search, int expectedCount) {
        int startSequence = writes.getEdgeChanges().size();
        List<EdgeRecord> ownEdges = selectCurrent(writes.getEdgeChanges(), search::matches);
        return finder.findStoredEdges(search, expectedCount)
                .thenApply(page -> page.mapPages(edges -> applyChanges(edges, startSequence, search::matches))
                        .mergeItems(ownEdges, null));
    }

    /** Raises the limit by the number of stored edges that buffered writes may hide at one of {@code ids}. */
    private int getStoredLimit(List<ElementId> ids, AdjacencyQuery query) {
        if (writes.hasDroppedVertex()) {
            return AdjacencyQuery.NO_LIMIT;
        }
        long hiddenCount = 0;
        for (ElementId id : ids) {
            List<EdgeChange> changes = writes.getEdgeChanges(id, query.direction());
            hiddenCount = Math.max(
                    hiddenCount,
                    changes.stream()
                            .filter(change -> change.stored != null || change.key.supplied())
                            .count());
        }
        return (int) Math.min(AdjacencyQuery.NO_LIMIT, query.limit() + hiddenCount);
    }

    private static CompletableFuture<Page<EdgeRecord>> mergePages(
            Page<EdgeRecord> stored, List<EdgeRecord> ownEdges, AdjacencyQuery query) {
        PropertyOrder order = query.order();
        Page<EdgeRecord> merged = stored.mergeItems(ownEdges, order == null ? null : order.createEdgeComparator());
        return query.limit() == AdjacencyQuery.NO_LIMIT
                ? CompletableFuture.completedFuture(merged)
                : merged.collectItems(query.limit()).thenApply(Page::ofLast);
    }

    private List<EdgeRecord> applyChanges(List<EdgeRecord> stored, int startSequence, Predicate<EdgeRecord> filter) {
        if (writes.isEmpty()) {
            return stored;
        }
        List<EdgeRecord> visible = new ArrayList<>(stored.size());
        for (EdgeRecord edge : stored) {
            EdgeChange change = writes.findEdgeChange(edge.key());
            if (change == null) {
                if (!writes.hasDroppedEndpoint(edge.key())) {
                    visible.add(edge);
                }
            } else if (change.sequence >= startSequence && change.current != null && filter.test(change.current)) {
                visible.add(change.current);
            }
        }
        return visible;
    }

    private static List<EdgeRecord> selectCurrent(List<EdgeChange> changes, Predicate<EdgeRecord> filter) {
        List<EdgeRecord> edges = new ArrayList<>();
        for (EdgeChange change : changes) {
            if (change.current != null && filter.test(change.current)) {
                edges.add(change.current);
            }
        }
        return edges;
    }
}
