package io.stratagraph.verification.differential;

import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.apache.tinkerpop.gremlin.structure.T;

/** Generates one random read that sorts totally, and then mixes steps whose result depends on that order. */
final class SequenceGenerator {
    private final RandomData data;
    private final ReadGenerator reads;

    SequenceGenerator(RandomData data) {
        this.data = data;
        this.reads = new ReadGenerator(data);
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        GraphTraversal<?, ?> traversal = switch (data.nextInt(5)) {
            case 0 -> g.V();
            case 1, 2 -> g.V().hasLabel("account");
            case 3 -> g.V().both(data.nextEdgeLabels());
            default -> reads.startOnVertices(g);
        };
        if (data.nextChance(30)) {
            return data.nextChance(50) ? selectFirstVertexValues(traversal) : selectFirstEdgeValues(traversal);
        }
        sortTotally(traversal);
        for (int stepCount = 1 + data.nextInt(4); stepCount > 0; stepCount--) {
            addStep(traversal);
        }
        return data.nextChance(25)
                ? groupVertices(traversal)
                : mapVertices(traversal).fold();
    }

    /** A sort by one key can be pushed down. It leaves ties open, so only the values of that key are compared. */
    private GraphTraversal<?, ?> selectFirstVertexValues(GraphTraversal<?, ?> traversal) {
        String key = data.pickOne("name", "age", "score", "seen", "flagged", "tag", "ip", "street");
        if (data.nextChance(30)) {
            traversal.has(key, data.nextPredicate(key));
        }
        sortByKey(traversal, key);
        if (data.nextChance(30)) {
            reads.addCondition(traversal, 1);
        }
        return reads.addRanges(traversal).map(__.values(key)).fold();
    }

    private GraphTraversal<?, ?> selectFirstEdgeValues(GraphTraversal<?, ?> traversal) {
        String key = data.pickOne("time", "amount", "seen");
        String[] labels = data.nextEdgeLabels();
        reads.filterEdges(data.nextChance(50) ? traversal.inE(labels) : traversal.bothE(labels));
        sortByKey(traversal, key);
        return reads.addRanges(data.nextChance(30) ? reads.filterEdges(traversal) : traversal)
                .values(key)
                .fold();
    }

    private GraphTraversal<?, ?> sortByKey(GraphTraversal<?, ?> traversal, String key) {
        return key.equals("tag") || data.nextChance(25)
                ? traversal.order().by(__.values(key), data.nextOrder())
                : traversal.order().by(key, data.nextOrder());
    }

    private GraphTraversal<?, ?> sortTotally(GraphTraversal<?, ?> traversal) {
        return data.nextChance(30)
                ? traversal.order().by(T.id, data.nextOrder())
                : sortByKey(traversal, data.pickOne("name", "age", "seen", "tag"))
                        .by(T.id, data.nextOrder());
    }

    private GraphTraversal<?, ?> addStep(GraphTraversal<?, ?> traversal) {
        return switch (data.nextInt(10)) {
            case 0 -> traversal.dedup();
            case 1 -> traversal.dedup().by(data.pickOne("name", "flagged", "seen"));
            case 2 -> traversal.dedup().by(T.label);
            case 3, 4 -> reads.addCondition(traversal, 1);
            case 5 -> traversal.range(data.nextInt(3), 3 + data.nextInt(6));
            case 6 -> traversal.tail(1 + data.nextInt(5));
            case 7 -> traversal.local(__.both().order().by(T.id).limit(2));
            case 8 -> traversal.identity();
            default -> sortTotally(traversal);
        };
    }

    private GraphTraversal<?, ?> mapVertices(GraphTraversal<?, ?> traversal) {
        switch (data.nextInt(9)) {
            case 0 -> traversal.math("_ + 1").by("score");
            case 1 -> traversal.values("flagged").asString();
            case 2 -> traversal.as("v").select("v").by("name");
            case 3 -> traversal.as("v").out().both().in().select("v").id();
            case 4 -> traversal.project("id", "tag").by(T.id).by(__.values("tag"));
            case 5 -> {
                if (data.isForOracle()) {
                    traversal.valueMap("name");
                } else {
                    traversal.valueMap(false, "name");
                }
            }
            case 6 -> traversal.as("v").both().both().both().dedup().select("v").id();
            default -> traversal.id();
        }
        return data.nextChance(40) ? reads.addRanges(traversal) : traversal;
    }

    /** The oracle folds each group, and then runs the value traversal on its members. */
    private GraphTraversal<?, ?> groupVertices(GraphTraversal<?, ?> traversal) {
        String key = data.pickOne("name", "flagged");
        boolean isSideEffect = data.nextChance(30);
        GraphTraversal<?, ?> value =
                data.isForOracle() ? __.select(Column.values).unfold() : __.start();
        for (int stepCount = data.nextInt(3); stepCount > 0; stepCount--) {
            addStep(value);
        }
        switch (data.nextInt(5)) {
            case 0 -> value.count().is(data.nextCountPredicate());
            case 1 -> value.out().fold().count(Scope.local).is(P.gt(1));
            case 2 -> value.values("name").fold().unfold();
            case 3 -> value.values("score").sum();
            default -> value.id().fold();
        }
        if (data.isForOracle()) {
            return traversal
                    .group()
                    .by(key)
                    .unfold()
                    .project("key", "value")
                    .by(Column.keys)
                    .by(value)
                    .filter(__.select("value"));
        }
        GraphTraversal<?, ?> groups = isSideEffect
                ? traversal.group("groups").by(key).by(value).cap("groups")
                : traversal.group().by(key).by(value);
        return groups.unfold().project("key", "value").by(Column.keys).by(Column.values);
    }
}
