package io.stratagraph.client.components;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.snapshot.MemorySnapshot;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.admin.Json;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ComponentFinderTest {
    @Property(tries = 200, seed = "1")
    void equalsBreadthFirstSearch(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<ElementId> ids = IntStream.range(0, 1 + random.nextInt(80))
                .mapToObj(index -> random.nextBoolean() ? ElementId.of(index - 5) : ElementId.of("v" + index))
                .sorted()
                .toList();
        List<EdgeRecord> edges = Stream.generate(() -> createEdge(
                        ids.get(random.nextInt(ids.size())),
                        List.of("a", "b", "ignored").get(random.nextInt(3)),
                        ids.get(random.nextInt(ids.size()))))
                .limit(random.nextInt(2 * ids.size()))
                .toList();
        ComponentFinder.Options options = new ComponentFinder.Options(
                List.of("a", "b"),
                random.nextBoolean() ? random.nextInt(5) : Integer.MAX_VALUE,
                1 + random.nextInt(4),
                null);
        List<VertexRecord> vertices = ids.stream()
                .map(id -> new VertexRecord(id, "account", Map.of()))
                .toList();

        assertThat(printCsv(new MemorySnapshot(vertices, edges), options)
                        .lines()
                        .skip(1))
                .containsExactlyInAnyOrderElementsOf(searchBreadthFirst(ids, edges, options));
    }

    @Test
    void namesAComponentAfterTheShortestOfLongIds() throws Exception {
        List<ElementId> ids = List.of(ElementId.of("b".repeat(200)), ElementId.of("a".repeat(256)));
        MemorySnapshot snapshot = new MemorySnapshot(
                ids.stream()
                        .map(id -> new VertexRecord(id, "account", Map.of()))
                        .toList(),
                List.of(createEdge(ids.get(0), "a", ids.get(1))));

        assertThat(printCsv(snapshot, new ComponentFinder.Options(List.of("a"), 5, 1, null))
                        .lines()
                        .skip(1))
                .hasSize(2)
                .allMatch(line -> line.startsWith("b"));
    }

    @Test
    void keepsFormulasAsTextAndIdsDistinct() throws Exception {
        List<VertexRecord> vertices = Stream.of(
                        ElementId.of(-7),
                        ElementId.of(1),
                        ElementId.of("1"),
                        ElementId.of("2"),
                        ElementId.of("'a"),
                        ElementId.of("=A1"),
                        ElementId.of(" +49"),
                        ElementId.of("a;=B1"))
                .map(id -> new VertexRecord(id, "@x", Map.of()))
                .toList();
        MemorySnapshot snapshot = new MemorySnapshot(vertices, List.of());
        ComponentFinder.Options options = new ComponentFinder.Options(List.of("a"), 0, 1, null);

        assertThat(printCsv(snapshot, options)).isEqualTo("""
        component,id,label
        -7,-7,'@x
        1,1,'@x
        '1,'1,'@x
        2,2,'@x
        ''a,''a,'@x
        '=A1,'=A1,'@x
        ' +49,' +49,'@x
        "a;=B1","a;=B1",'@x
        """);
        StringWriter json = new StringWriter();
        new ComponentPrinter(ComponentFinder.findComponents(snapshot, options, _ -> {})).printJson(json);
        assertThat(Json.MAPPER.readTree(json.toString()).at("/members/5/id").asText())
                .isEqualTo("=A1");
    }

    private static String printCsv(MemorySnapshot snapshot, ComponentFinder.Options options) throws Exception {
        StringWriter csv = new StringWriter();
        new ComponentPrinter(ComponentFinder.findComponents(snapshot, options, _ -> {})).printCsv(csv);
        return csv.toString();
    }

    private static List<String> searchBreadthFirst(
            List<ElementId> sortedIds, List<EdgeRecord> edges, ComponentFinder.Options options) {
        Map<ElementId, List<ElementId>> unvisited = new HashMap<>();
        sortedIds.forEach(id -> unvisited.put(id, new ArrayList<>()));
        edges.stream()
                .map(EdgeRecord::key)
                .filter(key -> options.edgeLabels().contains(key.label()))
                .forEach(key -> {
                    unvisited.get(key.outVertex()).add(key.inVertex());
                    unvisited.get(key.inVertex()).add(key.outVertex());
                });
        unvisited.values().removeIf(neighbors -> neighbors.size() > options.maxDegree());
        List<String> rows = new ArrayList<>();
        for (ElementId start : sortedIds) {
            List<String> members = new ArrayList<>();
            for (Deque<ElementId> queue = new ArrayDeque<>(List.of(start)); !queue.isEmpty(); ) {
                ElementId id = queue.removeFirst();
                if (unvisited.containsKey(id)) {
                    queue.addAll(unvisited.remove(id));
                    members.add(start + "," + id + ",account");
                }
            }
            if (members.size() >= options.minSize()) {
                rows.addAll(members);
            }
        }
        return rows;
    }

    private static EdgeRecord createEdge(ElementId source, String label, ElementId target) {
        return new EdgeRecord(new EdgeKey(source, label, target, ElementId.of(0), false), Map.of());
    }
}
