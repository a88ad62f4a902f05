package io.stratagraph.verification.differential;

import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/**
 * Generates one random read of the paths on which each edge is compared with the one before it. Most use only distinct
 * results, and differ in what those keep of the path.
 */
@SuppressWarnings({"rawtypes", "unchecked"})
final class CorrelatedPathGenerator {
    private final RandomData data;
    private final ReadGenerator reads;

    CorrelatedPathGenerator(RandomData data) {
        this.data = data;
        this.reads = new ReadGenerator(data);
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        GraphTraversal start = data.nextChance(50) ? g.V() : reads.startOnVertices(g);
        return data.nextChance(20) ? start.local(addPaths(__.start())) : addPaths(start);
    }

    private GraphTraversal addPaths(GraphTraversal traversal) {
        addEdges(traversal.as("start")).as("previous").otherV();
        switch (data.nextInt(5)) {
            case 0 -> traversal.repeat(addHop(__.start())).times(2);
            case 1 -> traversal.emit().repeat(addHop(__.start())).times(1 + data.nextInt(2));
            case 2 ->
                traversal
                        .repeat(addHop(__.start()))
                        .emit(__.select("previous").has("amount"))
                        .times(2);
            case 3 ->
                traversal
                        .repeat(addHop(__.start()))
                        .until(__.where(P.eq("start")).or().loops().is(2));
            default -> addHop(addHop(traversal));
        }
        return addResults(traversal);
    }

    /** Edges that tie in the sort differ in nothing that a condition reads, and the results hold no edge id. */
    private GraphTraversal addEdges(GraphTraversal traversal) {
        int form = data.nextInt(4);
        GraphTraversal edges = form < 2 ? traversal : __.start();
        edges.toE(data.pickOne(Direction.values()), data.nextChance(50) ? new String[0] : data.nextEdgeLabels());
        if (data.nextChance(15)) {
            reads.filterEdges(edges);
        }
        if (form == 2) {
            edges.order().by("time", data.nextOrder()).limit(1000);
        } else if (form == 3) {
            edges.order()
                    .by("time", data.nextOrder())
                    .by("amount")
                    .by(__.otherV().id())
                    .limit(2 + data.nextInt(3));
        }
        return form < 2 ? traversal : traversal.local(edges);
    }

    private GraphTraversal addHop(GraphTraversal traversal) {
        addEdges(traversal);
        for (int conditionCount = data.pickOne(0, 1, 1, 1, 1, 2); conditionCount > 0; conditionCount--) {
            addCondition(traversal);
        }
        return (data.nextChance(85) ? traversal.as("previous") : traversal).otherV();
    }

    private void addCondition(GraphTraversal traversal) {
        String label = "previous";
        P comparison = data.pickOne(P.gt(label), P.gte(label), P.lt(label), P.lte(label), P.eq(label), P.neq(label));
        switch (data.nextInt(8)) {
            case 0 -> traversal.filter(__.math("_ * 2 - previous").by("amount").is(P.gt(0)));
            case 1 -> traversal.as("next").where("next", comparison).by("time");
            case 2 -> traversal.not(__.where(comparison).by("amount"));
            case 3 -> traversal.where(P.gte("start")).by("time").by("age");
            default -> traversal.where(comparison).by(data.pickOne("time", "time", "amount"));
        }
    }

    private GraphTraversal addResults(GraphTraversal traversal) {
        GraphTraversal hopCount = __.select(Pop.all, "previous").count(Scope.local);
        return switch (data.nextInt(11)) {
            // Without a move, step labels join one entry of the path.
            case 10 ->
                traversal
                        .as("end")
                        .has("age")
                        .as("previous")
                        .as("last")
                        .not(__.has("age", 1))
                        .as("previous")
                        .map(hopCount);
            case 0 -> traversal.project("id", "hopCount").by(T.id).by(hopCount).dedup();
            case 1 -> traversal.as("end").map(hopCount).as("hopCount").dedup("end", "hopCount");
            case 2 ->
                traversal.as("end").dedup("start", "end").select("start", "end").by(T.id);
            case 3 ->
                traversal.map(selectTime(data.pickOne(Pop.last, Pop.first))).sum();
            case 4 ->
                traversal
                        .project("id", "time")
                        .by(T.id)
                        .by(selectTime(data.pickOne(Pop.last, Pop.first)))
                        .dedup();
            case 5 -> traversal.dedup().limit(1 + data.nextInt(12)).count();
            case 6 -> traversal.where(P.neq("start")).out().dedup().id();
            case 7 -> traversal.groupCount().by(T.id);
            default -> traversal.dedup().id();
        };
    }

    /** Equal times of different types tie in a sort. */
    private static GraphTraversal selectTime(Pop pop) {
        return __.select(pop, "previous").values("time").math("_");
    }
}
