package io.stratagraph.client.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupMergerTest {
    private final Map<ElementId, Map<String, List<PropertyValue>>> expectedVertices = new HashMap<>();
    private final Map<EdgeKey, EdgeRecord> expectedEdges = new HashMap<>();

    /** A table of 4,000 bytes holds about ten elements, so those buckets are divided several times. All edges leave three vertices. */
    @ParameterizedTest
    @CsvSource({"1, 4000", "2, 4000", "3, 50000", "4, 100000000"})
    void givesTheLastStateOfEveryElement(long seed, long maxTableBytes, @TempDir Path directory) throws Exception {
        Random random = new Random(seed);
        List<VertexRecord> vertices = new ArrayList<>();
        List<EdgeRecord> edges = new ArrayList<>();
        try (BackupMerger merger = new BackupMerger(directory, 0, maxTableBytes, _ -> {})) {
            for (int step = 0; step < 5_000; step++) {
                merger.addMutation(
                        random.nextBoolean() ? drawVertexMutation(random, step) : drawEdgeMutation(random, step));
            }

            BackupManifest manifest = merger.writeDataFiles(7, new SchemaSpec(List.of(), List.of()));

            for (int partition = 0; partition < manifest.partitionCount(); partition++) {
                merger.getOutput()
                        .forEachBlock(
                                ElementKind.VERTICES,
                                partition,
                                block -> vertices.addAll(BackupMethods.VERTICES_CODEC.fromBytes(block)));
                merger.getOutput()
                        .forEachBlock(
                                ElementKind.EDGES,
                                partition,
                                block -> edges.addAll(BackupMethods.EDGES_CODEC.fromBytes(block)));
            }
            assertThat(manifest.vertexCount()).isEqualTo(expectedVertices.size());
            assertThat(manifest.edgeCount()).isEqualTo(expectedEdges.size());
            assertThat(directory.toFile().list()).hasSize(2 * manifest.partitionCount());
        }
        assertThat(vertices)
                .containsExactlyInAnyOrderElementsOf(expectedVertices.entrySet().stream()
                        .map(vertex -> new VertexRecord(vertex.getKey(), "account", vertex.getValue()))
                        .toList());
        assertThat(edges).containsExactlyInAnyOrderElementsOf(expectedEdges.values());
    }

    @Test
    void dividesATableAndItsBlocksWhoseValuesHaveGrown(@TempDir Path directory) throws Exception {
        ElementTable table = new ElementTable();
        try (BackupMerger merger = new BackupMerger(directory, 0, Long.MAX_VALUE, _ -> {})) {
            for (int number = 0; number < 400; number++) {
                ElementId id = ElementId.of(number);
                for (Mutation mutation : List.of(
                        new Mutation.CreateVertex(
                                new VertexRecord(id, "account", Map.of("note", List.of(PropertyValue.of(""))))),
                        new Mutation.SetProperty(id, "note", List.of(PropertyValue.of("x".repeat(100_000)))))) {
                    table.applyMutation(mutation, MutationBuckets.CODEC.toBytes(mutation).length);
                    merger.addMutation(mutation);
                }
            }

            merger.writeDataFiles(7, new SchemaSpec(List.of(), List.of()));

            assertThat(table.exceedsSize(40_000_000)).isTrue();
            assertThat(table.exceedsSize(41_000_000)).isFalse();
            merger.getOutput()
                    .forEachBlock(
                            ElementKind.VERTICES, 0, block -> assertThat(block).hasSizeLessThan(2 << 20));
        }
    }

    private Mutation drawVertexMutation(Random random, int step) {
        int number = random.nextInt(300);
        ElementId id = random.nextBoolean() ? ElementId.of(number) : ElementId.of(Integer.toString(number));
        List<PropertyValue> values = List.of(new PropertyValue(step, null, Map.of()));
        Map<String, List<PropertyValue>> properties = expectedVertices.get(id);
        if (random.nextInt(6) == 0) {
            expectedVertices.remove(id);
            return new Mutation.DropVertex(id);
        }
        if (properties == null) {
            expectedVertices.put(id, new HashMap<>(Map.of("key0", values)));
            return new Mutation.CreateVertex(new VertexRecord(id, "account", Map.of("key0", values)));
        }
        String key = "key" + random.nextInt(3);
        if (random.nextInt(3) == 0) {
            properties.remove(key);
            return new Mutation.SetProperty(id, key, List.of());
        }
        properties.put(key, values);
        return new Mutation.SetProperty(id, key, values);
    }

    private Mutation drawEdgeMutation(Random random, int step) {
        EdgeKey key = new EdgeKey(
                ElementId.of(random.nextInt(3)),
                "paid",
                ElementId.of(random.nextInt(20)),
                ElementId.of(random.nextInt(10)),
                false);
        EdgeRecord edge = new EdgeRecord(key, Map.of("amount", step));
        if (random.nextInt(3) == 0) {
            expectedEdges.remove(key);
            return new Mutation.RemoveEdge(Direction.OUT, edge);
        }
        expectedEdges.put(key, edge);
        return new Mutation.AddEdge(Direction.OUT, edge);
    }
}
