package io.stratagraph.storage.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.graph.GraphEngine;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Applies entries whose intent records are far larger, or far slower to derive, than the entries suggest. */
class LargeTextApplyTest {
    private static final PartitionKeys KEYS = new PartitionKeys(0);
    private static final IndexDefinition INDEX = new IndexDefinition(0, "document", "body", IndexType.TEXT, false, 0);
    private static final ElementId VERTEX = ElementId.of("d".repeat(1000));
    private static final String WORDS =
            IntStream.range(0, 30_000).mapToObj(index -> "w" + index).collect(Collectors.joining(" "));

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("storage").start();
    private final KeyValueStore store = runtime.openStore("state");
    private final GraphEngine engine = new GraphEngine(runtime, store, 8 << 20);
    private final PartitionContext context =
            new PartitionContext(runtime, null, store, () -> engine, PartitionOptions.DEFAULT, null);
    private PartitionState state = new PartitionState(KEYS, context);

    LargeTextApplyTest() {
        state.apply(new Command.SetSchema(new Schema(1, 1, List.of(INDEX), List.of())));
        writeBack();
    }

    @Test
    void writesIntentsOfCreationAndDropInSmallBatches() {
        applyEntry(createDocument(WORDS));
        assertThat(writeBack()).isLessThan(4 << 20);
        applyEntry(new Mutation.DropVertex(VERTEX));
        assertThat(writeBack()).isLessThan(4 << 20);
        reopenState();

        List<IntentRecord> expected = new ArrayList<>();
        INDEX.deriveIntents(VERTEX, List.of(), List.of(WORDS), 1, expected::add);
        INDEX.deriveIntents(VERTEX, List.of(WORDS), List.of(), 2, expected::add);
        assertThat(state.getIntentLog().getEnd()).isEqualTo(60_002);
        for (int position = 0; position < expected.size(); ) {
            List<IntentRecord> page = simulation.await(state.getIntentLog().loadAfter(position, 1 << 20, engine));
            assertThat(page).isNotEmpty();
            assertThat(Arrays.mismatch(
                            IntentLog.SEGMENT_CODEC.toBytes(page),
                            IntentLog.SEGMENT_CODEC.toBytes(expected.subList(position, position + page.size()))))
                    .isNegative();
            position += page.size();
        }
    }

    @Test
    void deletesIntentsOfAnInterruptedWriteBack() {
        applyEntry(createDocument(WORDS));
        state.captureChanges().toBatch();
        assertThat(countStoredSegments()).isPositive();

        reopenState();

        assertThat(state.getIntentLog().getEnd()).isZero();
        assertThat(countStoredSegments()).isZero();
    }

    /** Each character folds to four words, and splitting allocates several objects per word. */
    @Test
    void splitsNewAndStoredTextsBeforeTheEntryIsApplied() {
        String text = "\ufdfa".repeat(50_000);

        assertThat(applyEntry(createDocument(text))).isLessThan(8 << 20);
        assertThat(applyEntry(new Mutation.SetProperty(VERTEX, "body", List.of(PropertyValue.of(text + "a")))))
                .isLessThan(8 << 20);
        assertThat(applyEntry(new Mutation.DropVertex(VERTEX))).isLessThan(8 << 20);
    }

    private static Mutation createDocument(String text) {
        return new Mutation.CreateVertex(
                new VertexRecord(VERTEX, "document", Map.of("body", List.of(PropertyValue.of(text)))));
    }

    /** Returns the bytes that the last step, which runs on the event loop, allocates. The commit timestamp is the log index. */
    private long applyEntry(Mutation mutation) {
        long index = state.getAppliedIndex() + 1;
        PrepareRecord record = new PrepareRecord(
                new TransactionKey(index, index),
                index,
                1,
                0,
                new int[] {0},
                PrepareRecord.MUTATIONS_CODEC.toBytes(List.of(mutation)),
                PrepareRecord.CONDITIONS_CODEC.toBytes(List.of()));
        List<Command> commands = List.of(new Command.Prepare(new PreparedTransaction(record, index, null)));
        EntryPreloader preloader = new EntryPreloader(runtime.getLoop(), state, new StateWriter(context, state));
        while (!preloader.prepareEntry(index, () -> commands, () -> {})) {
            simulation.runFor(Duration.ofMillis(10));
        }
        state.setAppliedIndex(index);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        preloader.applyEntry(index, prepared -> prepared.forEach(state::apply));
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    /** Returns the size of the batch with the applied index. */
    private long writeBack() {
        PartitionState.Changes changes = state.captureChanges();
        WriteBatch batch = changes.toBatch();
        store.write(batch);
        state.markWritten(changes);
        return batch.getByteCount();
    }

    private void reopenState() {
        state.close();
        state = new PartitionState(KEYS, context);
    }

    private int countStoredSegments() {
        List<byte[]> values = new ArrayList<>();
        KEYS.forEachValue(store, PartitionKeys.Section.INTENTS, values::add);
        return values.size();
    }
}
