package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the edges that postings name, with one seek at the source for each group of parallel edges. */
final class EdgeCandidates {
    private static final int MAX_CONCURRENT_READ_COUNT = 512;

    private record Pair(ElementId outVertex, String label, ElementId inVertex) {}

    private final Snapshot source;
    private final List<EdgeKey> keys;
    private final VertexQuery query;

    /** The candidates of each pair that is not read yet. */
    private final Map<Pair, Set<EdgeKey>> unreadKeys = new HashMap<>();

    private final Map<EdgeKey, VertexRecord> matches = new HashMap<>();

    /** The pairs of the first this many {@code keys} are read. */
    private int readCount;

    private EdgeCandidates(Snapshot source, List<ElementId> ids, VertexQuery query) {
        this.source = source;
        this.keys = ids.stream().map(IndexedEdges::decodePostingId).toList();
        this.query = query;
        keys.forEach(key ->
                unreadKeys.computeIfAbsent(getPair(key), _ -> new HashSet<>()).add(key));
    }

    /** Returns each whole edge, or null if it is absent or does not match {@code query}. Without {@code readsAll}, the result may end before {@code ids} do. */
    static CompletableFuture<List<@Nullable VertexRecord>> readRecords(
            Snapshot source, List<ElementId> ids, VertexQuery query, boolean readsAll) {
        return new EdgeCandidates(source, ids, query).readNextPairs(readsAll);
    }

    private CompletableFuture<List<@Nullable VertexRecord>> readNextPairs(boolean readsAll) {
        return source.getCounters()
                .countAsOneRoundTrip(this::startReads)
                .thenCompose(_ -> readsAll && readCount < keys.size()
                        ? readNextPairs(true)
                        : CompletableFuture.completedFuture(listResults()));
    }

    private CompletableFuture<List<Void>> startReads() {
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (; readCount < keys.size() && reads.size() < MAX_CONCURRENT_READ_COUNT; readCount++) {
            Pair pair = getPair(keys.get(readCount));
            Set<EdgeKey> candidates = unreadKeys.remove(pair);
            if (candidates != null
                    && (query.labels().isEmpty() || query.labels().contains(pair.label))) {
                reads.add(readPair(pair, candidates));
            }
        }
        return Futures.collectAll(reads);
    }

    private CompletableFuture<Void> readPair(Pair pair, Set<EdgeKey> candidates) {
        List<PropertyFilter> storageFilters =
                query.filters().stream().filter(filter -> !filter.isLarge()).toList();
        AdjacencyQuery parallelEdges = new AdjacencyQuery(
                Direction.OUT,
                List.of(pair.label),
                pair.inVertex,
                storageFilters,
                null,
                AdjacencyQuery.NO_LIMIT,
                AdjacencyQuery.Output.EDGES,
                null);
        return source.readEdges(List.of(pair.outVertex), parallelEdges)
                .thenCompose(pages -> pages.getFirst().visitPages(edges -> {
                    for (EdgeRecord edge : edges) {
                        VertexRecord record = candidates.remove(edge.key()) ? IndexedEdges.convertToRecord(edge) : null;
                        if (record != null && query.matches(record)) {
                            matches.put(edge.key(), record);
                        }
                    }
                    return !candidates.isEmpty();
                }));
    }

    private List<@Nullable VertexRecord> listResults() {
        List<@Nullable VertexRecord> records = new ArrayList<>(readCount);
        keys.subList(0, readCount).forEach(key -> records.add(matches.get(key)));
        return records;
    }

    private static Pair getPair(EdgeKey key) {
        return new Pair(key.outVertex(), key.label(), key.inVertex());
    }
}
