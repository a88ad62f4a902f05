package io.stratagraph.verification.differential;

import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;

/** Generates one random read that binds the variables a, b and c, with {@code match()} or with step labels. */
final class PatternGenerator {
    private final RandomData data;
    private final ReadGenerator reads;

    PatternGenerator(RandomData data) {
        this.data = data;
        this.reads = new ReadGenerator(data);
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        GraphTraversal<?, ?> traversal = data.nextChance(60) ? g.V() : reads.startOnVertices(g);
        if (data.nextChance(25)) {
            addMove(addMove(traversal.as("a")).as("b")).as("c");
        } else {
            addMatch(data.nextChance(50) ? traversal.as("a") : traversal);
        }
        return switch (data.nextInt(7)) {
            case 0 ->
                traversal.select(nextVariable()).where(P.neq(nextVariable())).id();
            case 1 -> traversal.where("a", P.neq("c")).select("b").id();
            case 2 -> traversal.dedup("a", "c").select("a", "c").by(T.id);
            case 3 -> traversal.select(nextVariable()).dedup().id();
            case 4 -> traversal.where(addMove(__.as("c")).as("a")).count();
            case 5 ->
                addMove(traversal.select("b")).where(P.eq("a")).select("c").id();
            default -> traversal.select("a", "b", "c").by(T.id);
        };
    }

    private void addMatch(GraphTraversal<?, ?> traversal) {
        List<Traversal<?, ?>> patterns = new ArrayList<>();
        patterns.add(addMove(__.as("a")).as("b"));
        patterns.add(addMove(__.as(data.pickOne("a", "b"))).as("c"));
        for (int filterCount = data.nextInt(3); filterCount > 0; filterCount--) {
            Traversal<?, ?> filter = switch (data.nextInt(6)) {
                case 0 -> __.where("a", P.neq("c"));
                case 1 -> __.not(addMove(__.as("a")).as("c"));
                case 2 -> addMove(__.as(nextVariable())).count().is(data.nextCountPredicate());
                default -> reads.addHas(__.as(nextVariable()));
            };
            patterns.add(data.nextInt(patterns.size() + 1), filter);
        }
        traversal.match(patterns.toArray(Traversal<?, ?>[]::new));
    }

    private GraphTraversal<?, ?> addMove(GraphTraversal<?, ?> traversal) {
        String[] labels = data.nextEdgeLabels();
        return switch (data.nextInt(4)) {
            case 0 -> traversal.out(labels);
            case 1 -> traversal.in(labels);
            case 2 -> traversal.both(labels);
            default -> traversal.outE(labels).inV();
        };
    }

    private String nextVariable() {
        return data.pickOne("a", "b", "c");
    }
}
