package io.stratagraph.verification.differential;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.WithOptions;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/**
 * Generates one random query of a shape that the planner serves from an index, an edge order or a pair of vertices, or of a
 * similar shape for which it must not. The label {@code guest} and the edge label {@code knows} have no such access path.
 */
@SuppressWarnings({"rawtypes", "unchecked"})
final class AccessPathGenerator {
    private final RandomData data;
    private final ReadGenerator reads;

    AccessPathGenerator(RandomData data) {
        this.data = data;
        this.reads = new ReadGenerator(data);
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        return switch (data.nextInt(28)) {
            case 24, 25, 26, 27 -> new EdgeLookupGenerator(data).generateRead(g);
            case 18, 19, 20, 21, 22, 23 -> new CompositeGenerator(data).generateRead(g);
            case 16, 17 -> new BatchGenerator(data).generateRead(g);
            case 0, 1, 2 -> sortVertices(g);
            case 3 -> reduceValues(g);
            case 4 -> pageAfterCursor(g);
            case 5, 6 -> sortEdges(g);
            case 7, 8, 9 -> lookUpVertices(g);
            case 10 -> combineSearches(g);
            case 11, 12, 13 -> seekPairs(g);
            default -> findShortestPath(g);
        };
    }

    /** Each write depends on a look-up that the writes for earlier rows change. */
    GraphTraversal<?, ?> generateWrite(GraphTraversalSource g) {
        String key = data.pickOne("age", "name");
        return switch (data.nextInt(12)) {
            case 9, 10, 11 -> new EdgeLookupGenerator(data).generateWrite(g);
            case 7, 8 -> new CompositeGenerator(data).generateWrite(g);
            case 6 ->
                g.E().where(__.outV().hasId(data.nextVertexId()))
                        .has("amount", data.nextPredicate("amount"))
                        .property("amount", data.nextValue("amount"))
                        .count();
            case 3, 4, 5 -> new BatchGenerator(data).generateWrite(g);
            case 0 ->
                g.inject(data.nextValue(key), data.nextValue(key), data.nextValue(key))
                        .as("row")
                        .local(__.V()
                                .hasLabel("account")
                                .where(P.eq("row"))
                                .by(key)
                                .by()
                                .order()
                                .by(T.id)
                                .limit(1)
                                .property(key, data.nextValue(key)))
                        .id();
            case 1 ->
                g.V(nextIds())
                        .as("b")
                        .V(nextIds())
                        .coalesce(
                                __.inE("paid").where(__.outV().as("b")),
                                __.addE("paid").from("b").property("time", data.nextValue("time")))
                        .count();
            default ->
                sortTotally(startSearch(g), key)
                        .limit(1 + data.nextInt(3))
                        .property(key, data.nextValue(key))
                        .id();
        };
    }

    private GraphTraversal startSearch(GraphTraversalSource g) {
        GraphTraversal start = data.nextChance(10)
                ? g.V(data.nextVertexId(), data.nextVertexId()).V()
                : g.V();
        return data.nextChance(10)
                ? start.hasLabel("account", "guest")
                : start.hasLabel(data.nextChance(85) ? "account" : "guest");
    }

    private Object[] nextIds() {
        return Stream.generate(data::nextVertexId).limit(1 + data.nextInt(4)).toArray();
    }

    private String nextIndexedKey() {
        return data.pickOne("age", "age", "name", "score", "seen", "flagged", "tag", "tag", "ip", "email");
    }

    private GraphTraversal addFilters(GraphTraversal traversal, String key) {
        for (int count = data.nextInt(3); count > 0; count--) {
            switch (data.nextInt(7)) {
                case 0, 1 -> traversal.has(key, data.nextPredicate(key));
                case 2 -> traversal.where(__.out(data.nextEdgeLabels()));
                case 3 -> traversal.where(__.values(key).is(data.nextPredicate(key)));
                case 4 -> traversal.dedup();
                default -> reads.addCondition(traversal, 1);
            }
        }
        return traversal;
    }

    private GraphTraversal sortByKey(GraphTraversal traversal, String key, Order order) {
        return key.equals("tag") || data.nextChance(25)
                ? traversal.order().by(__.values(key), order)
                : traversal.order().by(key, order);
    }

    private GraphTraversal sortTotally(GraphTraversal traversal, String key) {
        sortByKey(traversal, key, data.nextOrder());
        return (data.nextChance(20) ? traversal.by(data.pickOne("name", "age"), data.nextOrder()) : traversal)
                .by(T.id, data.nextOrder());
    }

    private GraphTraversal selectRange(GraphTraversal traversal) {
        int count = data.pickOne(1, 2, 5, 12, 1500);
        return switch (data.nextInt(4)) {
            case 0 -> traversal.tail(count);
            case 1 -> traversal.range(count, count + 3);
            default -> traversal.limit(count);
        };
    }

    private GraphTraversal sortVertices(GraphTraversalSource g) {
        String key = nextIndexedKey();
        GraphTraversal traversal = addFilters(startSearch(g), key);
        return switch (data.nextInt(8)) {
            case 0 ->
                selectRange(sortByKey(traversal, key, data.nextOrder()))
                        .map(__.values(key))
                        .fold();
            case 1 ->
                selectRange(traversal
                                .project("id", "key")
                                .by(T.id)
                                .by(__.values(key))
                                .order()
                                .by(__.select("key"), data.nextOrder())
                                .by(__.select("id")))
                        .fold();
            case 2 ->
                selectRange(traversal
                                .as("v")
                                .values(key)
                                .order()
                                .by(data.nextOrder())
                                .by(__.select("v").id()))
                        .fold();
            case 3 ->
                sortTotally(traversal, key)
                        .dedup()
                        .by(data.pickOne("name", "flagged"))
                        .limit(2)
                        .id()
                        .fold();
            case 4 ->
                selectRange(addFilters(sortTotally(traversal, key), key).values("age"))
                        .fold();
            case 6 ->
                selectRange(sortTotally(traversal, key).values(data.pickOne(key, "tag")))
                        .fold();
            case 5 ->
                selectRange(traversal.elementMap(key).order().by(key, data.nextOrder()))
                        .select(key)
                        .fold();
            default ->
                selectRange(sortTotally(traversal, key))
                        .valueMap("tag", "mixed")
                        .with(WithOptions.tokens)
                        .by(__.unfold())
                        .fold();
        };
    }

    private GraphTraversal reduceValues(GraphTraversalSource g) {
        String key = nextIndexedKey();
        GraphTraversal values = addFilters(__.V().hasLabel(data.nextChance(85) ? "account" : "guest"), key)
                .values(key);
        if (data.nextChance(30)) {
            values.is(data.nextPredicate(key));
        }
        // TinkerPop cannot reduce dates.
        switch (key.equals("seen") ? 2 : data.nextInt(3)) {
            case 0 -> values.max();
            case 1 -> values.min();
            default -> selectRange(values.order().by(data.nextOrder())).fold();
        }
        return g.inject(1, 2).flatMap(values);
    }

    private GraphTraversal pageAfterCursor(GraphTraversalSource g) {
        String key = data.pickOne("age", "name", "score", "seen", "flagged", "tag");
        Object value = data.nextValue(key);
        // TinkerPop compares ids with a string operand as strings.
        Object id = (long) data.nextInt(30);
        Order order = data.nextOrder();
        P after = (order == Order.asc) == data.nextChance(90) ? P.gt(value) : P.lt(value);
        P notBefore = order == Order.asc ? P.gte(value) : P.lte(value);
        GraphTraversal traversal = startSearch(g);
        switch (data.nextInt(6)) {
            case 5 ->
                traversal = g.V(nextIds())
                        .as("last")
                        .V()
                        .hasLabel("account")
                        .where(data.pickOne(P.gt("last"), P.lte("last")))
                        .by(__.values(key));
            case 0 -> traversal.has(key, notBefore).not(__.has(key, value).has(T.id, P.lte(id)));
            case 1 -> traversal.has(key, notBefore).or(__.has(key, after), __.has(T.id, P.gt(id)));
            case 2 -> {
                return addFilters(
                                traversal.has(T.id, data.pickOne(P.gt(id), P.lte(id), P.between(id, (long)
                                        data.nextInt(40)))),
                                key)
                        .order()
                        .by(T.id, order)
                        .limit(1 + data.nextInt(6))
                        .id()
                        .fold();
            }
            default ->
                traversal.or(
                        __.has(key, after),
                        __.has(key, data.nextChance(85) ? value : data.nextValue(key))
                                .has(T.id, P.gt(id)));
        }
        return sortByKey(traversal, key, order)
                .by(T.id, data.nextOrder())
                .limit(1 + data.nextInt(6))
                .id()
                .fold();
    }

    private GraphTraversal sortEdges(GraphTraversalSource g) {
        String label = data.nextEdgeLabel();
        String key = label.equals("uses") && data.nextChance(70) ? "seen" : "time";
        GraphTraversal edges = __.toE(data.pickOne(Direction.values()), label);
        Object value = data.nextValue(key);
        switch (data.nextInt(5)) {
            case 0 -> edges.where(reads.addHas(__.outV()));
            case 1 -> edges.or(__.has(key, P.lt(value)), __.has(key, value).has("amount", P.gt(1)));
            case 2 -> reads.filterEdges(edges).not(__.inV().hasId(data.nextVertexId()));
            case 3 -> reads.filterEdges(edges);
            default -> {}
        }
        switch (data.nextInt(key.equals("seen") ? 2 : 5)) {
            case 0 ->
                selectRange(edges.order().by(key, data.nextOrder())).values(key).fold();
            case 1 ->
                selectRange(edges.order().by(key, data.nextOrder()).by("amount", data.nextOrder()))
                        .project("key", "amount")
                        .by(key)
                        .by("amount")
                        .fold();
            case 2 -> edges.values(key).max();
            case 3 -> edges.values(key).min();
            default -> edges.values(key).fold().coalesce(__.unfold().max(), __.constant(-9));
        }
        return g.V(nextIds()).local(edges);
    }

    private GraphTraversal lookUpVertices(GraphTraversalSource g) {
        String key = data.pickOne("age", "name", "score", "seen", "email", "mixed", "ip");
        String label = data.nextChance(85) ? "account" : "guest";
        List<Object> values = Stream.generate(() -> data.nextValue(data.nextChance(90) ? key : "age"))
                .limit(1 + data.nextInt(4))
                .toList();
        P comparison = data.pickOne(P.eq("a"), P.eq("a"), P.eq("a"), P.gt("a"), P.lte("a"), P.neq("a"));
        GraphTraversal matches = data.nextChance(30)
                ? reads.addHas(__.V().hasLabel(label))
                : __.V().hasLabel(label);
        GraphTraversal rows = g.inject(values).unfold().as("a");
        switch (data.nextInt(14)) {
            case 10 -> {
                rows = g.V(nextIds()).as("a");
                matches.as("b").select("a", "b").where("a", P.eq("b")).by(key).select("b");
            }
            case 11, 12 -> {
                rows = g.V(nextIds()).as("a");
                GraphTraversal[] branches = {
                    __.where(comparison).by(key),
                    data.nextChance(80) ? __.where(P.eq("a")).by("email") : __.has("age", 1)
                };
                matches = data.nextChance(50) ? matches.or(branches) : matches.union(branches);
            }
            case 0 -> {
                rows = g.V(nextIds()).as("a");
                matches.where(comparison).by(key);
            }
            case 1 -> {
                rows = g.V(nextIds()).as("a");
                matches.as("b").where("a", data.pickOne(P.eq("b"), P.lt("b"))).by(key);
            }
            case 2 -> {
                rows = g.V(nextIds()).values("tag").as("a");
                matches.filter(__.values("tag").where(comparison));
            }
            case 3 -> {
                rows = g.inject(values).as("a");
                matches.where(P.within("a")).by(key).by();
            }
            // The key of the row hides the step label from the input, and not from the vertex.
            case 4 -> {
                rows = g.inject(values).unfold().project("a").by().as("a");
                matches.where(comparison).by(key).by(__.select("a"));
            }
            case 5 -> {
                rows = g.inject(nextIds()).as("a");
                matches.where(P.eq("a")).by(T.id).by();
            }
            case 6 -> {
                rows = g.V(nextIds()).values("name").as("a");
                matches.where(__.values("name").as("a"));
            }
            case 7 -> matches.not(__.where(comparison).by(key).by());
            case 8 -> matches.as("a").where(P.eq("a")).by(key).by("age");
            case 9 ->
                matches.filter(__.project("x", "y")
                        .by(key)
                        .by(__.select("a"))
                        .select("x")
                        .where(comparison));
            default -> matches.where(comparison).by(key).by();
        }
        return switch (data.nextInt(4)) {
            case 0 -> rows.local(matches.count());
            case 1 -> rows.filter(matches).count();
            default -> rows.flatMap(matches).id();
        };
    }

    private GraphTraversal combineSearches(GraphTraversalSource g) {
        GraphTraversal[] branches = Stream.generate(() -> {
                    String key = nextIndexedKey();
                    GraphTraversal branch = data.nextChance(25)
                            ? __.values(key).is(data.nextPredicate(key))
                            : __.has(key, data.nextChance(60) ? P.eq(data.nextValue(key)) : data.nextPredicate(key));
                    return data.nextChance(15) ? branch.count() : branch.constant(key);
                })
                .limit(2)
                .toArray(GraphTraversal[]::new);
        GraphTraversal traversal = g.V().hasLabel("account");
        return switch (data.nextInt(5)) {
            case 0 -> traversal.union(branches).groupCount();
            case 1 -> traversal.coalesce(branches).groupCount();
            case 2 ->
                g.union((GraphTraversal) reads.addHas(__.V().hasLabel("account")), __.V(data.nextVertexId()))
                        .id();
            default -> {
                Stream.generate(this::nextIndexedKey)
                        .limit(2 + data.nextInt(2))
                        .forEach(key -> traversal.has(
                                key, data.nextChance(50) ? P.eq(data.nextValue(key)) : data.nextPredicate(key)));
                yield traversal.id();
            }
        };
    }

    private GraphTraversal seekPairs(GraphTraversalSource g) {
        Direction direction = data.pickOne(Direction.values());
        String[] labels = data.nextEdgeLabels();
        GraphTraversal traversal = g.V(nextIds()).as("b").V(nextIds());
        GraphTraversal end = data.pickOne(__.inV(), __.outV(), __.otherV(), __.bothV());
        Object id = data.nextVertexId();
        if (data.nextChance(8)) {
            return reads.filterEdges(g.E())
                    .where(data.pickOne(__.inV(), __.outV()).hasId(id, data.nextVertexId()))
                    .where(reads.addHas(__.inV()))
                    .valueMap()
                    .by(__.unfold());
        }
        switch (data.nextInt(12)) {
            case 0 -> traversal.toE(direction, labels).where(end.as("b"));
            case 1 -> traversal.toE(direction, labels).filter(end.where(data.nextChance(80) ? P.eq("b") : P.neq("b")));
            case 2 -> traversal.to(direction, labels).where(P.eq("b"));
            case 3 -> traversal.where(__.to(direction, labels).as("b"));
            case 4 ->
                traversal
                        .toE(direction, labels)
                        .as("e")
                        .bothV()
                        .hasId(id, data.nextVertexId())
                        .select("e");
            case 5 -> traversal.toE(direction, labels).where(end.has("account", "email", data.nextValue("email")));
            case 6 ->
                traversal
                        .to(direction, labels)
                        .has(
                                data.nextVertexLabel(),
                                "email",
                                P.within(data.nextValue("email"), data.nextValue("email")));
            case 7 ->
                traversal
                        .toE(direction, labels)
                        .or(__.inV().hasId(id), data.nextChance(70) ? __.outV().where(P.eq("b")) : __.has("amount"));
            case 8 ->
                traversal
                        .toE(direction, labels)
                        .filter(
                                data.nextChance(70)
                                        ? end.id().is(id)
                                        : end.hasId(id).count());
            case 9 ->
                traversal
                        .to(direction, labels)
                        .order()
                        .by(T.id)
                        .fold()
                        .as("all")
                        .V(id)
                        .both()
                        .where(P.within("all"));
            case 10 ->
                traversal
                        .both()
                        .barrier()
                        .to(direction, labels)
                        .where(P.eq("b"))
                        .by(T.id);
            default -> traversal.toE(direction, labels).not(end.where(P.eq("b")));
        }
        return data.nextChance(20) ? traversal.path() : data.nextChance(50) ? traversal.count() : traversal;
    }

    /** The oracle enumerates all walks, and takes the least length. */
    private GraphTraversal findShortestPath(GraphTraversalSource g) {
        Object id = data.nextVertexId();
        Object otherId = data.nextVertexId();
        Object age = data.nextValue("age");
        int targetKind = data.nextInt(4);
        UnaryOperator<GraphTraversal> target = traversal -> switch (targetKind) {
            case 0 -> traversal.has("account", "age", age);
            case 1 -> traversal.has("age", age);
            case 2 -> traversal.hasId(id, otherId);
            default -> traversal.hasId(id);
        };
        int depth = 1 + data.nextInt(3);
        GraphTraversal hop = __.to(data.pickOne(Direction.values()), data.pickOne("knows", "uses"));
        if (data.nextChance(20)) {
            reads.addHas(hop);
        }
        if (data.nextChance(60)) {
            hop.simplePath();
        }
        boolean hasSeveralStarts = data.nextChance(30);
        GraphTraversal traversal = hasSeveralStarts ? __.start() : g.V(data.nextVertexId());
        int loopKind = data.nextInt(7);
        GraphTraversal walks = switch (loopKind) {
            case 0 ->
                target.apply(traversal
                        .repeat(hop)
                        .until(target.apply(__.start()).or().loops().is(P.gte(depth))));
            case 1 ->
                target.apply(traversal
                        .until(__.or(__.loops().is(depth), target.apply(__.start())))
                        .repeat(hop));
            case 2 -> target.apply(traversal.repeat(hop).emit().times(depth));
            case 3 ->
                target.apply(
                        traversal.emit(target.apply(__.start())).repeat(hop).times(depth));
            case 4 -> traversal.repeat(hop.where(__.loops().is(P.lt(depth)))).until(target.apply(__.start()));
            case 5 -> traversal.repeat(hop).emit(target.apply(__.start())).times(depth);
            default -> target.apply(traversal.repeat(hop).until(__.loops().is(depth)));
        };
        if (data.nextChance(25)) {
            walks.filter(__.path().by(data.pickOne("name", "age")));
        }
        // With emit() before repeat(), TinkerPop's RepeatStep, which the fallback runs, can emit a longer walk first.
        boolean isOrderedByLength =
                loopKind != 3 || g.getBytecode().getSourceInstructions().isEmpty();
        GraphTraversal length = (data.nextChance(30) || data.isForOracle() || !isOrderedByLength
                        ? walks
                        : walks.limit(1))
                .path()
                .count(Scope.local)
                .min();
        if (!hasSeveralStarts) {
            return length;
        }
        // A simple path must also avoid the elements before its loop.
        return switch (data.nextInt(4)) {
            case 0 -> g.V(nextIds()).local(length);
            case 1 -> g.V(nextIds()).both("knows").local(length);
            case 2 -> g.V(nextIds()).V(nextIds()).local(length);
            default -> g.E().hasLabel("knows").inV().local(length);
        };
    }
}
