package io.stratagraph.verification.simulator.workload;

import static io.stratagraph.verification.simulator.workload.ExpiryChecker.DISTANT_MILLIS;
import static io.stratagraph.verification.simulator.workload.ExpiryChecker.SERIAL;
import static io.stratagraph.verification.simulator.workload.ExpiryChecker.TIME;
import static io.stratagraph.verification.simulator.workload.ExpiryChecker.getLong;

import io.stratagraph.front.admin.VertexOperations;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.AdminProtocol.DropProgress;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.workload.ExpiryChecker.Graph;
import io.stratagraph.verification.simulator.workload.ExpiryChecker.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Creates, refreshes and replaces sessions and payments around the time at which they expire, and checks each snapshot that it reads. */
public final class ExpiryWorkload {
    private static final String SESSION = "session";
    private static final int ACCOUNT_COUNT = 4;
    private static final int SESSION_COUNT = 8;

    /** The body of a write, which returns what its acknowledgement promises. */
    private interface Body extends Function<GraphTransaction, CompletableFuture<List<Write>>> {}

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final OperatorClient operator;
    private final ExpiryChecker checker = new ExpiryChecker();

    /** The accounts, whose serial numbers are their indexes, then the sessions and the hubs. */
    private final List<ElementId> ids = new ArrayList<>();

    private long nextSerial = ACCOUNT_COUNT;
    private int successCount;

    public ExpiryWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.operator = new OperatorClient(cluster);
        IntStream.range(0, ACCOUNT_COUNT + SESSION_COUNT).forEach(index -> ids.add(ElementId.of(index)));
    }

    public SchemaSpec drawSchema() {
        long afterSeconds = TimeUnit.MILLISECONDS.toSeconds(ExpiryChecker.AFTER_MILLIS);
        return new SchemaSpec(
                List.of(
                        new SchemaSpec.Index(IndexDefinition.ANY_LABEL, SERIAL, IndexType.LONG, true),
                        new SchemaSpec.Index(
                                random.nextBoolean() ? SESSION : IndexDefinition.ANY_LABEL,
                                TIME,
                                IndexType.LONG,
                                false),
                        new SchemaSpec.Index(
                                new IndexScope(ElementType.VERTEX, SESSION, List.of(TIME, SERIAL)),
                                List.of(IndexType.LONG, IndexType.LONG),
                                true),
                        new SchemaSpec.Index(
                                new IndexScope(ElementType.EDGE, IndexDefinition.ANY_LABEL, List.of(TIME)),
                                List.of(IndexType.LONG),
                                false)),
                random.nextBoolean() ? List.of(new EdgeOrder(Accounts.PAID, TIME)) : List.of(),
                List.of(
                        new ExpiryRule(ElementType.VERTEX, SESSION, TIME, afterSeconds),
                        new ExpiryRule(ElementType.EDGE, Accounts.PAID, TIME, afterSeconds)));
    }

    public CompletableFuture<?> createAccounts() {
        return Futures.collectAll(IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(index -> createAccount(ids.get(index), index, 0))
                .toList());
    }

    public void sendRandomRequest() {
        List<FrontProcess> fronts = cluster.getReadyFronts();
        if (fronts.isEmpty()) {
            return;
        }
        fronts.get(random.nextInt(fronts.size()))
                .call(front -> switch (random.nextInt(8)) {
                    case 0 -> readAndCheck(front).thenAccept(_ -> {});
                    case 1, 2 -> runWrite(front, this::addPayment);
                    case 3 -> runWrite(front, this::refreshPayment);
                    default -> runWrite(front, this::changeSession);
                })
                .whenComplete((_, error) -> {
                    if (error == null) {
                        successCount++;
                    } else if (!(Futures.unwrap(error) instanceof StratagraphException refusal
                            && refusal.getCode().isTransient())) {
                        simulation.reportFailure(Futures.unwrap(error).toString(), error);
                    }
                });
    }

    /** Runs {@code vertex drop} on a new vertex, gives its id to another one, and then repeats a step as a delayed command would. */
    public CompletableFuture<?> dropAndRecreateHub() {
        long serial = nextSerial++;
        String id = "hub" + serial;
        ids.add(ElementId.of(id));
        checker.recordDropAttempt(serial);
        return createAccount(ElementId.of(id), serial, 6)
                .thenCompose(_ -> runDropStep(id, new byte[0]))
                .thenCompose(first -> finishDrop(id, first)
                        .thenCompose(_ -> createAccount(ElementId.of(id), nextSerial++, 6))
                        .thenCompose(_ -> finishDrop(id, first)));
    }

    /** Runs the simulation until a snapshot is read and checked. */
    public Graph readGraph() {
        return simulation.await(operator.callWithRetries(this::readAndCheck));
    }

    public int getSuccessCount() {
        return successCount;
    }

    private CompletableFuture<Void> finishDrop(String id, byte[] continuation) {
        return continuation.length == 0
                ? CompletableFuture.completedFuture(null)
                : runDropStep(id, continuation).thenCompose(next -> finishDrop(id, next));
    }

    /** Returns the next continuation, which is also empty if the vertex is absent or not marked. */
    private CompletableFuture<byte[]> runDropStep(String id, byte[] continuation) {
        AdminProtocol.DropRequest request = new AdminProtocol.DropRequest(id, AdminProtocol.IdType.ANY, continuation);
        return operator.callWithRetries(front -> VertexOperations.continueDrop(
                        front.transactions(), request, "", () -> {})
                .thenApply(DropProgress::continuation)
                .exceptionallyCompose(error -> Futures.unwrap(error) instanceof StratagraphException refusal
                                && !refusal.getCode().isTransient()
                        ? CompletableFuture.completedFuture(new byte[0])
                        : CompletableFuture.failedFuture(error)));
    }

    private CompletableFuture<Void> createAccount(ElementId id, long serial, int edgeCount) {
        return operator.callWithRetries(front -> runWrite(
                front,
                transaction -> transaction
                        .getReader()
                        .testVertices(List.of(id), VertexQuery.EXISTENCE)
                        .thenApply(exists -> exists.getFirst()
                                ? List.of()
                                : addVertex(
                                        transaction,
                                        id,
                                        Accounts.LABEL,
                                        new Write(serial, DISTANT_MILLIS, serial),
                                        edgeCount))));
    }

    private CompletableFuture<Void> runWrite(FrontProcess front, Body body) {
        return front.transactions()
                .runWrite(front.getDeadlineNanos(Clients.REQUEST_TIMEOUT), body)
                .thenAccept(checker::recordAcknowledgement);
    }

    private CompletableFuture<List<Write>> changeSession(GraphTransaction transaction) {
        ElementId id = ids.get(ACCOUNT_COUNT + random.nextInt(SESSION_COUNT));
        return transaction
                .getReader()
                .readVertices(List.of(id), VertexQuery.WHOLE)
                .thenApply(records -> {
                    VertexRecord session = records.getFirst();
                    if (session != null) {
                        long serial = getLong(session, SERIAL);
                        if (random.nextInt(3) == 0) {
                            return List.of(addLink(transaction, id, serial));
                        }
                        if (getLong(session, TIME) < simulation.getEpochMillis() - ExpiryChecker.AFTER_MILLIS
                                && random.nextInt(4) > 0) {
                            long timeMillis = Math.max(getLong(session, TIME), drawTime());
                            transaction.setProperty(id, TIME, Accounts.toValues(timeMillis));
                            return List.of(new Write(serial, timeMillis, serial));
                        }
                        checker.recordDropAttempt(serial);
                        transaction.dropVertex(id);
                    }
                    long newSerial = nextSerial++;
                    return addVertex(
                            transaction, id, SESSION, new Write(newSerial, drawTime(), newSerial), random.nextInt(6));
                });
    }

    private List<Write> addVertex(
            GraphTransaction transaction, ElementId id, String label, Write vertex, int edgeCount) {
        transaction.addVertex(
                new VertexRecord(
                        id,
                        label,
                        new TreeMap<>(Map.of(
                                SERIAL,
                                Accounts.toValues(vertex.serial()),
                                TIME,
                                Accounts.toValues(vertex.timeMillis())))),
                false);
        List<Write> writes = new ArrayList<>(List.of(vertex));
        IntStream.range(0, edgeCount).forEach(_ -> writes.add(addLink(transaction, id, vertex.serial())));
        return writes;
    }

    /** Adds an edge that only the drop of {@code owner} removes. */
    private Write addLink(GraphTransaction transaction, ElementId owner, long ownerSerial) {
        Write link = new Write(nextSerial++, DISTANT_MILLIS, ownerSerial);
        return random.nextBoolean()
                ? addEdge(transaction, owner, Accounts.KNOWS, drawAccount(), link)
                : addEdge(transaction, drawAccount(), Accounts.KNOWS, owner, link);
    }

    private CompletableFuture<List<Write>> addPayment(GraphTransaction transaction) {
        long serial = nextSerial++;
        return CompletableFuture.completedFuture(List.of(addEdge(
                transaction, drawAccount(), Accounts.PAID, drawAccount(), new Write(serial, drawTime(), serial))));
    }

    private Write addEdge(GraphTransaction transaction, ElementId source, String label, ElementId target, Write edge) {
        transaction.addEdge(new EdgeRecord(
                new EdgeKey(source, label, target, ElementId.of(edge.serial()), random.nextBoolean()),
                toProperties(edge)));
        return edge;
    }

    /** Updates the oldest payment of an account, which is the one that expiry may be removing. */
    private CompletableFuture<List<Write>> refreshPayment(GraphTransaction transaction) {
        return readHalves(transaction.getPrefetchReader(), List.of(drawAccount()), Direction.OUT)
                .thenApply(edges -> {
                    EdgeRecord oldest = edges.stream()
                            .min(Comparator.comparingLong(edge -> getLong(edge, TIME)))
                            .orElse(null);
                    if (oldest == null || !oldest.key().label().equals(Accounts.PAID)) {
                        return List.of();
                    }
                    long serial = getLong(oldest, SERIAL);
                    Write refreshed = new Write(serial, Math.max(getLong(oldest, TIME), drawTime()), serial);
                    transaction.updateEdge(oldest, toProperties(refreshed));
                    return List.of(refreshed);
                });
    }

    private CompletableFuture<Graph> readAndCheck(FrontProcess front) {
        int acknowledgedCount = checker.getAcknowledgedCount();
        return front.transactions()
                .runRead(front.getDeadlineNanos(Clients.REQUEST_TIMEOUT), transaction -> {
                    GraphReader reader = transaction.getReader();
                    return reader.findVertices(VertexQuery.WHOLE, 1)
                            .thenCompose(page -> page.collectItems(Integer.MAX_VALUE))
                            .thenCompose(vertices -> readHalves(reader, List.copyOf(ids), Direction.OUT)
                                    .thenCombine(
                                            readHalves(reader, List.copyOf(ids), Direction.IN),
                                            (edges, incoming) -> new Graph(vertices, edges, incoming)));
                })
                .thenApply(graph -> {
                    checker.checkSnapshot(graph, acknowledgedCount, simulation.getEpochMillis());
                    return graph;
                });
    }

    private static CompletableFuture<List<EdgeRecord>> readHalves(
            GraphReader reader, List<ElementId> vertices, Direction direction) {
        return reader.readEdges(
                        vertices,
                        AdjacencyQuery.of(direction, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.EDGES))
                .thenCompose(pages -> Page.concatenate(pages).collectItems(Integer.MAX_VALUE));
    }

    private static Map<String, Object> toProperties(Write edge) {
        return new TreeMap<>(Map.of(SERIAL, edge.serial(), TIME, edge.timeMillis()));
    }

    private ElementId drawAccount() {
        return ids.get(random.nextInt(ACCOUNT_COUNT));
    }

    /** Most times are already expired or about to be. */
    private long drawTime() {
        return random.nextInt(3) == 0
                ? DISTANT_MILLIS
                : simulation.getEpochMillis() - random.nextLong(4 * ExpiryChecker.AFTER_MILLIS);
    }
}
