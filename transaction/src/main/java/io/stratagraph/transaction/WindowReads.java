package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.transaction.EdgeTest.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a range or a sorted list of edges under snapshot isolation. Validating them whole would starve a check at a busy vertex,
 * but one may be the look-up of an upsert. That depends on the steps after it, and on the edges that the transaction adds:
 *
 * <ul>
 *   <li>It is none if the added edge fails those steps, or if they only aggregate a result of which an edge passes.
 *   <li>It is one if the added edge passes and no edge of the result does. The range that the filters accept is then validated.
 *   <li>Otherwise the edges between the two vertices of the added edge are validated, among which an equal request adds its own.
 * </ul>
 */
final class WindowReads {
    /** {@code hasMatch} is true if an edge of the result passes {@code laterFilters}. */
    private record Read(
            ElementId vertex, AdjacencyQuery query, ReadCondition range, EdgeTest laterFilters, boolean hasMatch) {
        /** Several edges without a test, such as the ten newest, are not the look-up of one edge. */
        boolean isFailedLookup() {
            return !hasMatch && (query.limit() == 1 || !laterFilters.equals(EdgeTest.NONE));
        }
    }

    /** An added {@code edge} that {@code read} may have found. */
    private record Candidate(Read read, EdgeRecord edge) {
        ElementId getNeighbor() {
            return edge.key().getVertex(read.query.direction().getOpposite());
        }
    }

    private final WriteSet writes;
    private final Set<Read> reads = new LinkedHashSet<>();

    WindowReads(WriteSet writes) {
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
        boolean isCount = query.output() == AdjacencyQuery.Output.COUNT;
        boolean hasMatch = isCount
                ? !isEmpty
                : edges.stream().anyMatch(edge -> laterFilters.testEdge(edge, null) == Verdict.PASSES);
        if (hasMatch && (isCount || query.getSummarizedKey() != null || laterFilters.isAggregated())) {
            return;
        }
        AdjacencyQuery narrowed = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                null,
                Stream.concat(laterFilters.listRequiredFilters().stream(), query.filters().stream())
                        .toList(),
                query.order(),
                query.limit(),
                query.output(),
                query.propertyKeys());
        narrowed.forEachReadCondition(
                vertex, lastEdge, range -> reads.add(new Read(vertex, query, range, laterFilters, hasMatch)));
    }

    /** Passes what the commit must validate to {@code conditions}. Reads the neighbors on which a verdict may depend. */
    CompletableFuture<Void> planConditions(SnapshotCache cache, Consumer<ReadCondition> conditions) {
        List<Candidate> undecided = new ArrayList<>();
        for (Read read : reads) {
            for (EdgeChange change : writes.getEdgeChanges(read.vertex, read.query.direction())) {
                EdgeRecord edge = change.current;
                if (change.stored != null
                        || edge == null
                        || !read.query.matches(edge)
                        || !EdgeRanges.coversEdge(read.range, read.query.direction(), edge)) {
                    continue;
                }
                Verdict verdict = read.laterFilters.testEdge(edge, null);
                Candidate candidate = new Candidate(read, edge);
                if (verdict == Verdict.PASSES && read.isFailedLookup()) {
                    conditions.accept(read.range);
                    break;
                } else if (verdict == Verdict.UNKNOWN && writes.findVertexChange(candidate.getNeighbor()) == null) {
                    undecided.add(candidate);
                } else if (verdict != Verdict.FAILS) {
                    conditions.accept(ReadSet.createEdgeCondition(edge.key(), read.query.direction()));
                }
            }
        }
        List<ElementId> neighborIds =
                undecided.stream().map(Candidate::getNeighbor).distinct().toList();
        return cache.readVertices(neighborIds, true).thenAccept(records -> {
            Map<ElementId, VertexRecord> neighbors = new HashMap<>();
            records.stream().filter(Objects::nonNull).forEach(record -> neighbors.put(record.id(), record));
            for (Candidate candidate : undecided) {
                Read read = candidate.read;
                if (read.laterFilters.testEdge(candidate.edge, neighbors.get(candidate.getNeighbor()))
                        != Verdict.FAILS) {
                    conditions.accept(ReadSet.createEdgeCondition(candidate.edge.key(), read.query.direction()));
                }
            }
        });
    }
}
