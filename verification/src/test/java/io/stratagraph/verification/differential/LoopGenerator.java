package io.stratagraph.verification.differential;

import java.util.function.BiFunction;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/** Generates one read in which a loop, a group or a sort depends on more than the value of a traverser, beside a rewrite that may ignore that. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class LoopGenerator {
    private final RandomData data;

    LoopGenerator(RandomData data) {
        this.data = data;
    }

    /** The oracle enumerates paths, so the graph must be small. */
    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        Object start = data.nextVertexId();
        Object target = data.nextVertexId();
        String label = data.nextEdgeLabel();
        return switch (data.nextInt(7)) {
            case 0, 1 ->
                addSearch(g.V(start), addOtherEndTest(__.bothE(label)).otherV(), target)
                        .limit(1)
                        .count();
            case 2 ->
                g.V(target, data.nextVertexId())
                        .where(addSearch(__.V(start), __.both(label), target))
                        .id();
            case 3 ->
                g.V(start)
                        .where(addSearch(__.out(label).out(label).out(label), __.out(label), target))
                        .id();
            case 4 ->
                g.V(start)
                        .repeat(__.<Vertex>limit(1)
                                .repeat(__.both(label).dedup())
                                .until(__.hasId(target)))
                        .times(data.pickOne(1, 2))
                        .id();
            case 5 ->
                g.V(start)
                        .both(label)
                        .both(label)
                        .hasLabel("account", "guest")
                        .group()
                        .by(T.id)
                        .by(createGroupValue(label));
            default ->
                g.V(start, target)
                        .as("start")
                        .V()
                        .hasLabel("account")
                        .order()
                        .by("age", data.nextOrder())
                        .by(T.id)
                        .tail(data.pickOne(1, 3))
                        .select("start")
                        .id();
        };
    }

    /** Generates a loop whose {@code dedup} gets all neighbors of {@code hubId} in each iteration, before a range. */
    GraphTraversal<?, ?> generateLimitedLoop(GraphTraversalSource g, Object hubId) {
        GraphTraversal body = data.nextChance(50)
                ? __.V(hubId).inE("paid").order().by("time", data.nextOrder()).outV()
                : __.V(hubId).in("paid").order().by(T.id, data.nextOrder());
        body = data.nextChance(50) ? body.hasLabel(data.nextVertexLabel()) : body;
        body = data.nextChance(30) ? __.union(body.dedup()) : body.dedup();
        body = data.nextChance(30) ? body.has("age") : body;
        return g.V(hubId)
                .repeat(body.range(data.nextInt(2), 2))
                .emit()
                .times(data.pickOne(2, 3))
                .count();
    }

    private GraphTraversal addSearch(GraphTraversal traversal, GraphTraversal hop, Object target) {
        return traversal
                .repeat(hop.simplePath())
                .until(__.or(__.hasId(target), __.loops().is(data.pickOne(2, 3))))
                .hasId(target);
    }

    private GraphTraversal addOtherEndTest(GraphTraversal edges) {
        GraphTraversal test = __.otherV().hasLabel(data.nextVertexLabel());
        return switch (data.nextInt(3)) {
            case 0 -> edges.where(test);
            case 1 -> edges.not(test);
            default -> edges.or(__.has("time", P.lt(1)), test);
        };
    }

    private GraphTraversal createGroupValue(String label) {
        return switch (data.nextInt(3)) {
            case 0 -> ((GraphTraversal) __.union(__.bothE(label).count(), __.constant(0L))).max();
            case 1 -> __.repeat(__.both(label).dedup()).emit().times(2).count();
            default -> __.constant(-1L).fold(1L, (BiFunction) Operator.mult);
        };
    }
}
