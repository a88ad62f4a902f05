package io.stratagraph.verification.differential;

import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/**
 * Generates one random read that follows edges as fraud queries do: with per-vertex limits, comparisons between hops, sacks,
 * loops and shortest paths. Gremlin defines its result exactly, as a multiset.
 */
@SuppressWarnings({"rawtypes", "unchecked"})
final class FlowGenerator {
    private final RandomData data;
    private final ReadGenerator reads;

    FlowGenerator(RandomData data) {
        this.data = data;
        this.reads = new ReadGenerator(data);
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        return switch (data.nextInt(10)) {
            case 9 -> callShortestPath(g);
            case 0, 1 -> compareHops(startOnVertices(g));
            case 2 -> accumulateSack(startOnVertices(g.withSack(0)));
            case 3 -> findShortestPath(g);
            case 4, 5 -> runLoop(reads.startOnVertices(g));
            case 6 -> closeRing(startOnVertices(g));
            case 7 -> selectFirstEdges(startOnVertices(g));
            default -> multiplyPaths(g.V().V());
        };
    }

    /** A product of scans fills several batches, and repeats each vertex. */
    private GraphTraversal startOnVertices(GraphTraversalSource g) {
        return data.nextChance(10) ? g.V().V() : data.nextChance(50) ? g.V() : reads.startOnVertices(g);
    }

    private GraphTraversal addEdges(GraphTraversal traversal) {
        traversal.toE(data.pickOne(Direction.values()), data.nextChance(50) ? new String[0] : data.nextEdgeLabels());
        return data.nextChance(40) ? reads.filterEdges(traversal) : traversal;
    }

    private GraphTraversal addHop(GraphTraversal traversal) {
        return data.nextChance(50) ? addEdges(traversal).otherV() : traversal.to(data.pickOne(Direction.values()));
    }

    private P createComparison(String label) {
        P comparison = data.pickOne(P.gt(label), P.gte(label), P.lt(label), P.lte(label), P.eq(label), P.neq(label));
        return data.nextChance(10) ? P.not(comparison) : data.nextChance(10) ? comparison.or(P.eq(label)) : comparison;
    }

    private GraphTraversal compareHops(GraphTraversal traversal) {
        String key = data.pickOne("time", "time", "amount", "seen");
        addEdges(addEdges(traversal).as("edge").otherV().as("middle"));
        if (data.nextChance(30)) {
            traversal.as(data.pickOne("next", "edge"));
        }
        traversal.where(createComparison("edge"));
        if (data.nextChance(30)) {
            traversal.by(__.values(key)).by(data.pickOne(key, "amount"));
        } else {
            traversal.by(key);
        }
        return switch (data.nextInt(7)) {
            case 0 ->
                traversal
                        .order()
                        .by(key, data.nextOrder())
                        .limit(1 + data.nextInt(3))
                        .values(key)
                        .fold();
            case 1 -> traversal.limit(data.nextInt(4)).count();
            case 2 ->
                traversal
                        .otherV()
                        .as("end")
                        .dedup("middle", "end")
                        .select("middle", "end")
                        .by(T.id);
            case 3 ->
                traversal
                        .otherV()
                        .as("middle")
                        .select(data.pickOne(Pop.values()), "middle")
                        .by(__.unfold().id().fold());
            case 4 -> traversal.math("_ - edge * 2").by("amount");
            case 5 -> traversal.otherV().path().from("middle").by(T.label);
            default -> traversal.otherV().id();
        };
    }

    private GraphTraversal accumulateSack(GraphTraversal traversal) {
        Operator operator = data.pickOne(Operator.sum, Operator.minus, Operator.mult, Operator.assign);
        GraphTraversal hop = addEdges(__.start()).sack(operator).by("amount").otherV();
        switch (data.nextInt(6)) {
            case 0 -> traversal.repeat(hop).times(2);
            case 1 -> traversal.repeat(hop).emit(__.sack().is(P.gt(1))).times(3);
            case 2 -> traversal.optional(hop);
            case 3 -> traversal.coalesce(hop, __.identity());
            case 4 -> traversal.union(hop, __.sack(Operator.sum).by("age"));
            default -> traversal.local(hop).filter(__.sack().is(P.neq(2)));
        }
        return traversal.project("id", "sack").by(T.id).by(__.sack());
    }

    /** Which shortest path is found is open, so the result is its length, or whether it exists. */
    private GraphTraversal findShortestPath(GraphTraversalSource g) {
        GraphTraversal hop = addHop(data.nextChance(15) ? reads.addCondition(__.start(), 1) : __.start());
        if (data.nextChance(25)) {
            reads.addCondition(hop, 1);
        }
        GraphTraversal target = __.hasId(data.nextVertexId());
        return switch (data.nextInt(4)) {
            case 0 -> g.V().where(__.repeat(hop.dedup()).until(target)).id();
            case 1 ->
                g.V().project("id", "length")
                        .by(T.id)
                        .by(__.repeat(hop.dedup()).until(target).path().count(Scope.local));
            case 2 ->
                g.V(data.nextVertexId())
                        .repeat(__.out(data.pickOne("knows", "uses")).simplePath())
                        .until(target)
                        .limit(1)
                        .path()
                        .count(Scope.local);
            default ->
                g.V(data.nextVertexId())
                        .repeat(hop.dedup())
                        .until(target)
                        .path()
                        .union(__.count(Scope.local), __.limit(Scope.local, 1), __.tail(Scope.local, 1));
        };
    }

    /** The oracle has no such service, and runs a breadth-first loop instead. The result is the length and the ends. */
    private GraphTraversal callShortestPath(GraphTraversalSource g) {
        Object from = data.nextVertexId();
        Object to = data.nextVertexId();
        String[] labels = data.nextEdgeLabels();
        Direction direction = data.pickOne(Direction.values());
        int maxDepth = data.nextChance(50) ? data.nextInt(4) : Integer.MAX_VALUE;
        int maxDegree = data.nextChance(50) ? data.nextInt(12) : Integer.MAX_VALUE;
        boolean includesEdges = data.nextChance(30);
        GraphTraversal paths;
        if (data.isForOracle()) {
            GraphTraversal hop = includesEdges ? __.toE(direction, labels).otherV() : __.to(direction, labels);
            hop.or(__.hasId(to), __.bothE(labels).count().is(P.lte(maxDegree))).dedup();
            paths = from.equals(to) ? g.V(from) : g.V(from).repeat(hop).until(__.hasId(to));
            paths.path().filter(__.count(Scope.local).is(P.lte((includesEdges ? 2L : 1L) * maxDepth + 1)));
        } else {
            paths = g.call(
                            "shortestPath",
                            Map.of(
                                    "from",
                                    from,
                                    "to",
                                    to,
                                    "labels",
                                    List.of(labels),
                                    "maxDepth",
                                    maxDepth,
                                    "maxDegree",
                                    maxDegree))
                    .with("includeEdges", includesEdges);
            if (direction != Direction.BOTH) {
                paths.with("direction", direction);
            }
        }
        return paths.union(__.count(Scope.local), __.limit(Scope.local, 1), __.tail(Scope.local, 1));
    }

    private GraphTraversal runLoop(GraphTraversal traversal) {
        if (data.nextChance(30)) {
            return traversal.local(runLoop(__.start()));
        }
        GraphTraversal body = addHop(__.start());
        boolean ends = false;
        switch (data.nextInt(7)) {
            case 0, 1 -> {
                body.dedup();
                ends = true;
            }
            case 2 -> body.order().by(T.id).limit(1 + data.nextInt(3));
            case 3 -> body.dedup().order().by(T.id, data.nextOrder()).limit(2);
            case 4 -> body = __.local(body.dedup().order().by(T.id).limit(2));
            case 5 -> body = __.choose(__.loops().is(0), body, addHop(__.start()));
            default -> {}
        }
        int emitPosition = data.nextInt(3);
        if (emitPosition == 0) {
            traversal.emit();
        }
        traversal.repeat(body);
        if (emitPosition == 1) {
            traversal.emit(data.nextChance(50) ? __.loops().is(P.gt(1)) : __.identity());
        }
        if (data.nextChance(40)) {
            traversal.until(reads.addHas(__.start()).or().loops().is(1 + data.nextInt(3)));
        } else if (!ends || data.nextChance(50)) {
            traversal.times(1 + data.nextInt(3));
        }
        return data.nextChance(30) ? traversal.dedup().id() : data.nextChance(30) ? traversal.count() : traversal.id();
    }

    private GraphTraversal closeRing(GraphTraversal traversal) {
        addHop(traversal.as("first")).as("second");
        switch (data.nextInt(6)) {
            case 0 -> traversal.where(addHop(__.start()).as("first"));
            case 1 -> traversal.where(addHop(addHop(__.as("first"))).as("second"));
            case 2 ->
                traversal
                        .select("first", "second")
                        .where(addHop(__.as("second")).as("first"));
            case 3 -> traversal.where(reads.addHas(addHop(__.as("first"))));
            case 4 -> addHop(traversal).simplePath().by(T.label).from("second");
            default -> traversal.where("first", createComparison("second")).by(data.pickOne("age", "name", "seen"));
        }
        return traversal.select("first", "second").by(T.id);
    }

    /** The result has only the sort keys, so it does not depend on the order of ties. */
    private GraphTraversal selectFirstEdges(GraphTraversal traversal) {
        boolean isPerVertex = data.nextChance(70);
        GraphTraversal edges = addEdges(isPerVertex ? __.start() : traversal);
        if (data.nextChance(30)) {
            edges.as("edge");
        }
        List<String> keys =
                data.pickOne(List.of("time"), List.of("seen"), List.of("time", "amount"), List.of("amount", "seen"));
        edges.order();
        keys.forEach(key -> edges.by(key, data.nextOrder()));
        edges.range(data.nextInt(2), 1 + data.nextInt(3)).valueMap(keys.toArray(String[]::new));
        return isPerVertex ? traversal.local(edges) : edges.fold();
    }

    private GraphTraversal multiplyPaths(GraphTraversal traversal) {
        for (int hopCount = 1 + data.nextInt(2); hopCount > 0; hopCount--) {
            addHop(traversal);
        }
        return switch (data.nextInt(9)) {
            case 0 -> traversal.groupCount().by(T.id);
            case 1 -> traversal.values("age").sum();
            case 2 ->
                traversal
                        .order()
                        .by(T.id, data.nextOrder())
                        .range(data.nextInt(600), 600 + data.nextInt(3))
                        .id()
                        .fold();
            case 3 ->
                traversal.order().by(T.id).tail(1 + data.nextInt(200)).id().fold();
            case 4 ->
                traversal
                        .coalesce(addHop(__.start()), __.identity())
                        .groupCount()
                        .by(T.id);
            case 5 -> traversal.sample(1 + data.nextInt(100)).count();
            case 6 ->
                traversal
                        .group()
                        .by(T.label)
                        .by(addHop(__.start()).dedup().groupCount().by(T.label));
            case 7 -> traversal.id().fold().count(Scope.local);
            default -> traversal.dedup().id();
        };
    }
}
