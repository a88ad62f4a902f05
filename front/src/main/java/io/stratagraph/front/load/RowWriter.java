package io.stratagraph.front.load;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.protocol.load.LoadRow;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.TransactionLimits;
import io.stratagraph.transaction.WriteOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the elements that rows name, in one round per kind, and writes only what the rows change. */
record RowWriter(GraphTransaction transaction, long maxUniqueValueCount) {
    /** The request memory that a front server must have for each claim of a row above the limit of an ordinary write. */
    private static final int MEMORY_BYTES_PER_CLAIM = 320;

    /** A refused batch is split down to single rows. Such a row may be an element that grew over many writes, and so has no size limit. */
    static WriteOptions chooseOptions(int rowCount) {
        return rowCount == 1 ? WriteOptions.DEFAULT.withoutByteLimits() : WriteOptions.DEFAULT;
    }

    static RowWriter create(GraphTransaction transaction, long maxMemoryBytes) {
        return new RowWriter(
                transaction,
                Math.max(TransactionLimits.MAX_READ_CONDITION_COUNT, maxMemoryBytes / MEMORY_BYTES_PER_CLAIM));
    }

    /** Creates the absent elements of a load, and adds properties to the others. */
    CompletableFuture<LoadResult> mergeRows(RowsByKind rows, RowMerger merger) {
        if (!rows.wholeVertices().isEmpty()) {
            throw StratagraphException.invalidRequest("Only a restore batch can have whole vertices");
        }
        return writeVertices(rows.vertices(), merger)
                .thenCompose(result -> writeSuppliedEdges(rows.suppliedEdges(), merger)
                        .thenCompose(_ -> writeGeneratedEdges(rows.generatedEdges()))
                        .thenApply(_ -> result));
    }

    /** Creates the absent elements of a backup, and fails if one of the others differs from the backup's. */
    CompletableFuture<Void> restoreRows(RowsByKind rows, boolean isResumed) {
        if (!rows.vertices().isEmpty()) {
            throw StratagraphException.invalidRequest("A restore batch can have only whole vertices");
        }
        return restoreVertices(rows.wholeVertices())
                .thenCompose(_ -> restoreEdges(rows.suppliedEdges()))
                .thenCompose(_ ->
                        isResumed ? restoreEdges(rows.generatedEdges()) : writeGeneratedEdges(rows.generatedEdges()));
    }

    private CompletableFuture<LoadResult> writeVertices(List<LoadRow.VertexRow> rows, RowMerger merger) {
        if (rows.isEmpty()) {
            return CompletableFuture.completedFuture(LoadResult.EMPTY);
        }
        Map<ElementId, List<LoadRow.VertexRow>> rowsById = rows.stream()
                .collect(Collectors.groupingBy(LoadRow.VertexRow::id, LinkedHashMap::new, Collectors.toList()));
        List<ElementId> ids = List.copyOf(rowsById.keySet());
        return transaction
                .getPrefetchReader()
                .readVertices(ids, VertexQuery.WHOLE)
                .thenApply(storedVertices -> {
                    Map<String, Long> multiValuedCounts = new TreeMap<>();
                    for (int index = 0; index < ids.size(); index++) {
                        VertexRecord stored = storedVertices.get(index);
                        List<LoadRow.VertexRow> vertexRows = Objects.requireNonNull(rowsById.get(ids.get(index)));
                        VertexRecord vertex = merger.mergeVertex(stored, vertexRows.toArray(LoadRow.VertexRow[]::new));
                        if (stored != null) {
                            vertexRows.forEach(this::registerReads);
                        }
                        writeVertex(stored, vertex);
                        countMultiValuedKeys(stored, vertex, multiValuedCounts);
                    }
                    return new LoadResult(multiValuedCounts.entrySet().stream()
                            .map(count -> new LoadResult.MultiValuedCount(count.getKey(), count.getValue()))
                            .toList());
                });
    }

    /** A stored value decides whether {@code row} writes, also if it turns out to need no change. */
    private void registerReads(LoadRow.VertexRow row) {
        transaction.registerRead(new ReadCondition.VertexExistence(row.id()));
        Stream.concat(row.properties().stream().map(LoadRow.Property::key), row.wholeProperties().keySet().stream())
                .forEach(key -> transaction.registerRead(new ReadCondition.Property(row.id(), key)));
    }

    private static void countMultiValuedKeys(
            @Nullable VertexRecord stored, VertexRecord vertex, Map<String, Long> counts) {
        vertex.properties().forEach((key, values) -> {
            if (values.size() > 1 && (stored == null || stored.getValues(key).size() <= 1)) {
                counts.merge(key, 1L, Long::sum);
            }
        });
    }

    private CompletableFuture<Void> restoreVertices(List<VertexRecord> vertices) {
        List<ElementId> ids = vertices.stream().map(VertexRecord::id).toList();
        return transaction
                .getPrefetchReader()
                .readVertices(ids, VertexQuery.WHOLE)
                .thenAccept(stored ->
                        restoreElements("vertex", ids, vertices, stored, vertex -> writeVertex(null, vertex)));
    }

    private CompletableFuture<Void> restoreEdges(List<EdgeRecord> edges) {
        List<Object> ids = getClientIds(edges);
        return transaction
                .getReader()
                .readEdgesById(ids)
                .thenAccept(stored -> restoreElements("edge", ids, edges, stored, transaction::addEdge));
    }

    private static <T> void restoreElements(
            String kind, List<?> ids, List<T> elements, List<@Nullable T> storedElements, Consumer<T> adder) {
        for (int index = 0; index < elements.size(); index++) {
            T stored = storedElements.get(index);
            if (stored == null) {
                adder.accept(elements.get(index));
            } else if (!stored.equals(elements.get(index))) {
                throw StratagraphException.constraintViolation(
                        "A client has written the %s with id=%s since the restore began; drop it and resume, or restore into an empty cluster"
                                .formatted(kind, ids.get(index)));
            }
        }
    }

    /** The commit of a single row allocates all its claims before any other limit applies. */
    private void checkUniqueValueCount(@Nullable VertexRecord stored, VertexRecord vertex) {
        long valueCount = 0;
        for (IndexDefinition index : transaction.getSchema().indexes()) {
            if (index.unique() && index.acceptsLabel(vertex.label())) {
                int storedCount = stored == null
                        ? 0
                        : index.getValues(stored.properties()).size();
                valueCount += Math.max(0, index.getValues(vertex.properties()).size() - storedCount);
            }
        }
        if (valueCount > maxUniqueValueCount) {
            throw StratagraphException.invalidRequest(
                    "vertex=%s would gain uniqueValueCount=%d, above maxUniqueValueCount=%d; split its values over several rows, or give the front servers a larger heap"
                            .formatted(vertex.id(), valueCount, maxUniqueValueCount));
        }
    }

    private void writeVertex(@Nullable VertexRecord stored, VertexRecord vertex) {
        checkUniqueValueCount(stored, vertex);
        if (stored == null) {
            // If another batch creates the vertex first, the transaction must run again and merge, as it does for a
            // generated id, instead of failing.
            transaction.addVertex(vertex, true);
            return;
        }
        vertex.properties().forEach((key, values) -> {
            if (!values.equals(stored.getValues(key))) {
                transaction.setProperty(vertex.id(), key, values);
            }
        });
    }

    private CompletableFuture<Void> writeSuppliedEdges(List<EdgeRecord> rows, RowMerger merger) {
        List<Object> ids = getClientIds(rows);
        return transaction.getReader().readEdgesById(ids).thenAccept(storedEdges -> {
            Map<Object, EdgeRecord> merged = LinkedHashMap.newLinkedHashMap(rows.size());
            for (int index = 0; index < rows.size(); index++) {
                EdgeRecord current = merged.getOrDefault(ids.get(index), storedEdges.get(index));
                merged.put(ids.get(index), merger.mergeEdge(current, rows.get(index)));
            }
            for (int index = 0; index < rows.size(); index++) {
                EdgeRecord edge = merged.remove(ids.get(index));
                EdgeRecord stored = storedEdges.get(index);
                if (edge != null && stored == null) {
                    transaction.addEdge(edge);
                } else if (edge != null && stored != null && !edge.equals(stored)) {
                    transaction.updateEdge(stored, edge.properties());
                }
            }
        });
    }

    /** See {@link LoadBatch}. The reads are validated at the commit, so two copies of a batch cannot both be applied. */
    private CompletableFuture<Void> writeGeneratedEdges(List<EdgeRecord> rows) {
        if (rows.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return findAbsentEdges(List.of(rows.getFirst(), rows.getLast()))
                .thenCompose(absentEnds -> switch (absentEnds.size()) {
                    case 0 -> CompletableFuture.completedFuture(List.<EdgeRecord>of());
                    case 1 -> findAbsentEdges(rows);
                    default -> CompletableFuture.completedFuture(rows);
                })
                .thenAccept(absentEdges -> absentEdges.forEach(transaction::addEdge));
    }

    private CompletableFuture<List<EdgeRecord>> findAbsentEdges(List<EdgeRecord> rows) {
        return transaction
                .getReader()
                .readEdgesById(getClientIds(rows))
                .thenApply(storedEdges -> IntStream.range(0, rows.size())
                        .filter(index -> storedEdges.get(index) == null)
                        .mapToObj(rows::get)
                        .toList());
    }

    private static List<Object> getClientIds(List<EdgeRecord> rows) {
        return rows.stream().map(edge -> edge.key().toClientId()).toList();
    }
}
