package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.search.IndexClient;
import io.stratagraph.transaction.search.SearchCursor;
import io.stratagraph.transaction.search.SearchPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The index searches of one transaction, repeated at exactly its commit timestamp while it is prepared. They are reads like any other:
 * they wait for the pending writes of their candidates, and make later writes commit above that timestamp.
 *
 * <p>The elements that the transaction writes are skipped, since their reads would wait for the transaction itself. {@link
 * #listAddedConditions} covers such vertices instead, and a write of an edge has its own condition.
 */
final class SearchRefresh {
    /** The locks are held while the candidates are read. */
    private static final int MAX_CANDIDATE_COUNT = 1_000;

    private static final int FIRST_ORDERED_PAGE_SIZE = 16;

    /** The searches have more than {@link #MAX_CANDIDATE_COUNT} candidates, or one in a list of edges that the transaction has locked. */
    static final class CandidateLimitException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private record Search(SearchCondition condition, SearchPlan plan, List<String> testedKeys) {
        /** A vertex with several values may be ordered before the others, so it does not end the range. */
        boolean isPastBound(VertexRecord vertex) {
            ReadCondition.AdjacencyRange.Bound bound = condition.bound();
            return bound != null && vertex.getValues(bound.key()).size() == 1 && !condition.matches(vertex);
        }

        boolean hasSameTestedValues(VertexRecord vertex, @Nullable VertexRecord earlier) {
            return earlier != null
                    && earlier.label().equals(vertex.label())
                    && testedKeys.stream()
                            .allMatch(key -> earlier.getValues(key).equals(vertex.getValues(key)));
        }
    }

    private final IndexClient indexClient;
    private final WriteSet writes;
    private final List<Search> searches;

    private SearchRefresh(IndexClient indexClient, WriteSet writes, List<Search> searches) {
        this.indexClient = indexClient;
        this.writes = writes;
        this.searches = searches;
    }

    /** Returns null unless an index serves each of {@code conditions}. */
    static @Nullable SearchRefresh tryPlan(
            IndexClient indexClient, GraphTransaction transaction, List<SearchCondition> conditions) {
        List<Search> searches = new ArrayList<>();
        for (SearchCondition condition : conditions) {
            SearchPlan plan = planSearch(transaction, condition);
            if (plan == null) {
                return null;
            }
            // The filters of an ordered search and of a term search include a test for their key.
            searches.add(new Search(
                    condition,
                    plan,
                    condition.filters().stream()
                            .map(PropertyFilter::key)
                            .distinct()
                            .toList()));
        }
        return new SearchRefresh(indexClient, transaction.getWriteState().writes(), searches);
    }

    private static @Nullable SearchPlan planSearch(GraphTransaction transaction, SearchCondition condition) {
        if (condition.testsEveryKey()) {
            return null;
        }
        if (condition.findsEdges()) {
            List<SearchPlan> plans =
                    transaction.getReader().planEdgeSearch(condition.labels(), condition.filters()).plans;
            return plans.size() == 1 ? plans.getFirst() : null;
        }
        VertexFinder finder = transaction.finder;
        if (condition.termFilter() != null) {
            Map<String, String> parameters =
                    new HashMap<>(condition.termFilter().toParameters());
            condition.labels().forEach(label -> parameters.put("label", label));
            return finder.planTermSearch(parameters).indexPlan;
        }
        ReadCondition.AdjacencyRange.Bound bound = condition.bound();
        VertexSearch search = finder.planSearch(
                new VertexQuery(condition.labels(), condition.filters(), true, null),
                bound == null ? null : new PropertyOrder(bound.key(), !bound.isUpper()),
                bound != null);
        return search == null ? null : search.indexPlan;
    }

    /**
     * Returns what the prepares must validate besides {@code conditions}, for each stored vertex whose properties the transaction writes.
     *
     * <ul>
     *   <li>The tested keys, so that no other write makes the vertex match.
     *   <li>The written keys. The searches see every commit with the same timestamp, so the transaction follows those in the serial
     *       order. None of them may then overwrite its values by having a higher transaction id.
     * </ul>
     */
    Set<ReadCondition.Property> listAddedConditions(List<ReadCondition> conditions) {
        Set<ReadCondition.Property> added = new LinkedHashSet<>();
        for (VertexChange change : writes.getVertexChanges()) {
            if (!change.hidesStored()) {
                Set<String> keys = new LinkedHashSet<>(change.properties.keySet());
                searches.stream()
                        .filter(search -> !search.plan.findsEdges())
                        .forEach(search -> keys.addAll(search.testedKeys));
                keys.forEach(key -> added.add(new ReadCondition.Property(change.id, key)));
            }
        }
        if (!added.isEmpty()) {
            Map<ElementId, Set<String>> unreadKeys = new HashMap<>();
            for (ReadCondition condition : conditions) {
                if (condition instanceof ReadCondition.Property read) {
                    added.remove(read);
                } else if (condition instanceof ReadCondition.AllProperties read) {
                    unreadKeys.put(read.vertex(), new HashSet<>(read.excludedKeys()));
                }
            }
            added.removeIf(read -> {
                Set<String> keys = unreadKeys.get(read.vertex());
                return keys != null && !keys.contains(read.key());
            });
        }
        return added;
    }

    /** Returns whether a search at {@code commitSnapshot} has a result whose tested values are not those at {@code startSnapshot}.
     * Fails if a candidate of a search on several keys has other values at {@code adjacentSnapshot}, since a mix of both may match. */
    CompletableFuture<Boolean> findPhantom(
            Snapshot startSnapshot, Snapshot commitSnapshot, @Nullable Snapshot adjacentSnapshot) {
        Run run = new Run(startSnapshot, commitSnapshot, adjacentSnapshot);
        return Futures.collectAll(searches.stream().map(run::findPhantom).toList())
                .thenApply(results -> results.contains(true));
    }

    private final class Run {
        private final Snapshot startSnapshot;
        private final Snapshot commitSnapshot;
        private final @Nullable Snapshot adjacentSnapshot;
        private int candidateCount;

        Run(Snapshot startSnapshot, Snapshot commitSnapshot, @Nullable Snapshot adjacentSnapshot) {
            this.adjacentSnapshot = adjacentSnapshot;
            this.startSnapshot = startSnapshot;
            this.commitSnapshot = commitSnapshot;
        }

        CompletableFuture<Boolean> findPhantom(Search search) {
            SearchCursor cursor = indexClient.openCursor(
                    search.plan,
                    commitSnapshot.getTimestamp(),
                    search.testedKeys,
                    (ids, query, readsAll) -> readCandidates(search, ids, query, readsAll)
                            .thenCompose(candidates -> requireEqualValues(search, ids.subList(0, candidates.size()))
                                    .thenApply(_ -> candidates)));
            return comparePages(
                    search,
                    cursor,
                    search.condition.bound() == null ? MAX_CANDIDATE_COUNT + 1 : FIRST_ORDERED_PAGE_SIZE);
        }

        /** Without {@code readsAll}, the result may end before {@code ids} do. */
        private CompletableFuture<List<@Nullable VertexRecord>> readCandidates(
                Search search, List<ElementId> ids, VertexQuery query, boolean readsAll) {
            if (candidateCount + ids.size() > MAX_CANDIDATE_COUNT) {
                return CompletableFuture.failedFuture(new CandidateLimitException());
            }
            candidateCount += ids.size();
            List<ElementId> readIds =
                    ids.stream().filter(id -> !isWritten(search, id)).toList();
            if (search.plan.findsEdges() && readIds.stream().anyMatch(this::isInWrittenList)) {
                return CompletableFuture.failedFuture(new CandidateLimitException());
            }
            return IndexPages.readCandidates(commitSnapshot, search.plan, readIds, query, readsAll)
                    .thenApply(records -> {
                        Iterator<@Nullable VertexRecord> remaining = records.iterator();
                        List<@Nullable VertexRecord> candidates = new ArrayList<>(ids.size());
                        for (ElementId id : ids) {
                            if (!isWritten(search, id) && !remaining.hasNext()) {
                                break;
                            }
                            candidates.add(isWritten(search, id) ? null : remaining.next());
                        }
                        candidateCount -= ids.size() - candidates.size();
                        return candidates;
                    });
        }

        private CompletableFuture<Void> requireEqualValues(Search search, List<ElementId> ids) {
            if (adjacentSnapshot == null || search.testedKeys.size() < 2 || search.plan.findsEdges()) {
                return CompletableFuture.completedFuture(null);
            }
            List<ElementId> readIds =
                    ids.stream().filter(id -> !isWritten(search, id)).toList();
            VertexQuery query = new VertexQuery(List.of(), List.of(), true, search.testedKeys);
            return commitSnapshot
                    .readVertices(readIds, query)
                    .thenAcceptBoth(adjacentSnapshot.readVertices(readIds, query), (vertices, others) -> {
                        for (int index = 0; index < vertices.size(); index++) {
                            VertexRecord vertex = vertices.get(index);
                            VertexRecord other = others.get(index);
                            if (vertex != null && other != null && !search.hasSameTestedValues(vertex, other)) {
                                throw StratagraphException.retryable("A candidate was written at the commit timestamp");
                            }
                        }
                    });
        }

        private boolean isWritten(Search search, ElementId id) {
            return search.plan.findsEdges()
                    ? writes.findEdgeChange(IndexedEdges.decodePostingId(id)) != null
                    : writes.findVertexChange(id) != null;
        }

        private boolean isInWrittenList(ElementId postingId) {
            EdgeKey edge = IndexedEdges.decodePostingId(postingId);
            return writes.getEdgeChanges(edge.outVertex(), Direction.OUT).stream()
                    .anyMatch(change -> change.key.label().equals(edge.label()));
        }

        private CompletableFuture<Boolean> comparePages(Search search, SearchCursor cursor, int pageSize) {
            return cursor.next(pageSize).thenCompose(page -> {
                List<VertexRecord> hits = page.stream()
                        .takeWhile(vertex -> !search.isPastBound(vertex))
                        .toList();
                boolean isLastPage = page.isEmpty() || hits.size() < page.size() || cursor.isExhausted();
                return IndexPages.readCandidates(
                                startSnapshot,
                                search.plan,
                                hits.stream().map(VertexRecord::id).toList(),
                                new VertexQuery(List.of(), List.of(), true, search.testedKeys),
                                true)
                        .thenCompose(earlier -> {
                            boolean hasPhantom = IntStream.range(0, hits.size())
                                    .anyMatch(
                                            index -> !search.hasSameTestedValues(hits.get(index), earlier.get(index)));
                            return hasPhantom || isLastPage
                                    ? CompletableFuture.completedFuture(hasPhantom)
                                    : comparePages(search, cursor, Math.min(2 * pageSize, MAX_CANDIDATE_COUNT));
                        });
            });
        }
    }
}
