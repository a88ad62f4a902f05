package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.transaction.EdgeSearch;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.Isolation;
import io.stratagraph.transaction.VertexSearch;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link GraphTransaction} that records each read with its result, and each write, as a {@link Step}. */
public final class RecordedTransaction {
    private final GraphTransaction transaction;
    private final Attempt attempt;
    private final SlotTable slots;
    private final EventLoop loop;
    private final Supplier<CompletableFuture<Void>> thinkTime;

    /** @param thinkTime is awaited before each read, so that a snapshot may grow old */
    public RecordedTransaction(
            GraphTransaction transaction,
            Attempt attempt,
            ClusterMap map,
            EventLoop loop,
            Supplier<CompletableFuture<Void>> thinkTime) {
        this.loop = loop;
        this.transaction = transaction;
        this.attempt = attempt;
        this.slots = map.slots();
        this.thinkTime = thinkTime;
    }

    /** Returns those of {@code ids} that exist and match, in the order of {@code ids}. */
    public CompletableFuture<List<VertexRecord>> readVertices(List<ElementId> ids, VertexQuery query) {
        return readVertices(ids, query, Isolation.SERIALIZABLE);
    }

    /** Under {@link Isolation#SNAPSHOT}, the caller must overwrite the returned keys, and only they must hold at the commit. */
    public CompletableFuture<List<VertexRecord>> readVertices(
            List<ElementId> ids, VertexQuery query, Isolation isolation) {
        return recordRead(isolation, reader -> reader.readVertices(ids, query)).thenApply(records -> {
            List<VertexRecord> actual = select(records.stream(), ignored -> true, query);
            Function<List<ElementId>, Consumer<GraphModel>> createCheck = checkedIds -> model -> Results.checkEqual(
                    select(checkedIds.stream().map(model::findVertex), query::matches, query), actual);
            attempt.addStep(new Step(
                    () -> "readVertices %s %s %s -> %s".formatted(ids, query, isolation, actual),
                    createCheck.apply(ids),
                    createCheck.apply(
                            mustHoldAtCommit(isolation)
                                    ? ids
                                    : actual.stream().map(VertexRecord::id).toList())));
            return actual;
        });
    }

    private boolean mustHoldAtCommit(Isolation isolation) {
        return isolation == Isolation.SERIALIZABLE || attempt.followsWriter();
    }

    /** Returns whether all {@code ids} exist. Three of four attempts assume that if they may, as the executor does. */
    public CompletableFuture<Boolean> testExistence(List<ElementId> ids) {
        if (attempt.getNumber() % 4 != 0) {
            transaction.tryExpectVertices(ids);
        }
        return recordRead(reader -> reader.testVertices(ids, VertexQuery.EXISTENCE))
                .thenApply(actual -> {
                    addRead(
                            "testExistence",
                            ids,
                            actual,
                            model -> Results.checkEqual(
                                    ids.stream()
                                            .map(id -> model.findVertex(id) != null)
                                            .toList(),
                                    actual));
                    return !actual.contains(false);
                });
    }

    /** Reads whole edges; the output of {@code query} must be {@code EDGES}. */
    public CompletableFuture<List<EdgeRecord>> readEdges(ElementId vertex, AdjacencyQuery query) {
        return readEdges(vertex, query, Isolation.SERIALIZABLE);
    }

    /** Under {@link Isolation#SNAPSHOT}, the result need not hold at the commit. */
    public CompletableFuture<List<EdgeRecord>> readEdges(ElementId vertex, AdjacencyQuery query, Isolation isolation) {
        return recordRead(isolation, reader -> reader.readEdges(List.of(vertex), query))
                .thenCompose(pages -> pages.getFirst().collectItems(query.limit()))
                .thenApply(actual -> {
                    Comparator<EdgeRecord> order = Results.createOrder(
                            query.order(), (edge, key) -> edge.properties().get(key));
                    Consumer<GraphModel> check = model ->
                            Results.checkSelection(selectEdges(model, vertex, query), actual, query.limit(), order);
                    attempt.addStep(new Step(
                            () -> "readEdges %s %s %s -> %s".formatted(vertex, query, isolation, actual),
                            check,
                            mustHoldAtCommit(isolation) ? check : _ -> {}));
                    return actual;
                });
    }

    /** The output of {@code query} must be {@code NEIGHBORS}, and it must have no order. */
    public CompletableFuture<List<ElementId>> readNeighbors(ElementId vertex, AdjacencyQuery query) {
        return recordRead(reader -> reader.readNeighbors(List.of(vertex), query))
                .thenCompose(pages -> pages.getFirst().collectItems(query.limit()))
                .thenApply(actual -> {
                    addRead("readNeighbors", List.of(vertex, query), actual, model -> {
                        List<ElementId> matches = selectEdges(model, vertex, query).stream()
                                .map(edge ->
                                        edge.key().getVertex(query.direction().getOpposite()))
                                .toList();
                        Results.checkSelection(matches, actual, query.limit(), null);
                    });
                    return actual;
                });
    }

    /** The output of {@code query} must be {@code COUNT}. */
    public CompletableFuture<Long> countEdges(ElementId vertex, AdjacencyQuery query) {
        return recordRead(reader -> reader.countEdges(List.of(vertex), query)).thenApply(counts -> {
            addRead("countEdges", List.of(vertex, query), counts[0], model -> {
                Results.checkEqual(
                        (long) Math.min(
                                query.limit(), selectEdges(model, vertex, query).size()),
                        counts[0]);
            });
            return counts[0];
        });
    }

    /** Returns the edge with the supplied id, or an empty list. */
    public CompletableFuture<List<EdgeRecord>> readEdgeById(ElementId suppliedId) {
        return recordRead(reader -> reader.readEdgesById(List.of(suppliedId.toValue())))
                .thenApply(records -> {
                    List<EdgeRecord> actual =
                            records.stream().filter(Objects::nonNull).toList();
                    addRead(
                            "readEdgeById",
                            suppliedId,
                            actual,
                            model -> Results.checkEqual(
                                    model.getEdges().stream()
                                            .filter(edge -> edge.key().localId().equals(suppliedId))
                                            .toList(),
                                    actual));
                    return actual;
                });
    }

    /** Looks up one value, by its unique claim if that index is ready. */
    public CompletableFuture<List<VertexRecord>> findUnique(VertexQuery query) {
        return findVertices(query, null, Integer.MAX_VALUE);
    }

    /**
     * Adds {@code vertex}, which matches {@code query}, unless a search finds a match, and returns the matches. If only
     * this method creates matches, then none may exist when the addition commits.
     */
    public CompletableFuture<List<VertexRecord>> upsertVertex(VertexQuery query, VertexRecord vertex) {
        return findVertices(query, null, Integer.MAX_VALUE).thenApply(matches -> {
            if (matches.isEmpty()) {
                addRead(
                        "upsertVertex",
                        query,
                        matches,
                        model -> Results.checkEqual(
                                select(model.getVertices().stream(), query::matches, query), matches));
                addVertex(vertex);
            }
            return matches;
        });
    }

    /** Searches by index or scan. If no index gives {@code order}, the result is unordered. */
    public CompletableFuture<List<VertexRecord>> findVertices(
            VertexQuery query, @Nullable PropertyOrder order, int limit) {
        VertexSearch ordered = order == null ? null : transaction.getReader().planOrderedSearch(query, order, true);
        if (order == null || ordered == null) {
            return recordSearch(query, reader -> reader.planSearch(query), query::matches, limit, null);
        }
        Predicate<VertexRecord> matches = vertex ->
                query.matches(vertex) && !vertex.getValues(order.key()).isEmpty();
        return recordSearch(query, reader -> ordered, matches, limit, order);
    }

    /** Runs {@code g.call('search', parameters)}, whose meaning the caller states in {@code matches}. */
    public CompletableFuture<List<VertexRecord>> findByTerm(
            Map<String, String> parameters, Predicate<VertexRecord> matches) {
        String label = Objects.requireNonNull(parameters.get("label"));
        String property = Objects.requireNonNull(parameters.get("property"));
        if (transaction.getSchema().findIndex(IndexScope.ofVertexProperty(label, property)) == null) {
            attempt.addSearchWithoutIndex(label, property);
        }
        return recordSearch(
                VertexQuery.WHOLE, reader -> reader.planTermSearch(parameters), matches, Integer.MAX_VALUE, null);
    }

    /** Searches by index or scan for the edges with {@code label} that pass {@code filters}. If no index gives {@code order}, the result is unordered. */
    public CompletableFuture<List<EdgeRecord>> findEdges(
            String label, List<PropertyFilter> filters, @Nullable PropertyOrder order, int limit) {
        EdgeSearch ordered = order == null
                ? null
                : transaction.getReader().planOrderedEdgeSearch(List.of(label), filters, order, List.of());
        Comparator<EdgeRecord> comparator = Results.createOrder(
                ordered == null ? null : order, (edge, key) -> edge.properties().get(key));
        return recordRead(reader -> ordered == null
                        ? reader.findEdges(List.of(label), filters)
                        : reader.findEdgesWithoutGuard(ordered, Math.min(limit, 1 + attempt.getNumber() % 8)))
                .thenCompose(page -> page.collectItems(limit))
                .thenApply(actual -> {
                    Consumer<GraphModel> check = model -> Results.checkSelection(
                            model.getEdges().stream()
                                    .filter(edge -> edge.key().label().equals(label)
                                            && filters.stream().allMatch(filter -> filter.test(edge)))
                                    .toList(),
                            actual,
                            limit,
                            comparator);
                    attempt.addStep(new Step(
                            () -> "findEdges %s %s %s limit=%d -> %s".formatted(label, filters, order, limit, actual),
                            check));
                    return actual;
                });
    }

    /** Runs {@code script} on the executor. */
    public CompletableFuture<Void> runScript(Script script) {
        return thinkTime
                .get()
                .thenCompose(_ -> script.execute(transaction, loop, thinkTime))
                .thenAccept(outcome -> outcome.ifPresent(actual -> {
                    Consumer<GraphModel> check =
                            model -> Results.checkEqual(script.meaning().apply(model), actual);
                    if (script.writtenVertex() != null) {
                        addWrite(script.writtenVertex(), script.text(), actual, check);
                    } else {
                        attempt.addStep(new Step(() -> script.text() + " -> " + actual, check));
                    }
                }));
    }

    public void addVertex(VertexRecord vertex) {
        attempt.addCreatedVertex(vertex.id());
        addWrite(vertex.id(), "addVertex", vertex, model -> model.addVertex(vertex));
        transaction.addVertex(vertex, false);
    }

    public void setProperty(ElementId vertex, String key, List<PropertyValue> values) {
        addWrite(vertex, "setProperty", List.of(vertex, key, values), model -> model.setProperty(vertex, key, values));
        transaction.setProperty(vertex, key, values);
    }

    public void dropVertex(ElementId vertex) {
        addWrite(vertex, "dropVertex", vertex, model -> model.dropVertex(vertex));
        transaction.dropVertex(vertex);
    }

    public void addEdge(EdgeRecord edge) {
        addWrite(edge.key().outVertex(), "addEdge", edge, model -> model.addEdge(edge));
        transaction.addEdge(edge);
    }

    public void updateEdge(EdgeRecord edge, Map<String, Object> properties) {
        addWrite(
                edge.key().outVertex(),
                "updateEdge",
                List.of(edge, properties),
                model -> model.replaceEdge(edge.key(), properties));
        transaction.updateEdge(edge, properties);
    }

    public void removeEdge(EdgeRecord edge) {
        addWrite(edge.key().outVertex(), "removeEdge", edge, model -> model.replaceEdge(edge.key(), null));
        transaction.removeEdge(edge);
    }

    /** Records that the attempt claims its request's idempotency key, which is a write even if the body has none. */
    public void recordIdempotencyKey(String key) {
        addWrite(ElementId.of(key), "claimIdempotencyKey", key, model -> model.claimIdempotencyKey(key));
    }

    /** Returns the numbers of the attempts that have committed. Not recorded. */
    public CompletableFuture<Set<Integer>> readReceipts() {
        VertexQuery query = new VertexQuery(List.of(Attempt.RECEIPT_LABEL), List.of(), true, List.of());
        return recordRead(reader -> reader.findVertices(query, Integer.MAX_VALUE))
                .thenCompose(page -> page.collectItems(Integer.MAX_VALUE))
                .thenApply(
                        receipts -> receipts.stream().map(Attempt::parseReceipt).collect(Collectors.toSet()));
    }

    private CompletableFuture<List<VertexRecord>> recordSearch(
            VertexQuery query,
            Function<GraphReader, VertexSearch> planner,
            Predicate<VertexRecord> matches,
            int limit,
            @Nullable PropertyOrder order) {
        Comparator<VertexRecord> comparator = Results.createOrder(
                order, (vertex, key) -> vertex.getValues(key).getFirst().value());
        return recordRead(reader ->
                        reader.findVertices(planner.apply(reader), Math.min(limit, 1 + attempt.getNumber() % 8)))
                .thenCompose(page -> page.collectItems(limit))
                .thenApply(records -> {
                    List<VertexRecord> actual = select(records.stream(), ignored -> true, query);
                    Consumer<GraphModel> check = model -> Results.checkSelection(
                            select(model.getVertices().stream(), matches, query), actual, limit, comparator);
                    attempt.addStep(new Step(
                            () -> "search %s %s limit=%d -> %s".formatted(query, order, limit, actual), check));
                    return actual;
                });
    }

    private <T> CompletableFuture<T> recordRead(Function<GraphReader, CompletableFuture<T>> operation) {
        return thinkTime.get().thenCompose(ignored -> operation.apply(transaction.getReader()));
    }

    /** No other read of the transaction may overlap this one. */
    private <T> CompletableFuture<T> recordRead(
            Isolation isolation, Function<GraphReader, CompletableFuture<T>> operation) {
        transaction.setIsolation(isolation);
        return recordRead(operation).whenComplete((_, _) -> transaction.setIsolation(Isolation.SERIALIZABLE));
    }

    private void addRead(String name, Object arguments, Object result, Consumer<GraphModel> check) {
        attempt.addStep(new Step(() -> name + " " + arguments + " -> " + result, check));
    }

    private void addWrite(ElementId vertex, String name, Object arguments, Consumer<GraphModel> effect) {
        if (!attempt.hasReceipt()) {
            transaction.addVertex(attempt.createReceipt(vertex, slots), false);
        }
        attempt.addStep(new Step(() -> name + " " + arguments, effect));
    }

    private static List<VertexRecord> select(
            Stream<@Nullable VertexRecord> vertices, Predicate<VertexRecord> matches, VertexQuery query) {
        return vertices.filter(Objects::nonNull)
                .filter(matches)
                .map(vertex -> Results.project(vertex, query))
                .toList();
    }

    private static List<EdgeRecord> selectEdges(GraphModel model, ElementId vertex, AdjacencyQuery query) {
        return model.getEdges().stream()
                .filter(edge -> edge.key().getVertex(query.direction()).equals(vertex) && query.matches(edge))
                .toList();
    }
}
