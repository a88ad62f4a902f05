package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.ResultDecoder;
import io.stratagraph.storage.format.KeyLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A {@link GraphStore} on a simulated node, with the calls that a partition replica makes around it. */
final class StoreFixture {
    static final byte[] PREFIX = {7, (byte) 0xFF};

    final Simulation simulation;
    final NodeRuntime runtime;
    final CountingStore disk;
    final GraphEngine engine;
    private Schema schema = Schema.EMPTY;
    private DirtyState lastWrittenState;
    GraphStore graph;

    StoreFixture(long seed, long cacheBytes) {
        simulation = new Simulation(seed);
        runtime = simulation.addNode("storage").start();
        disk = new CountingStore(runtime.openStore("state"));
        engine = new GraphEngine(runtime, disk, cacheBytes);
        openGraph();
    }

    void setSchema(List<IndexDefinition> indexes, List<EdgeOrder> edgeOrders) {
        schema = new Schema(schema.version() + 1, Math.max(schema.nextIndexId(), indexes.size()), indexes, edgeOrders);
        graph.setSchema(schema);
    }

    List<IntentRecord> commit(long timestamp, Mutation... mutations) {
        List<IntentRecord> intents = new ArrayList<>();
        apply(new Version(timestamp, 1), List.of(mutations), intents::add);
        return intents;
    }

    /** Loads what {@code mutations} read, and then applies them. */
    void apply(Version version, List<Mutation> mutations, Consumer<IntentRecord> intents) {
        try (LoadedKeys keys = awaitKeys(graph.loadForApply(mutations));
                LoadedKeys _ = keys == null ? null : awaitKeys(graph.loadLargeRows(keys))) {
            graph.apply(version, mutations, intents);
        }
    }

    LoadedKeys awaitKeys(LoadedKeys keys) {
        if (keys != null) {
            simulation.await(keys.getFuture());
        }
        return keys;
    }

    RequestContext createContext() {
        return new RequestContext(runtime.getMemoryPool(), WorkClass.SHORT_READ, Long.MAX_VALUE);
    }

    ReadResult read(ReadOperation operation, long timestamp) {
        try (RequestContext context = createContext()) {
            return simulation.await(graph.readAsync(operation, timestamp, context));
        }
    }

    void runOffLoop(Runnable action) {
        disk.isOffLoop = true;
        action.run();
        disk.isOffLoop = false;
    }

    boolean hasChangedSince(ReadCondition condition, long timestamp) {
        return graph.findChangedCondition(List.of(condition), timestamp) != null;
    }

    /** Also finds the claims of a dropped index, which a read refuses. */
    boolean containsClaim(ClaimKey key) {
        return !graph.getVersionedStore()
                .getNewestValue(Slice.of(new KeyLayout(PREFIX).getClaimKey(key)))
                .isEmpty();
    }

    /** The batch stays unmarked until the next one is captured. */
    DirtyState writeWithoutMarking() {
        if (lastWrittenState != null) {
            graph.markWritten(lastWrittenState);
        }
        DirtyState state = graph.captureDirtyState();
        lastWrittenState = state;
        WriteBatch batch = new WriteBatch();
        runOffLoop(() -> state.writeTo(batch));
        disk.write(batch);
        return state;
    }

    void writeBack() {
        graph.markWritten(writeWithoutMarking());
        lastWrittenState = null;
    }

    /** Writes back and opens the store again, which empties its cache and history. */
    void reopen() {
        writeBack();
        openWithoutWriteBack();
    }

    void openWithoutWriteBack() {
        graph.close();
        lastWrittenState = null;
        openGraph();
        graph.setSchema(schema);
    }

    /** Opening a replica reads its metadata before it serves anything, which does not count as a read on the loop. */
    private void openGraph() {
        runOffLoop(() -> graph = engine.open(PREFIX));
    }

    AdjacencyPage readPage(AdjacencyQuery query, ElementId vertex, byte[] cursor, long timestamp) {
        ReadResult result = read(new ReadOperation.Adjacency(query, List.of(vertex), cursor), timestamp);
        return ResultDecoder.decodeResults(result, AdjacencyPage.CODEC).getFirst();
    }

    /** Returns all pages as one, and runs {@code betweenPages} after each but the last. */
    AdjacencyPage readAllPages(AdjacencyQuery query, ElementId vertex, long timestamp, Runnable betweenPages) {
        AdjacencyPage all = new AdjacencyPage(0, new ArrayList<>(), new ArrayList<>(), null);
        NumberSummary summary = new NumberSummary();
        int count = 0;
        for (byte[] cursor = null; ; betweenPages.run()) {
            AdjacencyPage page = readPage(query, vertex, cursor, timestamp);
            count += page.count();
            if (query.getSummarizedKey() != null) {
                summary.addAll(page.summary());
            }
            all.neighbors().addAll(page.neighbors());
            all.edges().addAll(page.edges());
            cursor = page.cursor();
            if (cursor == null) {
                return new AdjacencyPage(count, all.neighbors(), all.edges(), summary, null);
            }
        }
    }
}
