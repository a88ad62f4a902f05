package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.EdgeTest.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads of edges under {@link Isolation#SNAPSHOT}, which are validated only if the transaction is an upsert.
 *
 * <p>A read is a <em>look-up</em> unless it is a <em>check</em>, which validation would starve at a busy vertex: an aggregate over at
 * least one edge, or a range or sorted list whose edges the client evaluates. A look-up that may accept an added edge makes the
 * transaction an upsert. A client's check that may accept one is validated for the two vertices of that edge, between which an equal
 * request adds its own.
 */
final class EdgeReadSet {
    /** Bounds the edges of one read whose neighbors the commit tests for a match. A missed match only adds validation. */
    private static final int MAX_TESTED_NEIGHBOR_COUNT = 256;

    private static final Set<Operator> INEQUALITIES = Set.of(Operator.LT, Operator.LTE, Operator.GT, Operator.GTE);

    /**
     * One direction and label of a query at one vertex.
     *
     * @param range what the filters and the limit leave of that list
     * @param match whether an edge of the result passes {@code laterFilters}
     * @param addedCount the number of edges that the transaction had added to the input of an aggregate
     */
    private record Read(
            ElementId vertex,
            AdjacencyQuery query,
            ReadCondition range,
            EdgeTest laterFilters,
            boolean isEmpty,
            Verdict match,
            int addedCount) {
        boolean isLookup(boolean hasMatch) {
            if (isAggregated(query, laterFilters) || laterFilters.hasUnknownCondition()) {
                return !hasMatch;
            }
            // Several edges without a test, such as the ten newest, are not the look-up of one edge.
            return !isWindow() || (!hasMatch && (query.limit() == 1 || !laterFilters.equals(EdgeTest.NONE)));
        }

        /** Returns whether this is a sorted list or a range that has edges, without a test for equality. */
        private boolean isWindow() {
            boolean isRange =
                    streamPredicates(query).map(ValuePredicate::operator).anyMatch(INEQUALITIES::contains);
            return query.neighbor() == null
                    && streamPredicates(query).noneMatch(UniqueLookups::testsEquality)
                    && (query.order() != null || (isRange && !isEmpty));
        }

        ElementId getNeighbor(EdgeRecord edge) {
            return edge.key().getVertex(query.direction().getOpposite());
        }

        /** Omits the filters, whose operands may be large. */
        @Override
        public int hashCode() {
            return range.hashCode();
        }
    }

    private final WriteSet writes;
    private final Set<Read> reads = new LinkedHashSet<>();

    /** The vertices at which a look-up may accept an added edge. Used only for membership tests. */
    private final Set<ElementId> upsertVertices = new HashSet<>();

    /** The added edges by their lists of any label, with and without the neighbor. Filled by {@link #testAddedEdges}. */
    private final Map<ReadCondition.Adjacency, List<EdgeRecord>> addedEdges = new HashMap<>();

    EdgeReadSet(WriteSet writes) {
        this.writes = writes;
    }

    int getCount() {
        return reads.size();
    }

    /** Takes the arguments of {@link ReadSet#addListRead}. */
    void addRead(
            ElementId vertex,
            AdjacencyQuery query,
            EdgeTest laterFilters,
            @Nullable EdgeRecord lastEdge,
            boolean isEmpty,
            List<EdgeRecord> edges) {
        boolean isAggregated = isAggregated(query, laterFilters);
        // An upsert may add its edge first and then count, so the commit repeats such a read without that edge.
        int addedCount = isAggregated ? countAddedEdges(vertex, query) : 0;
        Verdict match = addedCount > 0 ? Verdict.UNKNOWN : testResult(query, laterFilters, isEmpty, edges);
        if (isAggregated && match == Verdict.PASSES) {
            return;
        }
        AdjacencyQuery narrowed = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                query.neighbor(),
                Stream.concat(query.filters().stream(), laterFilters.listRequiredFilters().stream())
                        .toList(),
                query.order(),
                query.limit(),
                query.output(),
                query.propertyKeys());
        narrowed.forEachReadCondition(
                vertex,
                lastEdge,
                range -> reads.add(new Read(vertex, query, range, laterFilters, isEmpty, match, addedCount)));
    }

    /**
     * Returns whether a look-up may accept an added edge, and passes the conditions of the checks that may to {@code conditions}. Reads
     * the neighbors on which that depends. The writes of {@code state} must be complete.
     */
    CompletableFuture<Boolean> testAddedEdges(WriteState state, Consumer<ReadCondition> conditions) {
        indexAddedEdges();
        List<CompletableFuture<Void>> tests = new ArrayList<>();
        for (Read read : reads) {
            List<EdgeRecord> candidates = upsertVertices.contains(read.vertex)
                    ? List.of()
                    : findAddedEdges(read).filter(read.query::matches).toList();
            if (!candidates.isEmpty()) {
                tests.add(findAcceptedEdges(state, read, candidates)
                        .thenCompose(accepted -> classifyRead(state, read, accepted, conditions)));
            }
        }
        return Futures.collectAll(tests).thenApply(_ -> !upsertVertices.isEmpty());
    }

    /**
     * Passes what an upsert validates to {@code conditions}: each read at a vertex where a look-up may accept an added edge, and the other
     * look-ups. It omits those whose range has an added edge that their filters reject, such as a payment's search for fraud among
     * payments, since any two such transactions would conflict.
     */
    void collectUpsertConditions(Consumer<ReadCondition> conditions) {
        for (Read read : reads) {
            if (upsertVertices.contains(read.vertex)
                    || (read.isLookup(read.match == Verdict.PASSES)
                            && findAddedEdges(read).findAny().isEmpty())) {
                conditions.accept(read.range);
            }
        }
    }

    private static boolean isAggregated(AdjacencyQuery query, EdgeTest laterFilters) {
        return query.output() == AdjacencyQuery.Output.COUNT || laterFilters.isAggregated();
    }

    private int countAddedEdges(ElementId vertex, AdjacencyQuery query) {
        return (int) writes.getEdgeChanges(vertex, query.direction()).stream()
                .filter(change -> change.stored == null && change.current != null && query.matches(change.current))
                .count();
    }

    private static Stream<ValuePredicate> streamPredicates(AdjacencyQuery query) {
        return query.filters().stream().flatMap(filter -> filter.predicates().stream());
    }

    private static Verdict testResult(
            AdjacencyQuery query, EdgeTest laterFilters, boolean isEmpty, List<EdgeRecord> edges) {
        if (isEmpty || query.output() == AdjacencyQuery.Output.COUNT) {
            return Verdict.of(!isEmpty);
        }
        if (laterFilters.hasUnknownCondition()) {
            return Verdict.FAILS;
        }
        return edges.isEmpty()
                ? Verdict.UNKNOWN
                : laterFilters.testResult(edges, query.limit() - edges.size(), _ -> null);
    }

    private void indexAddedEdges() {
        for (EdgeChange change : writes.getEdgeChanges()) {
            EdgeRecord edge = change.current;
            if (change.stored != null || edge == null) {
                continue;
            }
            for (Direction half : Direction.values()) {
                ElementId vertex = change.key.getVertex(half);
                Stream.of(null, change.key.getVertex(half.getOpposite()))
                        .map(neighbor -> new ReadCondition.Adjacency(vertex, half, null, neighbor))
                        .forEach(list -> addedEdges
                                .computeIfAbsent(list, _ -> new ArrayList<>(1))
                                .add(edge));
            }
        }
    }

    /** Returns the added edges in the range of {@code read}. */
    private Stream<EdgeRecord> findAddedEdges(Read read) {
        Direction half = read.query.direction();
        return addedEdges
                .getOrDefault(new ReadCondition.Adjacency(read.vertex, half, null, read.query.neighbor()), List.of())
                .stream()
                .filter(edge -> EdgeRanges.coversEdge(read.range, half, edge));
    }

    /** Records the consequence of {@code accepted}, the added edges that may pass {@code read}. */
    private CompletableFuture<Void> classifyRead(
            WriteState state, Read read, List<EdgeRecord> accepted, Consumer<ReadCondition> conditions) {
        if (accepted.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return findMatch(state, read).thenAccept(hasMatch -> {
            if (read.isLookup(hasMatch)) {
                upsertVertices.add(read.vertex);
            } else if (!isAggregated(read.query, read.laterFilters)) {
                accepted.forEach(
                        edge -> conditions.accept(ReadSet.createEdgeCondition(edge.key(), read.query.direction())));
            }
        });
    }

    /** Returns whether an edge of the result of {@code read} passes its filters. Repeats the read on the snapshot if that is not known. */
    private static CompletableFuture<Boolean> findMatch(WriteState state, Read read) {
        if (read.match != Verdict.UNKNOWN || read.isLookup(true)) {
            return CompletableFuture.completedFuture(read.match == Verdict.PASSES);
        }
        AdjacencyQuery query = read.query;
        // Each added edge may have displaced a stored one from the result.
        int limit = Math.min(query.limit() - read.addedCount, MAX_TESTED_NEIGHBOR_COUNT);
        if (limit <= 0) {
            return CompletableFuture.completedFuture(false);
        }
        AdjacencyQuery firstEdges = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                query.neighbor(),
                query.filters(),
                query.order(),
                limit,
                AdjacencyQuery.Output.EDGES,
                null);
        return state.cache().readEdges(List.of(read.vertex), firstEdges).thenCompose(pages -> {
            List<EdgeRecord> edges = pages.getFirst().items();
            boolean isWholeList = edges.size() < limit && !pages.getFirst().hasNext();
            int untestedCount = isWholeList ? read.addedCount : query.limit() - edges.size();
            return readNeighbors(state, read, edges)
                    .thenApply(neighbors ->
                            read.laterFilters.testResult(edges, untestedCount, neighbors) == Verdict.PASSES);
        });
    }

    /** Returns those of {@code edges} that may pass the filters of {@code read}. */
    private static CompletableFuture<List<EdgeRecord>> findAcceptedEdges(
            WriteState state, Read read, List<EdgeRecord> edges) {
        return readNeighbors(state, read, edges)
                .thenApply(neighbors -> edges.stream()
                        .filter(edge -> read.laterFilters.testEdge(edge, neighbors.apply(edge)) != Verdict.FAILS)
                        .toList());
    }

    /** Reads the neighbors of those {@code edges} that the filters of {@code read} cannot decide without. */
    private static CompletableFuture<Function<EdgeRecord, @Nullable VertexRecord>> readNeighbors(
            WriteState state, Read read, List<EdgeRecord> edges) {
        List<ElementId> neighborIds = edges.stream()
                .filter(edge -> read.laterFilters.testEdge(edge, null) == Verdict.UNKNOWN)
                .map(read::getNeighbor)
                .distinct()
                .toList();
        return state.readVertices(neighborIds, VertexQuery.WHOLE).thenApply(records -> {
            Map<ElementId, VertexRecord> neighbors = new HashMap<>();
            records.stream().filter(Objects::nonNull).forEach(record -> neighbors.put(record.id(), record));
            return edge -> neighbors.get(read.getNeighbor(edge));
        });
    }
}
