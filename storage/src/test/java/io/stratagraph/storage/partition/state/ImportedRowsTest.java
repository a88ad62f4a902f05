package io.stratagraph.storage.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.graph.Allocations;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.graph.GraphSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies import batches that cost far more than their size suggests. */
class ImportedRowsTest {
    private static final PartitionKeys KEYS = new PartitionKeys(0);
    private static final int VERTEX_COUNT = 60;
    private static final String CONTENT = "x".repeat(1 << 20);
    private static final long SNAPSHOT_TIMESTAMP = 1;
    private static final long MAX_STEP_BYTES = 32 << 20;

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("storage").start();
    private final KeyValueStore store = runtime.openStore("state");
    private final GraphEngine engine = new GraphEngine(runtime, store, 8 << 20);
    private final PartitionContext context =
            new PartitionContext(runtime, null, store, () -> engine, PartitionOptions.DEFAULT, null);
    private PartitionState state;
    private StateWriter writer;
    private EntryPreloader preloader;
    private long nextSequence;

    /** The most that one step on the event loop has allocated. */
    private long maxStepBytes;

    ImportedRowsTest() {
        openState();
        IndexDefinition index = new IndexDefinition(0, "document", "body", IndexType.TEXT, false, 0);
        applyEntry(createEntry(new ImportBatch.Open(
                FeatureVersion.ONLINE_GROWTH, SlotRange.ALL, new Schema(1, 1, List.of(index), List.of()))));
    }

    /** Vertices 0 and 1 are dropped, and 1 is created again. A restart repeats the slices that were written back. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 20})
    void appliesSmallWritesToLargeVerticesInSlices(int slicesBeforeRestart) {
        storeLargeVertices();
        List<Mutation> mutations = new ArrayList<>(List.of(
                setNumber(1, -1),
                new Mutation.DropVertex(ElementId.of(0)),
                new Mutation.DropVertex(ElementId.of(1)),
                createVertex(1, "content", ""),
                createVertex(VERTEX_COUNT, "content", "")));
        Map<ElementId, Object> expectedNumbers = new HashMap<>();
        for (long number = 0; number < 2 * VERTEX_COUNT; number++) {
            long id = 1 + number % VERTEX_COUNT;
            mutations.add(setNumber(id, number));
            expectedNumbers.put(ElementId.of(id), number);
        }
        List<Command> entry = createEntry(createCommits(mutations));
        for (int count = 0; count < slicesBeforeRestart; count++) {
            while (state.getDirtyBytes() == 0) {
                assertThat(tryPrepare(entry)).isFalse();
                if (state.getDirtyBytes() == 0) {
                    simulation.runFor(Duration.ofMillis(10));
                }
            }
            simulation.await(writer.writeNow());
        }
        reopenState();

        applyEntry(entry);

        assertThat(maxStepBytes).isLessThan(MAX_STEP_BYTES);
        reopenState();
        assertThat(readNumbers()).isEqualTo(expectedNumbers);
        assertThat(simulation.await(state.getGraph().readLabelCounts()).vertexCounts())
                .isEqualTo(Map.of("document", (long) VERTEX_COUNT));
    }

    @Test
    void repeatedBatchChangesNothing() {
        storeLargeVertices();
        List<Mutation> drops = new ArrayList<>();
        for (long id = 0; id < VERTEX_COUNT; id++) {
            drops.add(new Mutation.DropVertex(ElementId.of(id)));
        }
        List<Command> entry = createEntry(createCommits(drops));
        applyEntry(entry);
        applyEntry(createEntry(createCommits(List.of(createVertex(3, "content", CONTENT), setNumber(3, 7)))));

        applyEntry(entry);

        assertThat(readNumbers()).isEqualTo(Map.of(ElementId.of(3), 7L));
    }

    /** Each character folds to four words, and splitting allocates several objects per word. */
    @Test
    void splitsNoTextIntoIndexKeys() {
        List<Command> entry = createEntry(createCommits(List.of(createVertex(1, "body", "\ufdfa".repeat(200_000)))));
        reopenState();

        assertThat(Allocations.measureBytes(() -> applyEntry(entry))).isLessThan(16 << 20);
    }

    private void storeLargeVertices() {
        for (long id = 0; id < VERTEX_COUNT; id++) {
            applyEntry(createEntry(new ImportBatch.Records(
                    List.of(new ImportBatch.Commit(
                            Version.getLastAt(SNAPSHOT_TIMESTAMP), List.of(createVertex(id, "content", CONTENT)))),
                    CONTENT.length())));
        }
        reopenState();
    }

    private ImportBatch.Records createCommits(List<Mutation> mutations) {
        List<ImportBatch.Commit> commits = new ArrayList<>();
        for (Mutation mutation : mutations) {
            commits.add(
                    new ImportBatch.Commit(new Version(1000 * nextSequence + commits.size(), 1), List.of(mutation)));
        }
        return new ImportBatch.Records(commits, 20 * commits.size());
    }

    private static Mutation createVertex(long id, String key, String value) {
        return new Mutation.CreateVertex(
                new VertexRecord(ElementId.of(id), "document", Map.of(key, List.of(PropertyValue.of(value)))));
    }

    private static Mutation setNumber(long id, long number) {
        return new Mutation.SetProperty(ElementId.of(id), "number", List.of(PropertyValue.of(number)));
    }

    private List<Command> createEntry(ImportBatch.Step step) {
        return List.of(
                new Command.Split(new SplitStep.Import(new ImportBatch(SNAPSHOT_TIMESTAMP, nextSequence++, step))));
    }

    private boolean tryPrepare(List<Command> entry) {
        boolean[] isPrepared = {false};
        measureStep(() -> isPrepared[0] = preloader.prepareEntry(state.getAppliedIndex() + 1, () -> entry, () -> {}));
        return isPrepared[0];
    }

    private void applyEntry(List<Command> entry) {
        while (!tryPrepare(entry)) {
            simulation.runFor(Duration.ofMillis(10));
        }
        state.setAppliedIndex(state.getAppliedIndex() + 1);
        measureStep(() -> preloader.applyEntry(state.getAppliedIndex(), commands -> commands.forEach(state::apply)));
        writer.markChanged();
    }

    private void measureStep(Runnable step) {
        maxStepBytes = Math.max(maxStepBytes, Allocations.measureBytes(step));
    }

    private Map<ElementId, Object> readNumbers() {
        Map<ElementId, Object> numbers = new HashMap<>();
        VertexQuery query = new VertexQuery(List.of(), List.of(), true, List.of("number"));
        try (GraphSnapshot snapshot = state.getGraph().pin(Long.MAX_VALUE)) {
            byte[] cursor = null;
            do {
                ReadResult.VertexScan page =
                        (ReadResult.VertexScan) snapshot.scan(new ReadOperation.VertexScan(query, 1000, cursor));
                page.vertices()
                        .forEach(vertex -> numbers.put(
                                vertex.id(),
                                vertex.getValues("number").getFirst().value()));
                cursor = page.cursor();
            } while (cursor != null);
        }
        return numbers;
    }

    private void reopenState() {
        simulation.await(writer.writeNow());
        simulation.await(writer.stop());
        state.close();
        openState();
    }

    private void openState() {
        state = new PartitionState(KEYS, context);
        writer = new StateWriter(context, state);
        preloader = new EntryPreloader(runtime.getLoop(), state, writer);
    }
}
