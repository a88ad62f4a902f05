package io.stratagraph.verification.differential;

import java.util.List;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/**
 * Generates one random read whose result, as a multiset, Gremlin defines exactly: a limit follows a total order or
 * precedes a count, and a list is folded only after a sort.
 */
final class ReadGenerator {
    private static final int MAX_DEPTH = 2;

    private final RandomData data;

    ReadGenerator(RandomData data) {
        this.data = data;
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        if (data.nextChance(4)) {
            return endOnEdges(data.nextChance(50) ? g.E() : g.E(data.nextEdgeId(), data.nextEdgeId()));
        }
        GraphTraversal<?, ?> traversal = startOnVertices(g);
        if (data.nextChance(8)) {
            return endWithPath(traversal);
        }
        for (int stepCount = data.nextInt(3); stepCount > 0; stepCount--) {
            addVertexStep(traversal, 0);
        }
        return endOnVertices(traversal, 0);
    }

    GraphTraversal<?, ?> startOnVertices(GraphTraversalSource g) {
        String key = data.nextVertexKey();
        return switch (data.nextInt(10)) {
            case 0 -> g.V();
            case 1 -> g.V().hasLabel(data.nextVertexLabel());
            case 2 -> g.V().has(data.nextVertexLabel(), key, data.nextPredicate(key));
            case 3 -> addHas(g.V().has(data.nextVertexLabel(), key, data.nextValue(key)));
            case 4 -> addHas(g.V());
            case 5 -> g.V(data.nextVertexId(), data.nextVertexId(), data.nextVertexId());
            case 6 -> g.V().hasLabel("account", "guest").has("name", data.nextPredicate("name"));
            default -> g.V(data.nextVertexId());
        };
    }

    GraphTraversal<?, ?> addHas(GraphTraversal<?, ?> traversal) {
        String key = data.nextVertexKey();
        return switch (data.nextInt(8)) {
            case 0 -> traversal.has(key);
            case 1 -> traversal.hasNot(key);
            case 2 -> traversal.hasLabel(data.nextVertexLabel());
            case 3 ->
                traversal.hasId(Stream.generate(data::nextVertexId).limit(3).toList());
            default -> traversal.has(key, data.nextPredicate(key));
        };
    }

    /** Appends a filter on vertices. */
    GraphTraversal<?, ?> addCondition(GraphTraversal<?, ?> traversal, int depth) {
        String key = data.nextVertexKey();
        return switch (data.nextInt(depth < MAX_DEPTH ? 9 : 3)) {
            case 0, 1 -> addHas(traversal);
            case 2 -> traversal.or(__.has(key, data.nextPredicate(key)), __.has(key, data.nextPredicate(key)));
            case 3 -> traversal.not(createCondition(depth));
            case 4 -> traversal.filter(createCondition(depth));
            case 5 -> traversal.or(createCondition(depth), createCondition(depth));
            case 6 -> traversal.and(createCondition(depth), createCondition(depth));
            default -> traversal.where(createCondition(depth));
        };
    }

    private GraphTraversal<?, ?> createCondition(int depth) {
        return switch (data.nextInt(6)) {
            case 0, 1 -> addCondition(__.start(), depth + 1);
            case 2 -> addHas(addHas(__.start()));
            case 3 ->
                filterEdges(__.toE(data.pickOne(Direction.values()), data.nextEdgeLabels()))
                        .count()
                        .is(data.nextCountPredicate());
            case 4 -> __.outE(data.nextEdgeLabels()).count().is(data.nextCountPredicate());
            default -> createChild(depth).count().is(data.nextCountPredicate());
        };
    }

    /** Appends steps that map vertices to vertices. */
    private GraphTraversal<?, ?> addVertexStep(GraphTraversal<?, ?> traversal, int depth) {
        return switch (data.nextInt(depth < MAX_DEPTH ? 28 : 9)) {
            case 0, 1 -> traversal.out(data.nextEdgeLabels());
            case 2 -> traversal.in(data.nextEdgeLabels());
            case 3 -> traversal.both(data.nextEdgeLabels());
            case 4, 5 -> addHas(traversal);
            case 6 -> filterEdges(traversal.outE(data.nextEdgeLabels())).inV();
            case 7 -> filterEdges(traversal.bothE(data.nextEdgeLabels())).otherV();
            case 8 -> filterEdges(traversal.inE(data.nextEdgeLabels())).toV(data.pickOne(Direction.values()));
            case 9 ->
                data.nextChance(50)
                        ? traversal.dedup()
                        : traversal.out().in(data.nextEdgeLabels()).both().dedup();
            case 10 -> traversal.local(addVertexStep(createChild(depth), depth + 1));
            case 11 -> traversal.where(createChild(depth));
            case 12 -> traversal.not(createChild(depth));
            case 13 -> traversal.filter(createChild(depth).count().is(data.nextCountPredicate()));
            case 14 -> traversal.union(createStatelessChild(), createStatelessChild());
            case 15 -> traversal.coalesce(createChild(depth), createChild(depth));
            case 16 -> traversal.repeat(createStatelessChild()).times(1 + data.nextInt(2));
            case 17 ->
                data.nextChance(50)
                        ? traversal.or(createChild(depth), createChild(depth))
                        : traversal.and(createChild(depth), createChild(depth));
            case 20, 21, 22 -> addCondition(traversal, depth);
            case 23 -> traversal.both(data.nextEdgeLabels()).barrier();
            case 24 -> traversal.optional(createChild(depth));
            case 25 -> traversal.choose(createCondition(depth), createStatelessChild(), createStatelessChild());
            case 26 ->
                traversal
                        .repeat(createStatelessChild())
                        .emit(createCondition(depth))
                        .times(2);
            case 18 ->
                traversal.local(__.out(data.nextEdgeLabels()).order().by(T.id).limit(data.nextInt(3)));
            case 19 ->
                data.nextChance(50)
                        ? traversal.in(data.nextEdgeLabels()).hasId(data.nextVertexId())
                        : filterEdges(traversal.bothE(data.nextEdgeLabels()))
                                .where(__.otherV().hasId(data.nextVertexId()))
                                .otherV();
            default -> addRanges(traversal.order().by("age", data.nextOrder()).by(T.id));
        };
    }

    GraphTraversal<?, ?> addRanges(GraphTraversal<?, ?> traversal) {
        do {
            switch (data.nextInt(4)) {
                case 0 -> traversal.skip(data.nextInt(3));
                case 1 -> traversal.limit(data.nextInt(3));
                default -> traversal.range(data.nextInt(2), 2 + data.nextInt(4));
            }
        } while (data.nextChance(50));
        return traversal;
    }

    @SuppressWarnings("unchecked")
    private GraphTraversal<?, Object> createChild(int depth) {
        return (GraphTraversal<?, Object>) addVertexStep(__.start(), depth + 1);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private <E> GraphTraversal<?, E> createStatelessChild() {
        return (GraphTraversal<?, E>) addVertexStep(__.start(), MAX_DEPTH);
    }

    GraphTraversal<?, ?> filterEdges(GraphTraversal<?, ?> traversal) {
        for (int filterCount = data.nextInt(3); filterCount > 0; filterCount--) {
            String key = data.nextEdgeKey();
            switch (data.nextInt(8)) {
                case 0 -> traversal.hasLabel(data.nextEdgeLabel());
                case 1 -> traversal.hasLabel(P.within(List.of(data.nextEdgeLabels())));
                case 2 -> traversal.where(__.has(key, data.nextPredicate(key)));
                default -> traversal.has(key, data.nextPredicate(key));
            }
        }
        return traversal;
    }

    private GraphTraversal<?, ?> endOnVertices(GraphTraversal<?, ?> traversal, int depth) {
        String key = data.pickOne("age", "name", "score", "seen");
        return switch (data.nextInt(depth < MAX_DEPTH ? 19 : 16)) {
            case 0 -> traversal;
            case 1 -> traversal.id();
            case 2 -> traversal.label();
            case 3 ->
                data.nextChance(50) ? traversal.count() : traversal.count().is(data.nextCountPredicate());
            case 4 -> traversal.values(data.nextVertexKey());
            case 5 -> traversal.valueMap();
            case 6 -> traversal.valueMap(true, "name", "tag");
            case 7 -> data.nextChance(50) ? traversal.elementMap() : traversal.elementMap("age", "mixed");
            case 8 -> reduceNumbers(traversal.values(data.pickOne("age", "score")));
            case 9 -> traversal.limit(data.nextInt(5)).count();
            case 10 ->
                traversal
                        .order()
                        .by(key, data.nextOrder())
                        .limit(1 + data.nextInt(4))
                        .values(key)
                        .fold();
            case 11 ->
                traversal.values(data.pickOne("name", "tag")).dedup().order().fold();
            case 12 -> groupVertices(traversal);
            case 13, 14, 15 -> endOnEdges(traversal.toE(data.pickOne(Direction.values()), data.nextEdgeLabels()));
            case 16 -> traversal.local(endOnVertices(createChild(depth), depth + 1));
            case 17 ->
                traversal
                        .local(__.out(data.nextEdgeLabels()).limit(data.nextInt(4)))
                        .count();
            default ->
                traversal
                        .project("id", "value", "degree")
                        .by(T.id)
                        .by(depth == 0 ? __.values(data.nextVertexKey()) : __.values(data.nextSingleKey()))
                        .by(createChild(depth).count());
        };
    }

    private GraphTraversal<?, ?> groupVertices(GraphTraversal<?, ?> traversal) {
        String key = data.pickOne("name", "flagged");
        return switch (data.nextInt(6)) {
            case 0 -> traversal.groupCount().by(key);
            case 1 ->
                traversal.group().by(T.label).by(__.out(data.nextEdgeLabels()).count());
            case 2 -> traversal.group().by(key).by(reduceNumbers(__.values("score")));
            case 3 -> traversal.dedup().group().by(T.id).by(data.nextSingleKey());
            case 4 -> traversal.dedup().group().by(T.id).by(__.values("tag").fold());
            default -> traversal.dedup().group().by(T.id);
        };
    }

    private GraphTraversal<?, ?> endOnEdges(GraphTraversal<?, ?> traversal) {
        filterEdges(traversal);
        return switch (data.nextInt(11)) {
            case 0 -> traversal;
            case 1 -> traversal.elementMap();
            case 2 -> traversal.valueMap();
            case 3 -> traversal.count();
            case 4 -> traversal.dedup().label();
            case 5 -> traversal.limit(data.nextInt(5)).count();
            case 6 -> reduceNumbers(traversal.values("amount"));
            case 7 ->
                traversal
                        .values("amount")
                        .fold()
                        .project("n", "sum")
                        .by(__.unfold().count())
                        .by(__.unfold().sum());
            case 8 ->
                traversal.values("amount").union(__.count(), __.<Object>start().<Long>sum());
            default ->
                traversal
                        .order()
                        .by("time", data.nextOrder())
                        .limit(1 + data.nextInt(4))
                        .values("time")
                        .fold();
        };
    }

    @SuppressWarnings("unchecked")
    private GraphTraversal<?, ?> endWithPath(GraphTraversal<?, ?> vertices) {
        GraphTraversal<?, Vertex> traversal = (GraphTraversal<?, Vertex>) vertices.as("start");
        return switch (data.nextInt(8)) {
            case 5 ->
                traversal
                        .repeat(__.out("knows", "uses").simplePath())
                        .until(addHas(__.start()).or().loops().is(5))
                        .path()
                        .by(T.id);
            case 6 ->
                traversal
                        .emit(addHas(__.start()))
                        .times(data.nextInt(3))
                        .repeat(__.in(data.nextEdgeLabel()))
                        .id();
            case 7 ->
                traversal
                        .until(addHas(__.start()))
                        .repeat(__.out("uses").simplePath())
                        .emit()
                        .id();
            case 0 ->
                traversal
                        .repeat(__.both(data.nextEdgeLabels()).simplePath())
                        .times(2)
                        .path()
                        .by(T.id);
            case 1 -> traversal.outE(data.nextEdgeLabels()).inV().path();
            case 2 -> traversal.out().in().where(P.neq("start")).id();
            case 3 ->
                traversal
                        .repeat(__.out(data.nextEdgeLabel()))
                        .emit()
                        .times(3)
                        .cyclicPath()
                        .count();
            default ->
                traversal
                        .out(data.nextEdgeLabels())
                        .as("end")
                        .select("start", "end")
                        .by(data.nextSingleKey());
        };
    }

    private GraphTraversal<?, ?> reduceNumbers(GraphTraversal<?, Object> traversal) {
        return switch (data.nextInt(5)) {
            case 0 -> traversal.sum();
            case 1 -> traversal.min();
            case 2 -> traversal.max();
            case 3 -> traversal.fold(0, Operator.sum);
            default -> traversal.mean();
        };
    }
}
