package io.stratagraph.bench.storage;

import com.sun.management.OperatingSystemMXBean;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.GeneratedLinks;
import io.stratagraph.bench.data.GeneratedPayments;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.PropertyKeys;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.data.ZipfDistribution;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.disk.RocksStore;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.runtime.process.ProcessRuntime;
import io.stratagraph.runtime.process.RuntimeOptions;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.BatchReader;
import io.stratagraph.storage.graph.DirtyState;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.graph.GraphStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Loads the workload's graph into one replica and prints the CPU and disk cost per edge, then the CPU cost of each kind
 * of read with and without a cache hit. Arguments: an empty directory and the edge count.
 */
public final class GraphStoreBenchmark {
    private static final byte[] PREFIX = {1, 0, 0, 1};
    private static final long CACHE_BYTES = 1L << 30;
    private static final long STORE_MEMORY_BYTES = 1L << 30;
    private static final int MUTATIONS_PER_COMMIT = 10_000;
    private static final int READ_COUNT = 200_000;
    private static final int FRONTIER_SIZE = 4;
    private static final int CONCURRENT_READ_COUNT = 500;
    private static final List<String> LINKS = List.of("uses_card", "uses_device", "ships_to");

    private final Dataset dataset;
    private final NettyRuntime runtime;
    private final RocksStore stateStore;
    private final GraphEngine engine;
    private final List<Mutation> pendingMutations = new ArrayList<>();
    private GraphStore graph;
    private long timestamp;
    private long applyNanos;
    private long writeNanos;

    private GraphStoreBenchmark(Dataset dataset, NettyRuntime runtime) {
        this.dataset = dataset;
        this.runtime = runtime;
        stateStore = (RocksStore) runtime.openStore("state", GraphEngine.getBloomPrefixLength(PREFIX.length));
        engine = new GraphEngine(runtime, stateStore, CACHE_BYTES);
        graph = runtime.callAndWait(() -> engine.open(PREFIX));
    }

    public static void main(String[] arguments) {
        Dataset dataset = new Dataset(new DatasetSpec(Long.parseLong(arguments[1]), 1, IdFormat.INTEGER));
        try (ProcessRuntime process = new ProcessRuntime(new RuntimeOptions(new byte[32], null, STORE_MEMORY_BYTES))) {
            GraphStoreBenchmark benchmark =
                    new GraphStoreBenchmark(dataset, process.createRuntime("storage", Path.of(arguments[0])));
            if (!benchmark.runtime.callAndWait(() -> benchmark.graph.containsVertex(getId(0)))) {
                benchmark.measureLoad();
            }
            benchmark.measureReads();
        }
    }

    private void measureLoad() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long startNanos = system.getProcessCpuTime() - getThreadNanos();
        runtime.callAndWait(() -> {
            graph.setSchema(new Schema(1, 0, List.of(), List.of(new EdgeOrder("paid", PropertyKeys.CREATED_AT))));
            return graph;
        });
        loadVertices();
        loadEdges();
        commitMutations();
        stateStore.flush().join();
        while (stateStore.getProperty("compaction-pending") + stateStore.getProperty("num-running-compactions") > 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        // This thread generates the data and writes the batches; only the second is a cost of the store.
        long totalNanos = system.getProcessCpuTime() - getThreadNanos() - startNanos + writeNanos;
        double edgeCount = (double) dataset.getSpec().edgeCount();
        System.out.printf(
                "per edge, vertices included: %.1f us (apply %.1f, write %.1f, flush, compaction and GC %.1f), %.1f bytes%n",
                totalNanos / edgeCount / 1000,
                applyNanos / edgeCount / 1000,
                writeNanos / edgeCount / 1000,
                (totalNanos - applyNanos - writeNanos) / edgeCount / 1000,
                stateStore.getProperty("live-sst-files-size") / edgeCount);
    }

    private void loadVertices() {
        for (int vertex = 0; vertex < dataset.getVertexCount(); vertex++) {
            Map<String, Object> values = dataset.getProperties(vertex);
            Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
            values.forEach((key, value) -> properties.put(key, List.of(PropertyValue.of(value))));
            addMutation(new Mutation.CreateVertex(
                    new VertexRecord(getId(vertex), dataset.getKind(vertex).getLabel(), properties)));
            Object unique = values.getOrDefault(PropertyKeys.EMAIL, values.get(PropertyKeys.FINGERPRINT));
            if (unique != null) {
                ClaimKey key = ClaimKey.forUniqueValue(0, IndexType.STRING.encodeKey(unique));
                addMutation(new Mutation.PutClaim(key, ElementId.CODEC.toBytes(getId(vertex)), 0));
            }
        }
    }

    private void loadEdges() {
        GeneratedPayments payments = dataset.getPayments();
        int[] identifiers = new int[GeneratedLinks.MAX_LINKS_PER_ACCOUNT];
        for (int account = 0; account < dataset.getCount(VertexKind.ACCOUNT); account++) {
            int linkCount = dataset.getLinks().getIdentifiers(account, identifiers);
            for (int index = 0; index < linkCount; index++) {
                String label = dataset.getKind(identifiers[index]).getIncomingEdgeLabel();
                addEdge(account, label, identifiers[index], index, Map.of());
            }
            long firstSlot = payments.getFirstSlot(account);
            for (long slot = firstSlot; slot < payments.getFirstSlot(account + 1); slot++) {
                GeneratedPayments.Payment payment = payments.getPaymentInSlot(slot);
                Map<String, Object> properties = Map.of(
                        PropertyKeys.AMOUNT, payment.amount(), PropertyKeys.CREATED_AT, payment.createdAtMillis());
                addEdge(account, "paid", payment.seller(), slot - firstSlot, properties);
            }
        }
    }

    private void addEdge(int source, String label, int target, long localId, Map<String, Object> properties) {
        EdgeKey key = new EdgeKey(getId(source), label, getId(target), ElementId.of(localId), false);
        addMutation(new Mutation.AddEdge(Direction.OUT, new EdgeRecord(key, properties)));
        addMutation(new Mutation.AddEdge(Direction.IN, new EdgeRecord(key, properties)));
    }

    private void addMutation(Mutation mutation) {
        pendingMutations.add(mutation);
        if (pendingMutations.size() == MUTATIONS_PER_COMMIT) {
            commitMutations();
        }
    }

    private void commitMutations() {
        DirtyState state = runtime.callAndWait(() -> {
            long startNanos = getThreadNanos();
            graph.apply(new Version(++timestamp, 1), pendingMutations, intent -> {});
            applyNanos += getThreadNanos() - startNanos;
            return graph.captureDirtyState();
        });
        pendingMutations.clear();
        long startNanos = getThreadNanos();
        WriteBatch batch = new WriteBatch();
        state.writeTo(batch);
        stateStore.write(batch);
        writeNanos += getThreadNanos() - startNanos;
        runtime.getLoop().execute(() -> graph.markWritten(state));
    }

    private void measureReads() {
        List<PropertyFilter> isFlagged = List.of(PropertyFilter.of(PropertyKeys.FLAGGED, Operator.EQ, true));
        VertexQuery flagged = new VertexQuery(List.of(), isFlagged, false, List.of());
        measureRead("has(flagged)", VertexKind.ACCOUNT, ids -> new ReadOperation.Vertices(flagged, ids));
        measureRead("whole vertex", VertexKind.CARD, ids -> new ReadOperation.Vertices(VertexQuery.WHOLE, ids));
        measureAdjacency(
                "out.limit(20)", VertexKind.ACCOUNT, AdjacencyQuery.of(Direction.OUT, LINKS, 20, Output.NEIGHBORS));
        measureAdjacency(
                "in.limit(20)", VertexKind.DEVICE, AdjacencyQuery.of(Direction.IN, LINKS, 20, Output.NEIGHBORS));
        List<String> paid = List.of("paid");
        PropertyOrder newestFirst = new PropertyOrder(PropertyKeys.CREATED_AT, true);
        measureAdjacency(
                "newest 10",
                VertexKind.ACCOUNT,
                new AdjacencyQuery(Direction.IN, paid, null, List.of(), newestFirst, 10, Output.EDGES, null));
        List<PropertyFilter> window =
                List.of(PropertyFilter.of(PropertyKeys.CREATED_AT, Operator.GTE, 1_703_000_000_000L));
        List<String> amount = List.of(PropertyKeys.AMOUNT);
        measureAdjacency(
                "time window",
                VertexKind.ACCOUNT,
                new AdjacencyQuery(Direction.OUT, paid, null, window, null, 100, Output.EDGES, amount));
    }

    private void measureAdjacency(String name, VertexKind kind, AdjacencyQuery query) {
        measureRead(name, kind, ids -> new ReadOperation.Adjacency(query, ids, null));
    }

    /** Reads uniformly chosen vertices once from an empty cache, and again when all of them are cached. */
    private void measureRead(String name, VertexKind kind, Function<List<ElementId>, ReadOperation> createOperation) {
        ZipfDistribution ranks = dataset.createKeyDistribution(kind);
        int count = Math.min(READ_COUNT, dataset.getCount(kind));
        List<ReadOperation> operations = new ArrayList<>();
        for (int rank = 0; rank + FRONTIER_SIZE <= count; ) {
            List<ElementId> ids = new ArrayList<>();
            while (ids.size() < FRONTIER_SIZE) {
                ids.add(getId(ranks.getVertex(rank++)));
            }
            operations.add(createOperation.apply(ids));
        }
        runtime.callAndWait(() -> {
            graph.close();
            graph = engine.open(PREFIX);
            return graph;
        });
        long missNanos = timeReads(operations);
        timeReads(operations);
        timeReads(operations);
        long hitNanos = timeReads(operations);
        System.out.printf("%-14s miss %6d ns, hit %5d ns%n", name, missNanos / count, hitNanos / count);
    }

    /** Returns the CPU time of all Java threads, which include those that read the state store. */
    private long timeReads(List<ReadOperation> operations) {
        long startNanos = sumThreadNanos();
        for (int start = 0; start < operations.size(); start += CONCURRENT_READ_COUNT) {
            List<ReadOperation> batch =
                    operations.subList(start, Math.min(operations.size(), start + CONCURRENT_READ_COUNT));
            runtime.callAndWait(() -> readAll(batch)).join();
        }
        return sumThreadNanos() - startNanos;
    }

    private CompletableFuture<Void> readAll(List<ReadOperation> operations) {
        RequestContext context = new RequestContext(runtime.getMemoryPool(), WorkClass.COMMIT, Long.MAX_VALUE);
        BatchReader reader = graph.getBatchReader();
        List<CompletableFuture<ReadResult.KeyResults>> lateResults = new ArrayList<>();
        for (ReadOperation operation : operations) {
            reader.openBatch(ReadBatch.encodeRead(operation, Long.MAX_VALUE));
            if (!reader.tryWriteKeyResults(0, new ByteWriter())) {
                lateResults.add(reader.readLater(0, context));
            }
        }
        return Futures.collectAll(lateResults).thenRun(context::close);
    }

    private static long sumThreadNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getAllThreadIds())
                .map(threads::getThreadCpuTime)
                .sum();
    }

    private static ElementId getId(int vertex) {
        return ElementId.of(vertex + 1L);
    }

    private static long getThreadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
