package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.BackupOperations;
import io.stratagraph.front.admin.index.IndexRepairer;
import io.stratagraph.front.admin.index.IndexVerifier;
import io.stratagraph.front.admin.schema.IndexActivator;
import io.stratagraph.front.admin.schema.IndexNotices;
import io.stratagraph.front.admin.schema.IndexUpgrader;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.KeyFormat;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.BuildProgress;
import io.stratagraph.protocol.admin.RepairReport;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.AbortedException;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.IdempotencyKey;
import io.stratagraph.transaction.SearchRefreshPolicy;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.transaction.expiry.ExpiryNotices;
import io.stratagraph.transaction.expiry.ExpiryOptions;
import io.stratagraph.transaction.expiry.ExpirySweeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** A simulated front server below TinkerPop. All vertices have the label {@link #LABEL}. */
public final class Front {
    static final String LABEL = "card";
    public static final String KEY = "value";
    static final SchemaSpec.Index STRING_INDEX = createIndex(KEY, IndexType.STRING, false);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int BATCH_SIZE = 1000;

    final SimulatedNode node;
    final ClusterView view;

    private final Simulation simulation;
    final NodeRuntime runtime;
    public final TransactionManager transactions;

    Front(
            Simulation simulation,
            SimulatedNode node,
            NodeConfig config,
            boolean forwardsIntents,
            SearchRefreshPolicy refreshPolicy) {
        this.simulation = simulation;
        this.node = node;
        runtime = node.start();
        view = new ClusterView(runtime, config);
        transactions = new TransactionManager(runtime, view, forwardsIntents, ReadPolicy.LEADER, refreshPolicy);
        run(view::getTimestamp);
    }

    public static SchemaSpec.Index createIndex(String property, IndexType type, boolean unique) {
        return new SchemaSpec.Index(LABEL, property, type, unique);
    }

    public static List<PropertyValue> toProperties(Object... values) {
        return Arrays.stream(values).map(PropertyValue::of).toList();
    }

    static VertexQuery createQuery(PropertyFilter... filters) {
        return new VertexQuery(List.of(LABEL), List.of(filters), true, null);
    }

    /** Makes {@code indexes} the schema, and returns the messages of those that failed. */
    public List<String> applySchema(SchemaSpec.Index... indexes) {
        return applySchema(new SchemaSpec(List.of(indexes), List.of()));
    }

    public List<String> applySchema(SchemaSpec spec) {
        run(() -> new SchemaStore(view).apply(spec, ApplyOptions.ALLOW_DROP));

        List<String> failures = new ArrayList<>();
        byte[] continuation = new byte[0];
        while (true) {
            BuildProgress progress = advanceBuild(continuation);
            failures.addAll(progress.failures());
            if (progress.done()) {
                return failures;
            }
            continuation = progress.continuation();
        }
    }

    BuildProgress advanceBuild(byte[] continuation) {
        return run(() -> new IndexActivator(runtime, view, transactions).advance(continuation));
    }

    BackupMethods.Session beginBackup() {
        return BackupMethods.Session.CODEC.fromBytes(run(() -> BackupOperations.create(runtime, view)
                .getFirst()
                .handler()
                .apply(new byte[0], transactions.createContext(getDeadlineNanos()))));
    }

    /** Stores {@code indexes} as ready and in the key format of release 0.1.0. The graph must be empty. */
    void installLiteralSchema(SchemaSpec.Index... indexes) {
        List<IndexDefinition> definitions = new ArrayList<>();
        for (SchemaSpec.Index index : indexes) {
            definitions.add(new IndexDefinition(
                    definitions.size(),
                    IndexScope.ofVertexProperty(
                            LABEL, index.scope().properties().getFirst()),
                    index.types(),
                    index.unique(),
                    KeyFormat.LITERAL,
                    0));
        }
        Schema schema = new Schema(1, definitions.size(), definitions, List.of());
        assertThat(run(() -> view.callMetadataLeader(MetadataProtocol.SET_SCHEMA, schema)))
                .isTrue();
        simulation.runFor(Duration.ofSeconds(3));
    }

    void startUpgrader() {
        runtime.getLoop().execute(new IndexUpgrader(runtime, view, transactions)::start);
    }

    void startExpiry() {
        runtime.getLoop().execute(new ExpirySweeper(runtime, view, transactions, ExpiryOptions.DEFAULT)::start);
    }

    List<String> listExpiryNotices() {
        return run(new ExpiryNotices(view, transactions)::listNotices);
    }

    long getCommitCount() {
        return (long)
                runtime.getMeterRegistry().counter("stratagraph.front.commits").count();
    }

    boolean isUpgraded() {
        return view.getMap().schema().indexes().stream().allMatch(index -> index.keyFormat() == KeyFormat.CANONICAL);
    }

    List<String> listNotices() {
        return run(new IndexNotices(view, transactions)::listNotices);
    }

    List<Long> searchTerms(String mode, String operand) {
        Map<String, String> parameters = Map.of("label", LABEL, "property", KEY, mode, operand);
        return getIds(search(reader -> reader.planTermSearch(parameters), Integer.MAX_VALUE)).stream()
                .sorted()
                .toList();
    }

    /** Adds the vertices with ids from 0 to {@code count - 1}. */
    public void addVertices(int count, LongFunction<Object> valueOfId) {
        for (int start = 0; start < count; start += BATCH_SIZE) {
            int firstId = start;
            write(transaction -> {
                for (long id = firstId; id < Math.min(count, firstId + BATCH_SIZE); id++) {
                    transaction.addVertex(
                            new VertexRecord(ElementId.of(id), LABEL, Map.of(KEY, toProperties(valueOfId.apply(id)))),
                            false);
                }
            });
        }
    }

    /** Sets the value of the vertices with ids from 0 to {@code count - 1} in one transaction. */
    void setAll(int count, Object value) {
        write(transaction -> {
            for (long id = 0; id < count; id++) {
                transaction.setProperty(ElementId.of(id), KEY, toProperties(value));
            }
        });
    }

    void set(long id, Object... values) {
        simulation.await(startSet(id, values));
    }

    CompletableFuture<Void> startSet(long id, Object... values) {
        return startWrite(transaction -> transaction.setProperty(ElementId.of(id), KEY, toProperties(values)));
    }

    public void write(Consumer<GraphTransaction> body) {
        simulation.await(startWrite(body));
    }

    public void write(WriteOptions options, Consumer<GraphTransaction> body) {
        simulation.await(startTransaction(options, transaction -> {
            body.accept(transaction);
            return CompletableFuture.completedFuture(null);
        }));
    }

    CompletableFuture<Void> startWrite(Consumer<GraphTransaction> body) {
        return startTransaction(transaction -> {
            body.accept(transaction);
            return CompletableFuture.completedFuture(null);
        });
    }

    public <T> CompletableFuture<T> startTransaction(Function<GraphTransaction, CompletableFuture<T>> body) {
        return startTransaction(TIMEOUT, body);
    }

    public <T> CompletableFuture<T> startTransaction(
            Duration timeout, Function<GraphTransaction, CompletableFuture<T>> body) {
        return startOperation(() -> transactions.runWrite(getLoop().getNanos() + timeout.toNanos(), body));
    }

    public <T> CompletableFuture<T> startTransaction(
            WriteOptions options, Function<GraphTransaction, CompletableFuture<T>> body) {
        return startOperation(
                () -> transactions.runWrite(transactions.createContext(getDeadlineNanos()), options, body));
    }

    /** Starts a write on a lane that queues contended vertices only in the slots that {@code slotOwnership} accepts. */
    public <T> CompletableFuture<T> startTransaction(
            IntPredicate slotOwnership, Function<GraphTransaction, CompletableFuture<T>> body) {
        return startOperation(() -> {
            RequestContext context = transactions.createContext(getDeadlineNanos());
            context.setSlotOwnership(slotOwnership);
            return transactions.runWrite(context, body);
        });
    }

    public CompletableFuture<Long> startTransactionOnce(
            String idempotencyKey, Function<GraphTransaction, CompletableFuture<Long>> body) {
        return startOperation(() -> transactions.runWriteOnce(
                getDeadlineNanos(),
                new IdempotencyKey(idempotencyKey, List.of("write")),
                Codecs.forType(Long.class),
                body));
    }

    /** Starts a transaction as {@code g.tx()} does. */
    public GraphTransaction beginTransaction() {
        return run(() -> transactions.begin(GraphTransaction.Mode.INTERACTIVE, getDeadlineNanos()));
    }

    public GraphTransaction beginTransaction(WriteOptions options) {
        return run(() -> transactions.begin(
                GraphTransaction.Mode.WRITE, options, transactions.createContext(getDeadlineNanos())));
    }

    /** Returns false if the commit is aborted. */
    public boolean tryCommit(GraphTransaction transaction) {
        return run(() -> transactions.commit(transaction).thenApply(_ -> true).exceptionally(error -> {
            assertThat(Futures.unwrap(error)).isInstanceOf(AbortedException.class);
            return false;
        }));
    }

    /** Returns the ids of the vertices whose value equals {@code value}. */
    List<Long> find(Object value) {
        return simulation.await(startFind(value));
    }

    CompletableFuture<List<Long>> startFind(Object value) {
        VertexQuery query = createQuery(PropertyFilter.of(KEY, Operator.EQ, value));
        return startOperation(() -> transactions.runRead(
                        getDeadlineNanos(),
                        transaction -> search(transaction, reader -> reader.planSearch(query), Integer.MAX_VALUE)))
                .thenApply(Front::getIds);
    }

    List<VertexRecord> search(Function<GraphReader, VertexSearch> planner, int limit) {
        return read(transaction -> search(transaction, planner, limit));
    }

    static CompletableFuture<List<VertexRecord>> search(
            GraphTransaction transaction, Function<GraphReader, VertexSearch> planner, int limit) {
        return transaction
                .getReader()
                .findVertices(planner.apply(transaction.getReader()), limit)
                .thenCompose(page -> page.collectItems(limit));
    }

    public <T> T read(Function<GraphTransaction, CompletableFuture<T>> body) {
        return simulation.await(startRead(TIMEOUT, body));
    }

    <T> CompletableFuture<T> startRead(Duration timeout, Function<GraphTransaction, CompletableFuture<T>> body) {
        return startOperation(() -> transactions.runRead(runtime.getLoop().getNanos() + timeout.toNanos(), body));
    }

    static List<Long> getIds(List<VertexRecord> vertices) {
        return vertices.stream().map(vertex -> vertex.id().getLong()).toList();
    }

    VerificationReport verify() {
        return simulation.await(startVerify());
    }

    CompletableFuture<VerificationReport> startVerify() {
        return startOperation(new IndexVerifier(runtime, view)::verify);
    }

    void assertAllReplicasExact() {
        VerificationReport report = verify();
        assertThat(report.rebuilding()).isEmpty();
        assertThat(report.replicas()).allMatch(replica -> replica.state() == VerificationReport.State.EXACT);
    }

    AuditReport verifyGraph() {
        return run(() -> GraphAudit.verifyGraph(runtime, view));
    }

    RepairReport repair() {
        return simulation.await(startRepair(() -> {}));
    }

    CompletableFuture<RepairReport> startRepair(Runnable cancellationCheck) {
        return startOperation(() -> new IndexRepairer(runtime, view).repair(cancellationCheck));
    }

    <Q, R> CompletableFuture<R> startCall(SimulatedNode target, RpcMethod<Q, R> method, Q request) {
        return startOperation(() -> runtime.getRpc().call(target.getAddress(), method, request, TIMEOUT.toNanos()));
    }

    /** Makes later reads include the commits in progress, and so wait for them. */
    public void publishSnapshot() {
        run(view::getSnapshotTimestamp);
    }

    public long getCount(String counterName) {
        return (long) runtime.getMeterRegistry().counter(counterName).count();
    }

    public EventLoop getLoop() {
        return runtime.getLoop();
    }

    public <T> T run(Supplier<CompletableFuture<T>> operation) {
        return simulation.await(startOperation(operation));
    }

    private <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
        return Futures.callOnLoop(runtime.getLoop(), operation);
    }

    private long getDeadlineNanos() {
        return runtime.getLoop().getNanos() + TIMEOUT.toNanos();
    }
}
