package io.stratagraph.storage.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.graph.GraphSnapshot;
import io.stratagraph.storage.partition.CompositeSchemas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies committed entries of 1 MB whose composite keys have 60 MB, as release 0.4.0 may have logged far larger ones. */
class CompositeApplyTest {
    private static final PartitionKeys KEYS = new PartitionKeys(0);
    private static final int INDEX_COUNT = 60;
    private static final Schema SCHEMA = CompositeSchemas.createSchema(INDEX_COUNT, "status", "url");
    private static final long MAX_UNWRITTEN_BYTES = 20 << 20;

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("storage").start();
    private final KeyValueStore store = runtime.openStore("state");
    private final GraphEngine engine = new GraphEngine(runtime, store, 8 << 20);
    private final PartitionContext context =
            new PartitionContext(runtime, null, store, () -> engine, PartitionOptions.DEFAULT, null);
    private PartitionState state = new PartitionState(KEYS, context);
    private final StateWriter writer = new StateWriter(context, state);

    CompositeApplyTest() {
        state.apply(new Command.SetSchema(SCHEMA));
        simulation.await(writer.writeNow());
    }

    /** One element cannot be applied in slices. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void holdsFewOfTheIntentRecordsInMemory(int vertexCount) {
        List<VertexRecord> vertices = createEdges(vertexCount).stream()
                .map(edge -> new VertexRecord(edge.key().localId(), "page", IndexedEdges.wrapProperties(edge)))
                .toList();

        applyEntry(vertices.stream().<Mutation>map(Mutation.CreateVertex::new).toList());
        simulation.await(writer.writeNow());
        state.close();
        state = new PartitionState(KEYS, context);

        List<String> expected = new ArrayList<>();
        for (VertexRecord vertex : vertices) {
            SCHEMA.listIndexes(ElementType.VERTEX)
                    .forEach(index -> index.emitIntents(
                            vertex.id(),
                            List.of(),
                            index.computeKeys(vertex),
                            1,
                            record -> expected.add(formatRecord(record))));
        }
        List<String> actual = new ArrayList<>();
        while (actual.size() < state.getIntentLog().getEnd()) {
            simulation
                    .await(state.getIntentLog().loadAfter(actual.size(), 1 << 20, engine))
                    .forEach(record -> actual.add(formatRecord(record)));
        }
        assertThat(actual).hasSize(vertexCount * INDEX_COUNT).isEqualTo(expected);
    }

    @Test
    void scansThePostingsOfEdgesInSmallPages() {
        applyEntry(createEdges(3).stream()
                .<Mutation>map(edge -> new Mutation.AddEdge(Direction.OUT, edge))
                .toList());

        List<String> postings = new ArrayList<>();
        try (GraphSnapshot snapshot = state.getGraph().pinNewestPostings()) {
            byte[] cursor = null;
            do {
                List<IntentRecord> page = new ArrayList<>();
                cursor = snapshot.scanPostings(SCHEMA.listIndexes(ElementType.EDGE), cursor, 1_000, page::add);
                assertThat(page.stream()
                                .mapToLong(IntentRecord::estimateByteCount)
                                .sum())
                        .isLessThan(2 << 20);
                page.forEach(record -> postings.add(formatRecord(record)));
            } while (cursor != null);
        }

        assertThat(postings).hasSize(3 * INDEX_COUNT).doesNotHaveDuplicates();
    }

    private static List<EdgeRecord> createEdges(int count) {
        Map<String, Object> properties = Map.of("status", 1L, "url", "x".repeat(1_000_000 / count));
        return IntStream.range(0, count)
                .mapToObj(id -> new EdgeRecord(
                        new EdgeKey(ElementId.of(0), "link", ElementId.of(0), ElementId.of(id), false), properties))
                .toList();
    }

    private static String formatRecord(IntentRecord record) {
        return "%d %s %d".formatted(record.indexId(), record.vertexId(), Arrays.hashCode(record.key()));
    }

    /** Checks after each slice that the records are hidden, and that few are in memory. */
    private void applyEntry(List<Mutation> mutations) {
        PrepareRecord record = new PrepareRecord(
                new TransactionKey(1, 1),
                1,
                1,
                0,
                new int[] {0},
                PrepareRecord.MUTATIONS_CODEC.toBytes(mutations),
                PrepareRecord.CONDITIONS_CODEC.toBytes(List.of()));
        List<Command> commands = List.of(new Command.Prepare(new PreparedTransaction(record, 1, null)));
        EntryPreloader preloader = new EntryPreloader(runtime.getLoop(), state, writer);
        while (!preloader.prepareEntry(1, () -> commands, () -> {})) {
            assertThat(state.getIntentLog().getEnd()).isZero();
            assertThat(state.getIntentLog().getUnwrittenBytes()).isLessThan(MAX_UNWRITTEN_BYTES);
            simulation.runFor(Duration.ofMillis(10));
        }
        state.setAppliedIndex(1);
        preloader.applyEntry(1, prepared -> prepared.forEach(state::apply));
        assertThat(state.getIntentLog().getUnwrittenBytes()).isLessThan(MAX_UNWRITTEN_BYTES);
    }
}
