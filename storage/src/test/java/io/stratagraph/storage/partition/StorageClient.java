package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchEncoder;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.transaction.CommitCoordinator;
import io.stratagraph.protocol.transaction.CommitRequest;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionMethods.FenceRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareResponse;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.ResultDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A stand-in for a front server. Test vertices have the label {@link #LABEL} and a number under {@link #KEY}. */
final class StorageClient {
    static final String LABEL = "account";
    static final String KEY = "balance";

    /** A recovery delay that never elapses in a test, for transactions that the test resolves itself. */
    private static final int MANUAL_RECOVERY_DELAY_MILLIS = 600_000;

    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    final SimulatedNode node;
    final NodeRuntime runtime;
    final ClusterView view;
    final CommitCoordinator coordinator;
    private final StorageCluster cluster;

    StorageClient(StorageCluster cluster, SimulatedNode node, NodeRole role) {
        this.cluster = cluster;
        this.node = node;
        this.runtime = node.start();
        this.view = new ClusterView(runtime, cluster.createConfig(node, role));
        this.coordinator = new CommitCoordinator(runtime, view);
    }

    static Mutation createVertex(ElementId id, long value) {
        return new Mutation.CreateVertex(new VertexRecord(id, LABEL, Map.of(KEY, List.of(PropertyValue.of(value)))));
    }

    static Mutation setValue(ElementId id, long value) {
        return new Mutation.SetProperty(id, KEY, List.of(PropertyValue.of(value)));
    }

    static ReadCondition readValue(ElementId id) {
        return new ReadCondition.Property(id, KEY);
    }

    /** Returns the value of the single vertex of {@code result}, or null if it does not exist. */
    static Long extractValue(ReadResult result) {

        List<VertexRecord> records = ResultDecoder.decodeVertices(result, List.of(ElementId.of(0)));
        return records.isEmpty()
                ? null
                : (Long) records.getFirst().getValues(KEY).getFirst().value();
    }

    <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
        return Futures.callOnLoop(runtime.getLoop(), operation);
    }

    long getDeadlineNanos() {
        return runtime.getLoop().getNanos() + TIMEOUT_NANOS;
    }

    long getTimestamp() {
        return cluster.await(submit(view::getSnapshotTimestamp));
    }

    long getEpoch() {
        return view.getMap().recovery().epoch();
    }

    void setSchema(Schema schema) {
        assertThat(cluster.await(submit(() -> view.callMetadataLeader(MetadataProtocol.SET_SCHEMA, schema))))
                .isTrue();
        getTimestamp();
    }

    /** Creates a vertex in {@code partition}. */
    ElementId addVertex(int partition, long value) {
        ElementId id = cluster.allocateVertexId(partition);
        commit(createVertex(id, value));
        return id;
    }

    /** Commits blind writes, and returns the commit timestamp. */
    long commit(Mutation... mutations) {
        CommitResult result = cluster.await(startCommit(getTimestamp(), List.of(), mutations));
        assertThat(result).isInstanceOf(CommitResult.Committed.class);
        return ((CommitResult.Committed) result).commitTimestamp();
    }

    CompletableFuture<CommitResult> startCommit(long startTimestamp, List<ReadCondition> reads, Mutation... mutations) {
        List<ReadCondition> conditions = new ArrayList<>(reads);
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.SetProperty set) {
                conditions.add(new ReadCondition.VertexExistence(set.vertex()));
            }
        }
        return submit(() -> coordinator.commit(new CommitRequest(
                startTimestamp, view.getMap().schema().version(), List.of(mutations), conditions, getDeadlineNanos())));
    }

    CompletableFuture<ReadResult> startRead(ElementId id, VertexQuery query, long readTimestamp) {
        int partition = StorageCluster.getPartition(id);
        ReadRequest request =
                new ReadRequest(partition, getEpoch(), readTimestamp, new ReadOperation.Vertices(query, List.of(id)));
        return submit(() -> ResultDecoder.readFromLeader(view, request, getDeadlineNanos()));
    }

    CompletableFuture<ReadResult> startRead(ElementId id, long readTimestamp) {
        return startRead(id, VertexQuery.WHOLE, readTimestamp);
    }

    Long read(ElementId id, long readTimestamp) {
        return extractValue(cluster.await(startRead(id, readTimestamp)));
    }

    Long read(ElementId id) {
        return read(id, getTimestamp());
    }

    /**
     * Sends {@code target} one batch that reads each of {@code ids}, which share a partition, with {@code template}. Returns the
     * results by index, in a map that gains each when it arrives.
     */
    Map<Integer, ReadResult> startBatch(
            SimulatedNode target, ReadOperation template, long readTimestamp, ElementId... ids) {
        ReadBatchEncoder encoder = new ReadBatchEncoder();
        for (ElementId id : ids) {
            encoder.writeRead(readTimestamp, ReadBatch.encodeTemplate(template), 1);
            encoder.writeKey(id);
        }
        ReadBatch batch = new ReadBatch(StorageCluster.getPartition(ids[0]), getEpoch(), encoder.takeReads());
        Map<Integer, ReadResult> results = new TreeMap<>();
        Consumer<ReadBatchResponse> collector =
                response -> response.forEachResult((result, index) -> results.put(index, result));
        submit(() -> runtime.getRpc()
                .callStreaming(target.getAddress(), StorageMethods.READ_BATCH, batch, TIMEOUT_NANOS, collector)
                .thenAccept(collector));
        return results;
    }

    /** Calls one node, whether it leads or not. */
    <Q, R> CompletableFuture<R> call(SimulatedNode target, RpcMethod<Q, R> method, Q request) {
        return submit(() -> runtime.getRpc().call(target.getAddress(), method, request, TIMEOUT_NANOS));
    }

    TransactionKey createKey() {
        return new TransactionKey(cluster.simulation.getRandom().nextLong(), getTimestamp());
    }

    /** Sends the prepare for the partition of {@code mutation}, as a coordinator of {@code participants} would. */
    CompletableFuture<TransactionStatus> startPrepare(
            TransactionKey key, int[] participants, List<ReadCondition> conditions, Mutation mutation) {
        return startPrepare(
                view.getMap().getPartitionOfSlot(mutation.getSlot()), key, participants, conditions, mutation);
    }

    CompletableFuture<TransactionStatus> startPrepare(
            int partition, TransactionKey key, int[] participants, List<ReadCondition> conditions, Mutation mutation) {
        return startPrepare(
                partition, key, participants, new PrepareRecord.Conditions(conditions, List.of()), List.of(mutation));
    }

    CompletableFuture<TransactionStatus> startPrepare(
            int partition,
            TransactionKey key,
            int[] participants,
            PrepareRecord.Conditions conditions,
            List<Mutation> mutations) {
        ByteWriter encodedConditions = new ByteWriter();
        PrepareRecord.CONDITIONS_CODEC.encode(encodedConditions, conditions.reads());
        PrepareRecord.SEARCHES_CODEC.encode(encodedConditions, conditions.searches());
        PrepareRecord record = new PrepareRecord(
                key,
                key.attemptTimestamp(),
                view.getMap().schema().version(),
                MANUAL_RECOVERY_DELAY_MILLIS,
                participants,
                PrepareRecord.MUTATIONS_CODEC.toBytes(mutations),
                encodedConditions.toByteArray());
        PrepareRequest request =
                new PrepareRequest(partition, getEpoch(), record, MANUAL_RECOVERY_DELAY_MILLIS / 3, false);
        return submit(() -> view.getRouter()
                        .callLeader(
                                partition,
                                TransactionMethods.PREPARE,
                                request,
                                getDeadlineNanos(),
                                PrepareResponse::toRedirect))
                .thenApply(PrepareResponse::status);
    }

    TransactionStatus prepare(TransactionKey key, int[] participants, Mutation mutation) {
        return cluster.await(startPrepare(key, participants, List.of(), mutation));
    }

    TransactionStatus fence(int partition, TransactionKey key) {
        return cluster.await(callLeader(partition, TransactionMethods.FENCE, new FenceRequest(partition, key)));
    }

    void resolve(int partition, TransactionKey key, long commitTimestamp) {
        cluster.await(call(
                cluster.getLeader(partition),
                TransactionMethods.RESOLVE,
                new ResolveRequest(partition, key.id(), commitTimestamp)));
    }

    private <Q> CompletableFuture<TransactionStatus> callLeader(
            int partition, RpcMethod<Q, TransactionStatus> method, Q request) {
        return submit(() -> view.getRouter()
                .callLeader(partition, method, request, getDeadlineNanos(), TransactionStatus::toRedirect));
    }
}
