package io.stratagraph.client.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.load.BatchSender;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.client.load.CsvLoader;
import io.stratagraph.client.load.CsvOptions;
import io.stratagraph.client.load.CsvOutput;
import io.stratagraph.client.load.ProgressBar;
import io.stratagraph.client.snapshot.MemorySnapshot;
import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.protocol.load.LoadRow;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GraphExporterTest {
    private static final GraphExporter WHOLE_GRAPH = new GraphExporter(List.of(), List.of());

    @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
    void loadReadsBackEveryValue(@ForAll long seed) throws Exception {
        MemorySnapshot graph = new RandomGraph(new Random(seed)).createSnapshot();
        assertRoundTrip(WHOLE_GRAPH, graph, graph);
    }

    @Test
    void labelsSelectASubgraphWithoutDanglingEdges() throws Exception {
        MemorySnapshot graph = new RandomGraph(new Random(2)).createSnapshot();
        List<VertexRecord> vertices = graph.vertices().stream()
                .filter(vertex -> vertex.label().equals("common"))
                .toList();
        List<ElementId> ids = vertices.stream().map(VertexRecord::id).toList();
        List<EdgeRecord> edges = graph.edges().stream()
                .filter(edge -> edge.key().label().equals("common")
                        && ids.containsAll(
                                List.of(edge.key().outVertex(), edge.key().inVertex())))
                .toList();

        assertThat(edges).isNotEmpty();
        assertRoundTrip(
                new GraphExporter(List.of("common"), List.of("common")), graph, new MemorySnapshot(vertices, edges));
    }

    @Test
    void keepsMoreKeysThanAFileHasColumns() throws Exception {
        Map<String, List<PropertyValue>> properties = IntStream.range(0, 20_000)
                .boxed()
                .collect(Collectors.toMap(index -> "key" + index, index -> List.of(PropertyValue.of(index))));
        MemorySnapshot graph =
                new MemorySnapshot(List.of(new VertexRecord(ElementId.of(1), "wide", properties)), List.of());
        assertRoundTrip(WHOLE_GRAPH, graph, graph);
    }

    @Test
    void usesOnlyNeptunesColumnsForWhatTheyCanHold(@TempDir Path directory) throws IOException {
        try (CsvOutput files = new CsvOutput(startOutput(directory), "vertices", false)) {
            files.writeVertices(List.of(
                    new VertexRecord(ElementId.of("a"), "account", Map.of("note", List.of(PropertyValue.of("=1+1")))),
                    new VertexRecord(
                            ElementId.of("b"),
                            "card",
                            Map.of("bins", List.of(PropertyValue.of(4), PropertyValue.of(5))))));
        }
        try (InputStream file = new GZIPInputStream(Files.newInputStream(directory.resolve("vertices-000.csv.gz")))) {
            assertThat(file).hasContent("~id,~label,note:String,bins:Int[]\na,account,=1+1,\nb,card,,4;5\n");
        }
    }

    @Test
    void idsThatLookRoundedLoadFromARenamedFile(@TempDir Path directory) throws Exception {
        List<VertexRecord> vertices = Stream.of("1.5e3", "1.5E3", "1e+10", "1,5E+10")
                .map(id -> new VertexRecord(ElementId.of(id), "card", Map.of()))
                .toList();
        OutputDirectory output = startOutput(directory);
        try (CsvOutput files = new CsvOutput(output, "renamed", false)) {
            files.writeVertices(vertices);
        }
        output.deleteState();

        assertThat(loadDirectory(directory).vertices()).containsExactlyInAnyOrderElementsOf(vertices);
    }

    private static OutputDirectory startOutput(Path directory) throws IOException {
        return OutputDirectory.tryClaimEmpty(new LocalLocation(directory));
    }

    private static void assertRoundTrip(GraphExporter exporter, MemorySnapshot graph, MemorySnapshot expected)
            throws Exception {
        Path directory = Files.createTempDirectory("export");
        try {
            OutputDirectory output = startOutput(directory);
            assertThat(exporter.writeFiles(graph, output))
                    .isEqualTo(new GraphExporter.Summary(
                            expected.vertices().size(), expected.edges().size()));
            output.deleteState();
            MemorySnapshot loaded = loadDirectory(directory);
            assertThat(loaded.vertices()).containsExactlyInAnyOrderElementsOf(expected.vertices());
            assertThat(loaded.edges()).containsExactlyInAnyOrderElementsOf(expected.edges());
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }

    private static MemorySnapshot loadDirectory(Path directory) throws Exception {
        MemorySnapshot graph = new MemorySnapshot(new ArrayList<>(), new ArrayList<>());
        BatchSender sender = new BatchSender(List.of(batch -> {
            LoadBatch.CODEC.fromBytes(batch.toBytes()).rows().forEach(row -> addRow(graph, row));
            return LoadResult.EMPTY;
        }));
        try (BulkLoader loader =
                new BulkLoader(sender, new ProgressBar(new PrintWriter(Writer.nullWriter())), 1, 10, false)) {
            assertThat(new CsvLoader(List.of(new LocalLocation(directory)), CsvOptions.DEFAULT, 64, _ -> {})
                            .loadFiles(loader)
                            .badRows())
                    .isEmpty();
        }
        return graph;
    }

    private static void addRow(MemorySnapshot graph, LoadRow row) {
        switch (row) {
            case LoadRow.VertexRow vertex -> {
                Map<String, List<PropertyValue>> properties = new HashMap<>(vertex.wholeProperties());
                vertex.properties()
                        .forEach(property -> properties.put(
                                property.key(),
                                property.values().stream()
                                        .distinct()
                                        .map(PropertyValue::of)
                                        .toList()));
                graph.vertices().add(new VertexRecord(vertex.id(), vertex.label(), properties));
            }
            case LoadRow.WholeVertexRow(VertexRecord vertex) -> graph.vertices().add(vertex);
            case LoadRow.EdgeRow(EdgeRecord edge) -> graph.edges().add(edge);
            case LoadRow.ExportedEdgeRow(EdgeRecord edge) -> graph.edges().add(edge);
        }
    }
}
