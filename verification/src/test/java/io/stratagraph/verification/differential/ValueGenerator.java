package io.stratagraph.verification.differential;

import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Pick;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.apache.tinkerpop.gremlin.structure.T;

/** Generates one random read that computes on numbers, lists and maps, and whose result Gremlin defines exactly. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class ValueGenerator {
    private final RandomData data;
    private final ReadGenerator reads;

    ValueGenerator(RandomData data) {
        this.data = data;
        this.reads = new ReadGenerator(data);
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        GraphTraversal vertices = data.nextChance(50) ? g.V() : reads.startOnVertices(g);
        return switch (data.nextInt(9)) {
            case 6, 7, 8 -> evaluateExpressions(vertices);
            case 4 -> data.nextChance(50) ? reduceEdges(vertices) : vertices.local(reduceEdges(__.start()));
            case 0 -> computeRatio(vertices);
            case 1 -> data.nextChance(50) ? transformMap(vertices) : vertices.local(transformMap(__.both()));
            case 2 -> combineLists(vertices);
            case 3 -> transformList(vertices.map(createSortedList()));
            default ->
                chooseBranch(vertices.order().by(T.id))
                        .range(data.nextInt(3), 3 + data.nextInt(30))
                        .fold();
        };
    }

    /** Nests the child traversals that the executor evaluates without operators, unless they meet an unread vertex. */
    private GraphTraversal evaluateExpressions(GraphTraversal vertices) {
        GraphTraversal rows = vertices.as("vertex")
                .project("degree", "edges")
                .by(__.bothE().count())
                .by(__.outE(data.nextEdgeLabels()).fold())
                .as("row");
        return switch (data.nextInt(5)) {
            // The first operand is the same for all rows, and the second is not.
            case 4 ->
                rows.project("fixed", "own")
                        .by(__.V(data.nextVertexId()).both().count())
                        .by(__.V(data.nextVertexId()).select("row").select("degree"));
            case 0 ->
                rows.filter(createExpression(2).is(P.gt(1))).select("vertex").id();
            case 1 ->
                rows.project("first", "second")
                        .by(createExpression(1))
                        .by(createExpression(1))
                        .dedup();
            case 2 -> rows.groupCount().by(createExpression(2));
            default -> rows.project("id", "value").by(__.select("vertex").id()).by(createExpression(3));
        };
    }

    /** Returns a traversal from a row of {@link #evaluateExpressions} to at most one number. */
    private GraphTraversal createExpression(int depth) {
        return switch (data.nextInt(depth == 0 ? 6 : 13)) {
            case 0 -> __.select("degree").is(data.nextCountPredicate());
            case 1 ->
                __.select("edges")
                        .unfold()
                        .values("amount")
                        .is(P.gt(data.nextInt(3)))
                        .count();
            case 2 ->
                (data.nextChance(50)
                                ? __.select("edges").unfold().values("amount")
                                : __.select("edges")
                                        .unfold()
                                        .dedup()
                                        .values("amount")
                                        .dedup())
                        .sum()
                        .math("_ + 0.5");
            case 3 -> __.select("edges").unfold().inV().values("age").max().math("abs(-_) + 1");
            case 4 -> __.select("vertex").by(__.values("age")).math("_ * 2 + 0.5");
            case 5 -> __.math(data.pickOne("degree + 1", "sqrt degree", "2 ^ -degree", "(degree + 3) % 2 * 1e1"));
            case 6 -> __.coalesce(createExpression(depth - 1), createExpression(depth - 1));
            case 7 ->
                __.choose(
                        createExpression(depth - 1).is(P.gt(1)),
                        createExpression(depth - 1),
                        createExpression(depth - 1));
            case 8 -> __.not(createExpression(depth - 1)).constant(7);
            case 9 -> createExpression(depth - 1).count();
            // A reduction discards the step labels.
            case 10 -> createExpression(depth - 1).select("row").select("degree");
            case 11 ->
                __.project("low", "high")
                        .by(createExpression(depth - 1).count())
                        .by(__.select("degree"))
                        .where("low", P.lt("high"))
                        .select("high");
            default -> createExpression(depth - 1).fold().unfold().max();
        };
    }

    private GraphTraversal computeRatio(GraphTraversal vertices) {
        return vertices.project("sent", "received")
                .by(__.outE(data.nextEdgeLabels())
                        .values("amount")
                        .fold()
                        .coalesce(__.unfold().sum(), __.constant(0)))
                .by(reads.filterEdges(__.inE()).count())
                .choose(
                        __.select("received").is(P.gt(0)),
                        __.math(data.pickOne("sent / received", "abs(sent) % 3 - received ^ 2")),
                        __.constant(-1));
    }

    private GraphTraversal reduceEdges(GraphTraversal vertices) {
        GraphTraversal edges = reads.filterEdges(
                data.nextChance(30) ? vertices.both().both().bothE() : vertices.outE(data.nextEdgeLabels()));
        if (data.nextChance(30)) {
            edges.order().by("time", data.nextOrder()).limit(1 + data.nextInt(3));
        }
        GraphTraversal times = edges.values("time");
        return switch (data.nextInt(5)) {
            case 0 -> times.sum().math("_");
            case 1 -> times.mean();
            case 2 -> times.min();
            case 3 -> times.fold().max(Scope.local);
            default -> times.fold().coalesce(__.unfold().max(), __.constant(-9));
        };
    }

    private GraphTraversal createSortedList() {
        return __.both(data.nextEdgeLabels())
                .values(data.pickOne("name", "score"))
                .order()
                .fold();
    }

    private GraphTraversal transformMap(GraphTraversal vertices) {
        String key = data.pickOne("name", "flagged", "score");
        GraphTraversal map = data.nextChance(50)
                ? vertices.groupCount().by(key)
                : vertices.group().by(key).by(__.bothE().values("amount").sum());
        return switch (data.nextInt(6)) {
            case 0 ->
                map.unfold()
                        .order()
                        .by(Column.values, data.nextOrder())
                        .by(Column.keys)
                        .limit(3)
                        .select(Column.keys)
                        .fold();
            case 1 ->
                map.order(Scope.local)
                        .by(Column.values, data.nextOrder())
                        .by(Column.keys)
                        .limit(Scope.local, 2);
            case 2 ->
                map.unfold()
                        .filter(__.select(Column.values).is(P.gt(1)))
                        .project("key", "value")
                        .by(Column.keys)
                        .by(Column.values);
            case 3 -> transformList(map.select(Column.keys).order(Scope.local));
            case 4 -> map.select(Column.values).sum(Scope.local);
            default -> map.count(Scope.local);
        };
    }

    private GraphTraversal combineLists(GraphTraversal vertices) {
        GraphTraversal lists = vertices.project("first", "second")
                .by(createSortedList())
                .by(createSortedList())
                .as("lists")
                .select("first");
        Object operand = data.nextChance(80) ? __.select("lists").by("second") : List.of("a", "b", 0.5);
        return switch (data.nextInt(5)) {
            case 0 -> lists.intersect(operand);
            case 1 -> lists.difference(operand);
            case 2 -> lists.disjunct(operand);
            case 3 -> lists.merge(operand);
            default -> lists.combine(operand);
        };
    }

    private GraphTraversal transformList(GraphTraversal list) {
        P predicate = data.pickOne(P.gt(0), P.eq("a"), P.neq(0.5));
        return switch (data.nextInt(9)) {
            case 0 -> list.range(Scope.local, data.nextInt(2), 1 + data.nextInt(3));
            case 1 -> list.tail(Scope.local, data.nextInt(3));
            case 2 -> list.dedup(Scope.local);
            case 3 -> list.order(Scope.local).by(data.nextOrder());
            case 4 -> list.all(predicate);
            case 5 -> list.any(predicate);
            case 6 -> list.none(predicate);
            case 7 -> list.skip(Scope.local, 1);
            default -> list.max(Scope.local);
        };
    }

    /** Each option keeps the order of its input, and has at most one result per input. */
    private GraphTraversal chooseBranch(GraphTraversal vertices) {
        return switch (data.nextInt(6)) {
            case 0 ->
                vertices.choose(__.values("age"))
                        .option(P.gt(2), createOption())
                        .option(1, createOption())
                        .option(Pick.none, createOption());
            case 1 -> vertices.choose(T.label).option("guest", createOption());
            case 2 -> vertices.choose(reads.addCondition(__.start(), 1), createOption());
            case 3 -> vertices.union(createOption(), createOption(), createOption());
            case 4 -> vertices.coalesce(createOption(), __.outE().count().is(P.gt(1)), createOption());
            default -> vertices.optional(createOption());
        };
    }

    private GraphTraversal createOption() {
        return data.nextChance(20)
                ? __.constant(data.nextInt(3))
                : __.values(data.pickOne("name", "score", "flagged", "ip"));
    }
}
