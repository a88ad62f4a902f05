package io.stratagraph.verification.differential;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;

/** Generates one random upsert over rows, whose earlier rows change the matches of later ones, or one read with {@code aggregate()}. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class BatchGenerator {
    private final RandomData data;

    BatchGenerator(RandomData data) {
        this.data = data;
    }

    GraphTraversal<?, ?> generateWrite(GraphTraversalSource g) {
        return switch (data.nextInt(5)) {
            case 0, 1 -> mergeVertices(g);
            case 2 -> upsertByLookup(g);
            case 3 -> mergeEdges(g);
            default ->
                g.V(data.nextVertexId(), data.nextVertexId())
                        .property(Cardinality.set, "tag", data.nextValue("tag"))
                        .property(Cardinality.set, "tag", data.nextValue("tag"))
                        .values("tag");
        };
    }

    /** A new vertex takes the id of its row, so that both graphs have the same one. */
    private Map<String, Object> nextRow(String label, String key) {
        Map<Object, Object> search = new LinkedHashMap<>();
        search.put(T.label, label);
        search.put(key, data.nextValue(key));
        if (data.nextChance(30)) {
            search.put("flagged", data.nextValue("flagged"));
        }
        String changedKey = data.pickOne("age", "name");
        return Map.of(
                "search",
                search,
                "value",
                search.get(key),
                "id",
                Map.of(T.id, "new" + data.nextInt(Integer.MAX_VALUE)),
                "changes",
                Map.of(changedKey, data.nextValue(changedKey)));
    }

    private GraphTraversal injectRows(GraphTraversalSource g, String label, String key) {
        return g.inject(Stream.generate(() -> nextRow(label, key))
                        .limit(2 + data.nextInt(5))
                        .toList())
                .unfold()
                .as("row");
    }

    private GraphTraversal mergeVertices(GraphTraversalSource g) {
        if (data.nextChance(25)) {
            return g.inject(Stream.generate(() -> Map.of(T.id, data.nextVertexId()))
                            .limit(4)
                            .toList())
                    .unfold()
                    .mergeV()
                    .option(Merge.onMatch, Map.of("age", data.nextValue("age")))
                    .id();
        }
        GraphTraversal traversal = injectRows(g, data.nextVertexLabel(), data.pickOne("age", "name", "seen", "score"))
                .mergeV(__.select("search"))
                .option(Merge.onCreate, __.select("id"));
        return (data.nextChance(60)
                        ? traversal.option(Merge.onMatch, __.select("row").select("changes"))
                        : traversal)
                .id();
    }

    private GraphTraversal upsertByLookup(GraphTraversalSource g) {
        String key = data.pickOne("age", "name");
        return injectRows(g, "account", key)
                .coalesce(
                        __.V()
                                .hasLabel("account")
                                .where(P.eq("row"))
                                .by(key)
                                .by(__.select("value"))
                                .order()
                                .by(T.id)
                                .limit(1),
                        __.mergeV(__.select("id").merge(__.select("row").select("search"))))
                .property(key, data.nextValue(key))
                .id();
    }

    private GraphTraversal mergeEdges(GraphTraversalSource g) {
        List<Object> ids = List.of(data.nextVertexId(), data.nextVertexId());
        String label = data.nextEdgeLabel();
        boolean hasToken = data.nextChance(30);
        List<Map<Object, Object>> rows = Stream.generate(() -> {
                    Map<Object, Object> search = new LinkedHashMap<>(Map.of(T.label, label));
                    search.put(Direction.OUT, ids.get(data.nextInt(2)));
                    search.put(Direction.IN, hasToken ? Merge.inV : ids.get(data.nextInt(2)));
                    if (data.nextChance(40)) {
                        search.put("amount", data.nextValue("amount"));
                    }
                    return search;
                })
                .limit(2 + data.nextInt(4))
                .toList();
        GraphTraversal traversal = g.mergeV(Map.of(T.id, ids.getFirst()))
                .mergeV(Map.of(T.id, ids.getLast()))
                .as("target")
                .constant(rows)
                .unfold()
                .mergeE();
        if (hasToken) {
            traversal.option(Merge.inV, __.select("target"));
        }
        return traversal
                .option(Merge.onCreate, __.constant(Map.of("time", data.nextValue("time"))))
                .option(Merge.onMatch, __.constant(Map.of("amount", data.nextValue("amount"))))
                .count();
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        String label = data.pickOne("knows", "uses");
        GraphTraversal start = g.V(data.nextVertexId(), data.nextVertexId());
        GraphTraversal unvisited = __.both(label).where(P.without("x"));
        return switch (data.nextInt(8)) {
            case 0 ->
                start.both(label)
                        .aggregate("x")
                        .both(label)
                        .where(data.pickOne(P.within("x"), P.without("x")))
                        .id();
            case 1 ->
                start.aggregate("x")
                        .repeat(unvisited.aggregate("x"))
                        .times(2)
                        .cap("x")
                        .unfold()
                        .id();
            case 2 ->
                start.aggregate("x")
                        .repeat(unvisited.dedup().aggregate("x"))
                        .emit()
                        .count();
            case 3 ->
                start.both(label)
                        .aggregate("x")
                        .by("name")
                        .out(label)
                        .aggregate("y")
                        .by(T.id)
                        .cap("x", "y")
                        .select(data.pickOne("x", "y"))
                        .unfold();
            case 4 ->
                start.aggregate("x")
                        .by("age")
                        .count()
                        .V()
                        .hasLabel("account")
                        .where(P.within("x"))
                        .by("age")
                        .by()
                        .id();
            case 5 ->
                start.both(label)
                        .where(P.without("x"))
                        .aggregate("x")
                        .select("x")
                        .count(Scope.local);
            case 6 -> start.both(label).id().aggregate("x").limit(1).cap("x");
            default ->
                start.aggregate("x")
                        .project("x")
                        .by(__.values("name"))
                        .select("x")
                        .count(Scope.local);
        };
    }
}
