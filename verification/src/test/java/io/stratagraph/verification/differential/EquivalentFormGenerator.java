package io.stratagraph.verification.differential;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/** Generates one query that TinkerPop 3.8.1 answers wrongly. The oracle gets another form with the same meaning. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class EquivalentFormGenerator {
    private final RandomData data;

    EquivalentFormGenerator(RandomData data) {
        this.data = data;
    }

    GraphTraversal<?, ?> generateWrite(GraphTraversalSource g) {
        return switch (data.nextInt(3)) {
            case 0 -> changeVertexMatches(g);
            case 1 -> changeEdgeMatches(g);
            default -> mergeEdgesAtEndpoints(g);
        };
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        return data.nextChance(25) ? filterByIds(g) : comparePathsWithNull(g);
    }

    /** A merge that has a match emits what {@code V().has()} does. */
    private GraphTraversal changeVertexMatches(GraphTraversalSource g) {
        String key = data.pickOne("age", "name");
        Object value = data.nextValue(key);
        GraphTraversal start = g.V().order()
                .by(T.id, data.nextOrder())
                .limit(2 + data.nextInt(3))
                .property(key, value)
                .count();
        GraphTraversal matches = data.isForOracle() ? start.V().has(key, value) : start.mergeV(Map.of(key, value));
        GraphTraversal change = __.V().has(key, value);
        return matches.sideEffect(
                        data.nextChance(50) ? change.properties(key).drop() : change.property(key, data.nextValue(key)))
                .count();
    }

    private GraphTraversal changeEdgeMatches(GraphTraversalSource g) {
        Object source = data.nextVertexId();
        String label = data.nextEdgeLabel();
        GraphTraversal start = g.V(source).union(__.identity(), __.identity()).as("source");
        start.addE(label).to("source").property("stage", 1).barrier().limit(1);
        if (data.isForOracle()) {
            start.V(source).outE(label).where(__.inV().hasId(source)).has("stage", 1);
        } else {
            start.mergeE(Map.of(T.label, label, Direction.OUT, source, Direction.IN, source, "stage", 1));
        }
        GraphTraversal change = __.V(source).outE(label).has("stage", 1);
        return start.sideEffect(data.nextChance(50) ? change.drop() : change.property("stage", data.nextInt(3)))
                .count();
    }

    /** The oracle gets each endpoint as a vertex, and the cluster as a vertex, an id or a map. */
    private GraphTraversal mergeEdgesAtEndpoints(GraphTraversalSource g) {
        GraphTraversal traversal =
                g.V().order().by(T.id, data.nextOrder()).limit(3).project("out", "in");
        for (int index = 0; index < 2; index++) {
            GraphTraversal endpoint = data.pickOne(__.identity(), __.id(), __.elementMap("name"));
            traversal.by(data.isForOracle() ? __.identity() : endpoint);
        }
        return traversal
                .mergeE(Map.of(T.label, data.nextEdgeLabel(), Direction.OUT, Merge.outV, Direction.IN, Merge.inV))
                .option(Merge.outV, __.select("out"))
                .option(Merge.inV, __.select("in"))
                .count();
    }

    /** A list beside other arguments is an id that no element has. */
    private GraphTraversal filterByIds(GraphTraversalSource g) {
        Object id = data.nextVertexId();
        List<Object> otherIds = List.of(data.nextVertexId(), data.nextVertexId());
        GraphTraversal vertices = data.nextChance(50) ? g.V() : g.V().both(data.nextEdgeLabels());
        return (data.isForOracle() ? vertices.hasId(id) : vertices.hasId(id, otherIds)).id();
    }

    /** The oracle gets a string in place of null. Zero, the empty string and null have one hash code. */
    private GraphTraversal comparePathsWithNull(GraphTraversalSource g) {
        GraphTraversal traversal = g.inject(1);
        for (String label : List.of("a", "b")) {
            traversal.union(Stream.generate(this::nextConstant).limit(3).toArray(GraphTraversal[]::new));
            (data.nextChance(50) ? traversal.limit(50) : traversal).as(label);
        }
        traversal.constant(2).barrier();
        switch (data.nextInt(4)) {
            case 0 -> traversal.path();
            case 1 -> traversal.path().by(__.identity());
            case 2 -> traversal.path().from("a").to("b");
            default -> traversal.select("a", "b");
        }
        return switch (data.nextInt(4)) {
            case 0 -> traversal.dedup().count();
            case 1 -> traversal.groupCount().select(Column.values).unfold();
            case 2 -> traversal.aggregate("all").cap("all").unfold().dedup().count();
            default -> traversal.barrier().fold().dedup(Scope.local).count(Scope.local);
        };
    }

    private GraphTraversal nextConstant() {
        Object value = data.pickOne((Object) "null", "null", 0, "", 1, 31);
        return __.constant(value.equals("null") && !data.isForOracle() ? null : value);
    }
}
