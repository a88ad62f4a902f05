package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.Isolation;
import io.stratagraph.verification.simulator.history.RecordedTransaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Adds, merges, changes and removes edges, and reads both of their halves. */
record EdgeWorkload(Accounts accounts) implements Workload {
    private static final List<String> LABELS = List.of(Accounts.PAID, Accounts.KNOWS);

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                this::addEdge,
                this::addEdge,
                this::mergeEdge,
                this::checkAndAddEdge,
                this::changeEdge,
                this::changeById,
                this::readAdjacency,
                this::readAdjacency);
    }

    /** Reads every half of every edge. */
    static Operation readAllHalves(List<ElementId> ids) {
        return Operation.read(
                "readAllHalves",
                transaction -> Futures.collectAll(ids.stream()
                        .flatMap(id -> Stream.of(Direction.OUT, Direction.IN)
                                .map(direction -> transaction.readEdges(
                                        id,
                                        AdjacencyQuery.of(
                                                direction,
                                                List.of(),
                                                AdjacencyQuery.NO_LIMIT,
                                                AdjacencyQuery.Output.EDGES))))
                        .toList()));
    }

    Operation addEdge() {
        EdgeRecord edge = drawEdge();
        return Operation.blindWrite("addEdge", transaction -> transaction.addEdge(edge))
                .withPrecondition(transaction -> canAdd(transaction, edge.key()))
                .withFollowUp(
                        readAllHalves(List.of(edge.key().outVertex(), edge.key().inVertex())));
    }

    private Operation mergeEdge() {
        EdgeRecord edge = drawEdge();
        EdgeKey key = edge.key();
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.OUT,
                List.of(key.label()),
                key.inVertex(),
                List.of(),
                null,
                1,
                AdjacencyQuery.Output.EDGES,
                null);
        return Operation.write(
                        "mergeEdge",
                        transaction -> transaction
                                .readEdges(key.outVertex(), query)
                                .thenAccept(found -> {
                                    if (found.isEmpty()) {
                                        transaction.addEdge(edge);
                                    }
                                }))
                .withPrecondition(transaction -> canAdd(transaction, key));
    }

    /** Reads a window or the first edges of the list that it then extends. */
    private Operation checkAndAddEdge() {
        RandomGenerator random = accounts.getRandom();
        EdgeRecord edge = drawEdge();
        List<Operator> operators = List.of(Operator.EQ, Operator.LT, Operator.LTE, Operator.GT, Operator.GTE);
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.IN,
                random.nextBoolean() ? List.of() : List.of(edge.key().label()),
                null,
                Stream.generate(() -> PropertyFilter.of(
                                Accounts.CREATED_AT, accounts.drawFrom(operators), accounts.drawScore()))
                        .limit(random.nextInt(3))
                        .toList(),
                new PropertyOrder(Accounts.CREATED_AT, random.nextBoolean()),
                accounts.drawLimit(),
                AdjacencyQuery.Output.EDGES,
                null);
        Isolation isolation = accounts.drawIsolation();
        return Operation.write(
                        "checkAndAddEdge",
                        transaction -> transaction
                                .readEdges(edge.key().inVertex(), query, isolation)
                                .thenRun(() -> transaction.addEdge(edge)))
                .withPrecondition(transaction -> canAdd(transaction, edge.key()));
    }

    private static CompletableFuture<Boolean> canAdd(RecordedTransaction transaction, EdgeKey key) {
        return transaction
                .testExistence(List.of(key.outVertex(), key.inVertex()))
                .thenCompose(exist -> exist && key.supplied()
                        ? transaction.readEdgeById(key.localId()).thenApply(List::isEmpty)
                        : CompletableFuture.completedFuture(exist));
    }

    private Operation changeEdge() {
        ElementId id = accounts.drawId();
        AdjacencyQuery query = drawQuery(AdjacencyQuery.Output.EDGES);
        return changeEdge("changeEdges", transaction -> transaction.readEdges(id, query));
    }

    private Operation changeById() {
        ElementId suppliedId = drawSuppliedId();
        return changeEdge("changeEdgeById", transaction -> transaction.readEdgeById(suppliedId));
    }

    private Operation changeEdge(
            String name, Function<RecordedTransaction, CompletableFuture<List<EdgeRecord>>> finder) {
        Map<String, Object> properties = drawProperties();
        boolean removes = accounts.getRandom().nextBoolean();
        return Operation.write(
                name,
                transaction -> finder.apply(transaction)
                        .thenAccept(found -> found.stream().limit(2).forEach(edge -> {
                            if (removes) {
                                transaction.removeEdge(edge);
                            } else {
                                transaction.updateEdge(edge, properties);
                            }
                        })));
    }

    private Operation readAdjacency() {
        ElementId id = accounts.drawId();
        AdjacencyQuery query = drawQuery(accounts.drawFrom(List.of(AdjacencyQuery.Output.values())));
        return Operation.read("readAdjacency", transaction -> switch (query.output()) {
            case EDGES -> transaction.readEdges(id, query);
            case NEIGHBORS -> transaction.readNeighbors(id, query);
            case COUNT -> transaction.countEdges(id, query);
        });
    }

    private AdjacencyQuery drawQuery(AdjacencyQuery.Output output) {
        RandomGenerator random = accounts.getRandom();
        boolean isOrdered = output == AdjacencyQuery.Output.EDGES && random.nextBoolean();
        return new AdjacencyQuery(
                random.nextBoolean() ? Direction.OUT : Direction.IN,
                accounts.drawFrom(List.of(List.of(), List.of(Accounts.PAID), List.of(Accounts.KNOWS), LABELS)),
                null,
                random.nextInt(3) == 0
                        ? List.of(PropertyFilter.of(Accounts.CREATED_AT, Operator.GTE, accounts.drawScore()))
                        : List.of(),
                isOrdered ? new PropertyOrder(Accounts.CREATED_AT, random.nextBoolean()) : null,
                accounts.drawLimit(),
                output,
                null);
    }

    private EdgeRecord drawEdge() {
        boolean isSupplied = accounts.getRandom().nextInt(4) == 0;
        ElementId localId = isSupplied ? drawSuppliedId() : ElementId.of(accounts.allocateSerialNumber());
        return new EdgeRecord(
                new EdgeKey(accounts.drawId(), accounts.drawFrom(LABELS), accounts.drawId(), localId, isSupplied),
                drawProperties());
    }

    private ElementId drawSuppliedId() {
        return ElementId.of("e" + accounts.drawScore());
    }

    private Map<String, Object> drawProperties() {
        return accounts.getRandom().nextInt(8) == 0 ? Map.of() : Map.of(Accounts.CREATED_AT, accounts.drawScore());
    }
}
