package io.stratagraph.verification.differential;

import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;

/** Generates one write that changes what it searches or filters by. Its result and the graph after it depend on no undefined order. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class InterleavingGenerator {
    private final RandomData data;

    InterleavingGenerator(RandomData data) {
        this.data = data;
    }

    GraphTraversal<?, ?> generateWrite(GraphTraversalSource g) {
        String key = data.pickOne("age", "name", "flagged");
        Object value = data.nextValue(key);
        String label = data.nextEdgeLabel();
        GraphTraversal sorted = g.V().order().by(T.id, data.nextOrder());
        GraphTraversal write = switch (data.nextInt(6)) {
            case 0 ->
                WriteGenerator.incrementTotal(addAlternatives(g.V(), key, value).property(key, data.nextValue(key)));
            case 1 -> sorted.not(addAlternatives(__.V(), key, value)).property(key, value);
            case 2 -> sorted.has(key, value).out(label).property(key, value);
            case 3 ->
                sorted.outE(label)
                        .order()
                        .by("time")
                        .has("time", P.lt(2))
                        .sideEffect(__.property("time", data.nextValue("time")));
            case 4 ->
                g.V(data.nextVertexId())
                        .where(__.bothE(label).count().is(P.lt(4)))
                        .as("center")
                        .both(label)
                        .addE(label)
                        .to("center");
            default ->
                sorted.outE(label)
                        .has("amount", P.lt(0))
                        .inV()
                        .sideEffect(__.inE(label).property("amount", data.nextInt(4)));
        };
        return write.count();
    }

    /** Generates an increment that a comparison guards. Concurrent copies conflict, and have the same results in any serial order. */
    GraphTraversal<?, ?> generateContendedWrite(GraphTraversalSource g) {
        P comparison = data.pickOne(
                P.neq("first"),
                P.gt("first"),
                P.not(P.eq("first")),
                P.lt("first").or(P.eq("second")));
        return WriteGenerator.incrementTotal(
                        g.V(1L).as("first").V(2L).as("second").where(comparison).by(data.pickOne("name", "age")))
                .values("amount_total");
    }

    private GraphTraversal addAlternatives(GraphTraversal search, String key, Object value) {
        return search.hasLabel(data.nextVertexLabel()).or(__.has(key, value), __.has("score", data.nextValue("score")));
    }
}
