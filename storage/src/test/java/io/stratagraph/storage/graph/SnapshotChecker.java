package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.ResultDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Compares the results of a store with those of the reference graph at the same timestamp. */
record SnapshotChecker(ReferenceGraph expected, RandomGraphData data) {
    void checkPointReads(Function<ReadOperation, ReadResult> reader) {
        VertexQuery query = data.createVertexQuery();
        ReadResult result = reader.apply(new ReadOperation.Vertices(query, RandomGraphData.IDS));
        assertThat(ResultDecoder.decodeVertices(result, RandomGraphData.IDS))
                .containsExactlyInAnyOrderElementsOf(selectVertices(query));
        ReadResult claims = reader.apply(new ReadOperation.Claims(RandomGraphData.CLAIMS));
        assertThat(ResultDecoder.decodeResults(claims, Codecs.forType(byte[].class)))
                .containsExactlyElementsOf(RandomGraphData.CLAIMS.stream()
                        .map(key -> expected.claims.getOrDefault(key, new byte[0]))
                        .toList());
    }

    void checkScans(Function<ReadOperation, ReadResult> reader) {
        VertexQuery query = data.createVertexQuery();
        List<VertexRecord> vertices = new ArrayList<>();
        byte[] cursor = null;
        do {
            ReadResult.VertexScan page =
                    (ReadResult.VertexScan) reader.apply(new ReadOperation.VertexScan(query, 2, cursor));
            vertices.addAll(page.vertices());
            cursor = page.cursor();
        } while (cursor != null);
        assertThat(vertices).containsExactlyInAnyOrderElementsOf(selectVertices(query));

        List<String> labels = data.chooseSubset(RandomGraphData.LABELS);
        List<PropertyFilter> filters = data.createFilters();
        List<EdgeRecord> edges = new ArrayList<>();
        do {
            ReadResult.EdgeScan page =
                    (ReadResult.EdgeScan) reader.apply(new ReadOperation.EdgeScan(labels, filters, 200, cursor));
            edges.addAll(page.edges());
            cursor = page.cursor();
        } while (cursor != null);
        AdjacencyQuery selection = new AdjacencyQuery(Direction.OUT, labels, null, filters, null, 0, null, null);
        List<EdgeRecord> matches = expected.getEdges(null, Direction.OUT).stream()
                .filter(selection::matches)
                .toList();
        assertThat(edges.size()).isEqualTo(matches.size());
        assertThat(new HashSet<>(edges)).isEqualTo(new HashSet<>(matches));
    }

    void checkEdgeCount(Function<ReadOperation, ReadResult> reader) {
        for (List<String> labels : List.of(
                List.<String>of(),
                RandomGraphData.LABELS.subList(0, 1),
                List.of("absent", RandomGraphData.LABELS.getLast(), RandomGraphData.LABELS.getLast()))) {
            long expectedCount = expected.getEdges(null, Direction.OUT).stream()
                    .filter(edge ->
                            labels.isEmpty() || labels.contains(edge.key().label()))
                    .count();
            assertThat(reader.apply(new ReadOperation.EdgeCount(labels)))
                    .as("labels=%s", labels)
                    .isEqualTo(new ReadResult.EdgeCount(expectedCount));
        }
    }

    /** With a limit, any subset of the right size, and with an order any arrangement of ties, is right. */
    void checkAdjacency(AdjacencyQuery query, ElementId vertex, AdjacencyPage page) {
        List<EdgeRecord> matches = expected.getEdges(vertex, query.direction()).stream()
                .filter(query::matches)
                .toList();
        int count = Math.min(query.limit(), matches.size());
        assertThat(page.count()).as("%s", query).isEqualTo(count);
        switch (query.output()) {
            case COUNT -> {}
            case NEIGHBORS -> {
                assertThat(page.neighbors()).hasSize(count);
                Map<ElementId, Long> available = matches.stream()
                        .map(edge -> edge.key().getVertex(query.direction().getOpposite()))
                        .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
                page.neighbors()
                        .forEach(id ->
                                assertThat(available.merge(id, -1L, Long::sum)).isNotNegative());
            }
            case EDGES -> checkEdges(query, matches, page.edges(), count);
        }
    }

    private static void checkEdges(AdjacencyQuery query, List<EdgeRecord> matches, List<EdgeRecord> edges, int count) {
        assertThat(edges).hasSize(count);
        Map<EdgeKey, EdgeRecord> unreturned = matches.stream().collect(Collectors.toMap(EdgeRecord::key, edge -> edge));
        List<EdgeRecord> returned = new ArrayList<>();
        for (EdgeRecord edge : edges) {
            returned.add(unreturned.remove(edge.key()));
            assertThat(returned.getLast()).as("%s in %s", edge, query).isNotNull();
            Map<String, Object> expectedProperties =
                    new HashMap<>(returned.getLast().properties());
            if (query.propertyKeys() != null) {
                expectedProperties.keySet().retainAll(query.propertyKeys());
            }
            assertThat(edge.properties()).isEqualTo(expectedProperties);
        }
        if (query.order() != null) {
            Comparator<EdgeRecord> ascending = Comparator.comparing(
                    edge -> edge.properties().get(query.order().key()), GremlinValues::compareForOrder);
            Comparator<EdgeRecord> order = query.order().descending() ? ascending.reversed() : ascending;
            // Gremlin's order is not transitive across number types, so there is no single sorted list to compare with.
            for (int index = 1; index < count; index++) {
                assertThat(order.compare(returned.get(index - 1), returned.get(index)))
                        .as("index=%d of %s", index, query)
                        .isNotPositive();
            }
            assertThat(unreturned.values()).noneMatch(edge -> count > 0 && order.compare(edge, returned.getLast()) < 0);
        }
    }

    private List<VertexRecord> selectVertices(VertexQuery query) {
        return expected.vertices.values().stream()
                .filter(query::matches)
                .map(vertex -> {
                    Map<String, List<PropertyValue>> properties = new LinkedHashMap<>(vertex.properties());
                    if (query.propertyKeys() != null) {
                        properties.keySet().retainAll(query.propertyKeys());
                    }
                    return new VertexRecord(vertex.id(), vertex.label(), properties);
                })
                .toList();
    }
}
