package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Label keys and counts, for new data and for the data of release 0.1.0. */
class LabelKeysTest {
    private static final List<String> RARE_LABELS = List.of("rare", "other", "x".repeat(300));

    private final StoreFixture fixture = new StoreFixture(1, 1 << 25);
    private final Map<ElementId, String> labelsById = new HashMap<>();
    private final List<EdgeRecord> edges = new ArrayList<>();
    private long timestamp;

    @Test
    void scanOfLabelCostsWhatTheLabelHolds() {
        for (int id = 0; id < 20_000; id++) {
            createVertex(id, id % 200 == 0 ? "rare" : "common", 0);
        }
        fixture.reopen();
        assertThat(fixture.disk.countAccesses(() -> checkScan(List.of("rare"), labelsById, timestamp)))
                .isLessThan(300);
        assertThat(fixture.disk.countAccesses(() -> checkScan(List.of("unknown"), labelsById, timestamp)))
                .isLessThan(10);
        assertThat(fixture.disk.countAccesses(this::checkCounts)).isLessThan(20);
    }

    @Property(tries = 4, seed = "1", shrinking = ShrinkingMode.OFF)
    void migrationUnderWritesAndRestartsKeepsScansAndCountsExact(@ForAll long seed) {
        new LabelKeysTest().runMigration(new Random(seed));
    }

    private void runMigration(Random random) {
        for (int id = 0; id < 1000; id++) {
            createVertex(id, "common", 30_000);
        }
        applyRandomWrites(random);
        convertToFirstRelease();
        assertThatThrownBy(this::checkCounts).hasMessageContaining("percent=0");
        assertThat(fixture.read(new ReadOperation.EdgeCount(List.of()), timestamp))
                .isEqualTo(new ReadResult.EdgeCount(null));
        assertThat(fixture.engine.describeMigration())
                .singleElement()
                .asString()
                .contains("label keys");

        int migratingBatchCount = 0;
        for (int batch = 0; batch < 10; batch++) {
            migratingBatchCount += fixture.graph.getCountedPercent() < 100 ? 1 : 0;
            Map<ElementId, String> oldLabels = new HashMap<>(labelsById);
            long oldTimestamp = timestamp;
            applyRandomWrites(random);
            checkScan(RARE_LABELS, labelsById, timestamp);
            fixture.writeBack();
            checkScan(RARE_LABELS, labelsById, timestamp);
            checkScan(List.of("rare", "rare"), oldLabels, oldTimestamp);
            if (random.nextBoolean()) {
                fixture.openWithoutWriteBack();
            }
        }
        assertThat(migratingBatchCount).isBetween(3, 6);
        assertThat(fixture.engine.describeMigration()).isEmpty();
        checkCounts();
        assertThat(fixture.read(new ReadOperation.EdgeCount(List.of()), timestamp))
                .isEqualTo(new ReadResult.EdgeCount((long) edges.size()));
    }

    private void convertToFirstRelease() {
        fixture.writeBack();
        KeyLayout layout = new KeyLayout(StoreFixture.PREFIX);
        byte[] firstCountKey = new StoredMetadata(layout).getLabelCountKey(KeySpace.VERTEX, LabelWriter.ANY_LABEL);
        WriteBatch batch = new WriteBatch();
        for (KeyRange range : List.of(
                KeyRange.ofSpace(layout, KeySpace.VERTEX_BY_LABEL),
                new KeyRange(firstCountKey, layout.getEndKey(KeySpace.METADATA)))) {
            try (KeyValueIterator entries = fixture.disk.scan(range.fromKey(), range.toKey())) {
                while (entries.next()) {
                    batch.delete(entries.getKey());
                }
            }
        }
        fixture.disk.write(batch);
        fixture.openWithoutWriteBack();
    }

    private void applyRandomWrites(Random random) {
        for (int step = 0; step < 150; step++) {
            int number = 1000 + random.nextInt(60);
            ElementId id = ElementId.of(number);
            String label = RARE_LABELS.get(random.nextInt(RARE_LABELS.size()));
            if (!labelsById.containsKey(id)) {
                createVertex(number, label, random.nextInt(4) == 0 ? 40_000 : 0);
            } else if (random.nextBoolean()) {
                fixture.commit(++timestamp, new Mutation.SetProperty(id, "step", List.of(PropertyValue.of(step))));
            } else {
                fixture.commit(++timestamp, new Mutation.DropVertex(id));
                labelsById.remove(id);
            }
            if (edges.isEmpty() || random.nextInt(3) > 0) {
                edges.add(new EdgeRecord(new EdgeKey(id, label, id, ElementId.of(timestamp), false), Map.of()));
                fixture.commit(
                        ++timestamp,
                        new Mutation.AddEdge(Direction.OUT, edges.getLast()),
                        new Mutation.AddEdge(Direction.IN, edges.getLast()));
            } else {
                fixture.commit(
                        ++timestamp,
                        new Mutation.RemoveEdge(Direction.OUT, edges.remove(random.nextInt(edges.size()))));
            }
        }
    }

    private void createVertex(int number, String label, int valueLength) {
        ElementId id = ElementId.of(number);
        labelsById.put(id, label);
        fixture.commit(
                ++timestamp,
                new Mutation.CreateVertex(new VertexRecord(
                        id, label, Map.of("text", List.of(PropertyValue.of("v".repeat(valueLength)))))));
    }

    private void checkScan(List<String> labels, Map<ElementId, String> expectedLabels, long readTimestamp) {
        VertexQuery query = new VertexQuery(labels, List.of(), true, List.of());
        List<ElementId> ids = new ArrayList<>();
        byte[] cursor = null;
        do {
            ReadResult.VertexScan page = (ReadResult.VertexScan)
                    fixture.read(new ReadOperation.VertexScan(query, 16, cursor), readTimestamp);
            assertThat(page.examinedCount()).isEqualTo(page.vertices().size());
            page.vertices().forEach(vertex -> ids.add(vertex.id()));
            cursor = page.cursor();
        } while (cursor != null);
        assertThat(ids)
                .containsExactlyInAnyOrderElementsOf(expectedLabels.keySet().stream()
                        .filter(id -> labels.contains(expectedLabels.get(id)))
                        .toList());
    }

    private void checkCounts() {
        assertThat(fixture.simulation.await(fixture.graph.readLabelCounts()))
                .isEqualTo(new LabelCounts(
                        labelsById.values().stream()
                                .collect(Collectors.groupingBy(label -> label, Collectors.counting())),
                        edges.stream()
                                .collect(
                                        Collectors.groupingBy(edge -> edge.key().label(), Collectors.counting()))));
    }
}
