package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Snapshot;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares the stored elements that a transaction has changed with those of the latest snapshot, and fails as retryable if a search
 * would differ. {@link SearchComparison} misses an element that matches only with the transaction's own writes.
 */
final class WrittenElementComparison {
    private static final int MAX_CONCURRENT_READ_COUNT = 512;
    private static final VertexQuery WHOLE_VERTEX = new VertexQuery(List.of(), List.of(), true, null);

    private final Snapshot snapshot;
    private final WriteState state;

    WrittenElementComparison(Snapshot snapshot, WriteState state) {
        this.snapshot = snapshot;
        this.state = state;
    }

    /** @param isSameResult takes a vertex that {@code search} finds at both snapshots, each with the transaction's writes */
    CompletableFuture<Void> compareVertices(
            Collection<ElementId> candidates,
            VertexSearch search,
            BiPredicate<VertexRecord, VertexRecord> isSameResult) {
        List<ElementId> ids = candidates.stream()
                .filter(id -> passesChangedKeys(state.writes().findVertexChange(id), search))
                .toList();
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return state.cache()
                .readVertices(ids, true)
                .thenAcceptBoth(
                        snapshot.openLatest().thenCompose(latest -> latest.readVertices(ids, WHOLE_VERTEX)),
                        (stored, latest) -> {
                            for (int index = 0; index < ids.size(); index++) {
                                VertexRecord hit = findHit(ids.get(index), stored.get(index), search);
                                VertexRecord latestHit = findHit(ids.get(index), latest.get(index), search);
                                requireUnchanged(
                                        hit == null
                                                ? latestHit == null
                                                : latestHit != null && isSameResult.test(hit, latestHit));
                            }
                        });
    }

    /** Returns whether {@code search} tests or sorts by a key that {@code change} writes to a stored vertex, and those keys pass. */
    private static boolean passesChangedKeys(@Nullable VertexChange change, VertexSearch search) {
        if (change == null || change.hidesStored()) {
            return false;
        }
        List<PropertyFilter> affectedFilters = search.query.filters().stream()
                .filter(filter -> change.properties.containsKey(filter.key()))
                .toList();
        VertexRecord written = new VertexRecord(change.id, "", change.properties);
        return affectedFilters.isEmpty()
                ? search.order != null && change.properties.containsKey(search.order.key())
                : affectedFilters.stream().allMatch(filter -> filter.test(written));
    }

    private @Nullable VertexRecord findHit(ElementId id, @Nullable VertexRecord stored, VertexSearch search) {
        VertexRecord current = state.applyWrites(id, stored, search.query);
        return current != null && search.accepts(current) ? current : null;
    }

    /** Compares edges whole, like the scan for {@code labels} and {@code filters} does. */
    CompletableFuture<?> compareEdges(List<String> labels, List<PropertyFilter> filters) {
        Map<List<?>, Set<EdgeRecord>> edgesByPair = state.writes().getEdgeChanges().stream()
                .filter(change -> labels.isEmpty() || labels.contains(change.key.label()))
                .filter(change -> passesChangedKeys(change.stored, change.current, filters))
                .map(change -> Objects.requireNonNull(change.stored))
                .collect(Collectors.groupingBy(
                        edge -> List.of(
                                edge.key().outVertex(),
                                edge.key().label(),
                                edge.key().inVertex()),
                        LinkedHashMap::new,
                        Collectors.toSet()));
        return edgesByPair.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : snapshot.openLatest()
                        .thenCompose(latest -> compareEdgeGroups(latest, List.copyOf(edgesByPair.values())));
    }

    /** Returns whether {@code filters} test a changed key, and {@code current} passes all that do. */
    private static boolean passesChangedKeys(
            @Nullable EdgeRecord stored, @Nullable EdgeRecord current, List<PropertyFilter> filters) {
        if (stored == null || current == null) {
            return false;
        }
        List<PropertyFilter> affectedFilters = filters.stream()
                .filter(filter -> !Objects.equals(
                        stored.properties().get(filter.key()),
                        current.properties().get(filter.key())))
                .toList();
        return !affectedFilters.isEmpty() && affectedFilters.stream().allMatch(filter -> filter.test(current));
    }

    /** Reads the list of each group of parallel edges once, and {@link #MAX_CONCURRENT_READ_COUNT} lists at a time. */
    private static CompletableFuture<?> compareEdgeGroups(Snapshot latest, List<Set<EdgeRecord>> groups) {
        int count = Math.min(groups.size(), MAX_CONCURRENT_READ_COUNT);
        return count == 0
                ? CompletableFuture.completedFuture(null)
                : Futures.collectAll(groups.subList(0, count).stream()
                                .map(group -> compareParallelEdges(latest, group))
                                .toList())
                        .thenCompose(_ -> compareEdgeGroups(latest, groups.subList(count, groups.size())));
    }

    private static CompletableFuture<Void> compareParallelEdges(Snapshot latest, Set<EdgeRecord> stored) {
        EdgeKey key = stored.iterator().next().key();
        return latest.readEdges(List.of(key.outVertex()), EdgeOverlay.createParallelEdgeQuery(key))
                .thenCompose(pages -> pages.getFirst()
                        .mapPages(
                                edges -> edges.stream().filter(stored::contains).toList())
                        .collectItems(stored.size()))
                .thenAccept(equalEdges -> requireUnchanged(equalEdges.size() == stored.size()));
    }

    private static void requireUnchanged(boolean isUnchanged) {
        if (!isUnchanged) {
            throw SearchComparison.createChangedResultError();
        }
    }
}
