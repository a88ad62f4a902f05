package io.stratagraph.verification.differential;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;

/**
 * Generates one random write. TinkerGraph has neither rollback nor unique constraints, so a generated write fails only
 * before its first mutation, and an email is written only when no vertex holds it.
 */
final class WriteGenerator {
    private final RandomData data;

    WriteGenerator(RandomData data) {
        this.data = data;
    }

    GraphTraversal<?, ?> generateWrite(GraphTraversalSource g) {
        if (data.nextChance(15)) {
            return writeRepeatedly(g);
        }
        if (data.nextChance(12)) {
            return writeManyRows(g);
        }
        int choice = data.nextInt(100);
        if (choice < 15) {
            return readVertexBack(addProperties(g.addV(data.nextVertexLabel()).property(T.id, data.nextVertexId())));
        } else if (choice < 50) {
            return addEdge(g);
        } else if (choice < 68) {
            return readVertexBack(setVertexProperty(g));
        } else if (choice < 76) {
            return readVertexBack(upsertVertex(g));
        } else if (choice < 84) {
            return upsertEdge(g);
        } else if (choice < 89) {
            return updateEdges(g);
        } else if (choice < 95) {
            return searchOwnWrite(g);
        }
        return dropElement(g);
    }

    /** Generates a write that adds a vertex or an edge. */
    GraphTraversal<?, ?> generateInsertion(GraphTraversalSource g) {
        return data.nextChance(25)
                ? addProperties(g.addV(data.nextVertexLabel()).property(T.id, data.nextVertexId()))
                : addEdge(g);
    }

    /** Brings up to eight traversers to one vertex, so that the order among them cannot matter. */
    private GraphTraversal<?, ?> repeatVertex(GraphTraversalSource g, Object id) {
        GraphTraversal<?, ?> traversal = switch (data.nextInt(6)) {
            case 0 -> g.V(id, id).barrier();
            case 1 -> g.inject(1, 1, 1).V(id);
            case 2 -> g.V(id).both().both().hasId(id).order().by(T.id);
            case 3 -> g.V(id).repeat(__.union(__.identity(), __.identity())).times(2);
            case 4 -> g.V(id, id).aggregate("seen");
            default -> g.V(id, id);
        };
        return traversal.limit(8);
    }

    private GraphTraversal<?, ?> writeRepeatedly(GraphTraversalSource g) {
        Object id = data.nextVertexId();
        Object target = data.nextVertexId();
        String label = data.nextEdgeLabel();
        GraphTraversal<?, ?> traversal = repeatVertex(g, id);
        switch (data.nextInt(10)) {
            case 0 -> traversal.addE(label).to(__.V(target));
            case 1 -> traversal.property(Cardinality.list, "tag", data.nextValue("tag"));
            case 2 -> incrementTotal(traversal);
            case 3 -> traversal.sideEffect(incrementTotal(__.start()));
            case 4 -> traversal.not(__.out(label).hasId(target)).addE(label).to(__.V(target));
            case 5 -> traversal.union(incrementTotal(__.start()).id(), __.id());
            case 6 ->
                traversal.coalesce(
                        __.has("amount_total", P.gt(3)).id(),
                        incrementTotal(__.start()).id());
            case 7 ->
                traversal
                        .mergeV(createMap(T.id, id))
                        .option(Merge.onMatch, incrementTotal(__.start()).constant(createMap()));
            case 8 ->
                incrementTotal(traversal.mergeE(createMap(T.label, label, Direction.OUT, id, Direction.IN, target)));
            default ->
                traversal
                        .addV("temporary")
                        .fold()
                        .V()
                        .hasLabel("temporary")
                        .barrier()
                        .sideEffect(__.drop());
        }
        return traversal.count();
    }

    /** Writes for several vertices in a defined order. The write for one can change what is read for a later one. */
    private GraphTraversal<?, ?> writeManyRows(GraphTraversalSource g) {
        Object target = data.nextVertexId();
        String label = data.nextEdgeLabel();
        Object time = data.nextValue("time");
        GraphTraversal<?, ?> traversal = g.V(data.nextVertexId(), data.nextVertexId(), target)
                .union(__.identity(), __.both())
                .order()
                .by(T.id)
                .limit(5);
        switch (data.nextInt(8)) {
            case 0 ->
                traversal
                        .coalesce(
                                __.outE(label).where(__.inV().hasId(target)),
                                __.addE(label).to(__.V(target)))
                        .property("time", time);
            case 1 ->
                traversal
                        .where(__.V(target).inE(label).count().is(P.lt(4)))
                        .addE(label)
                        .to(__.V(target))
                        .property("time", time)
                        .property("amount", __.bothE().count());
            case 2 -> traversal.not(__.both().has("age", time)).property("age", time);
            case 3 ->
                traversal.choose(
                        __.values("flagged").is(true), __.property("flagged", false), __.property("flagged", true));
            case 4 ->
                traversal
                        .addE(label)
                        .to(__.V(target))
                        .property("time", time)
                        .choose(__.inV().inE(label).count().is(P.gt(3)), __.sideEffect(__.drop()));
            case 5 ->
                traversal
                        .where(__.bothE().count().is(P.gt(6)))
                        .sideEffect(__.bothE(label)
                                .has("time", P.lte(time))
                                .fold()
                                .unfold()
                                .drop());
            case 6 ->
                traversal
                        .flatMap(__.bothE(label).has("amount", P.lt(4)))
                        .property(
                                "amount",
                                __.union(__.values("amount"), __.constant(1)).sum());
            default ->
                traversal
                        .limit(3)
                        .property(
                                "score",
                                __.both()
                                        .values("score")
                                        .fold()
                                        .count(Scope.local)
                                        .math("_ / 2"));
        }
        return traversal.count();
    }

    static GraphTraversal<?, ?> incrementTotal(GraphTraversal<?, ?> traversal) {
        return traversal.property(
                "amount_total",
                __.union(__.values("amount_total"), __.constant(1)).sum());
    }

    private GraphTraversal<?, ?> addProperties(GraphTraversal<?, ?> traversal) {
        for (String key : new String[] {"name", "age", "score", "flagged", "seen", "mixed", "ip", "street"}) {
            if (data.nextChance(60)) {
                traversal.property(key, data.nextValue(key));
            }
        }
        return traversal;
    }

    private GraphTraversal<?, ?> addEdgeProperties(GraphTraversal<?, ?> traversal) {
        if (data.nextChance(25)) {
            traversal.property(T.id, data.nextEdgeId());
        }
        for (String key : new String[] {"time", "amount", "mixed", "seen"}) {
            if (data.nextChance(80)) {
                traversal.property(key, data.nextValue(key));
            }
        }
        return traversal;
    }

    private GraphTraversal<?, ?> readVertexBack(GraphTraversal<?, ?> traversal) {
        return switch (data.nextInt(5)) {
            case 0 -> traversal.discard();
            case 1 -> traversal.valueMap();
            case 2 -> traversal.values(data.nextVertexKey());
            case 3 -> traversal.id();
            default -> traversal;
        };
    }

    private GraphTraversal<?, ?> addEdge(GraphTraversalSource g) {
        Object source = data.nextVertexId();
        Object target = data.nextVertexId();
        String label = data.nextEdgeLabel();
        GraphTraversal<?, ?> traversal = addEdgeProperties(
                switch (data.nextInt(4)) {
                    case 0 -> g.V(source).addE(label).to(__.V(target));
                    case 1 -> g.V(target).addE(label).from(__.V(source));
                    case 2 -> g.addE(label).from(__.V(source)).to(__.V(target));
                    default -> g.V(source).as("a").V(target).addE(label).from("a");
                });
        return switch (data.nextInt(6)) {
            case 0 -> traversal.outV().property("age", data.nextValue("age")).discard();
            case 1 -> traversal.outV().outE(data.nextEdgeLabels());
            case 2 -> traversal.inV().in(data.nextEdgeLabels()).count();
            case 3 -> traversal.elementMap();
            default -> traversal;
        };
    }

    private GraphTraversal<?, ?> setVertexProperty(GraphTraversalSource g) {
        String key = data.nextSingleKey();
        GraphTraversal<?, ?> vertices = g.V(data.nextVertexId());
        return switch (data.nextInt(8)) {
            case 0 -> vertices.property(Cardinality.list, "tag", data.nextValue("tag"));
            case 1 -> vertices.property(Cardinality.set, "tag", data.nextValue("tag"));
            case 2 -> vertices.property(Cardinality.single, "tag", data.nextValue("tag"), "origin", data.nextInt(3));
            case 3 -> vertices.out().dedup().property(key, data.nextValue(key));
            case 4 -> incrementTotal(vertices.has("amount_total"));
            case 5 -> vertices.property("amount_total", data.nextInt(5)).property(key, data.nextValue(key));
            default -> vertices.property(key, data.nextValue(key));
        };
    }

    private GraphTraversal<?, ?> upsertVertex(GraphTraversalSource g) {
        Object email = data.nextValue("email");
        Object id = data.nextVertexId();
        String label = data.nextVertexLabel();
        Map<Object, Object> onMatch = createMap("age", data.nextValue("age"));
        return switch (data.nextInt(3)) {
            case 0 ->
                g.mergeV(createMap(T.label, label, "email", email))
                        .option(Merge.onCreate, createMap(T.id, id, "name", data.nextValue("name")))
                        .option(Merge.onMatch, onMatch);
            case 1 ->
                g.mergeV(createMap(T.id, id))
                        .option(Merge.onCreate, createMap(T.label, label))
                        .option(Merge.onMatch, onMatch);
            default ->
                g.V().has(label, "email", email)
                        .fold()
                        .coalesce(__.unfold(), __.addV(label).property(T.id, id).property("email", email));
        };
    }

    private GraphTraversal<?, ?> upsertEdge(GraphTraversalSource g) {
        Object source = data.nextVertexId();
        Object target = data.nextVertexId();
        String label = data.nextEdgeLabel();
        Map<Object, Object> search = createMap(T.label, label, Direction.OUT, source, Direction.IN, target);
        return switch (data.nextInt(4)) {
            case 0 -> g.mergeE(search);
            case 1 ->
                g.mergeE(search)
                        .option(Merge.onCreate, createMap("time", data.nextValue("time")))
                        .option(Merge.onMatch, createMap("time", data.nextValue("time")));
            case 2 -> {
                search.put(Direction.IN, Merge.inV);
                yield g.V(source).V(target).as("t").mergeE(search).option(Merge.inV, __.select("t"));
            }
            default ->
                g.V(source)
                        .coalesce(
                                __.outE(label).where(__.inV().hasId(target)),
                                __.addE(label).to(__.V(target)));
        };
    }

    private GraphTraversal<?, ?> updateEdges(GraphTraversalSource g) {
        String key = data.nextEdgeKey();
        GraphTraversal<?, ?> edges = data.nextChance(30)
                ? g.E(data.nextEdgeId())
                : g.V(data.nextVertexId()).outE(data.nextEdgeLabel());
        return data.nextChance(25) ? edges.properties(key).drop() : edges.property(key, data.nextValue(key));
    }

    private GraphTraversal<?, ?> searchOwnWrite(GraphTraversalSource g) {
        GraphTraversal<?, ?> traversal = g.inject(0);
        // The second search sees writes from before and after the first.
        for (int searchIndex = 0; searchIndex < 2; searchIndex++) {
            String writtenKey = data.pickOne("age", "name", "mixed");
            String key = data.nextChance(70) ? writtenKey : "name";
            Object value = data.nextValue(writtenKey);
            traversal
                    .V(data.nextVertexId())
                    .property(writtenKey, value)
                    .fold()
                    .V()
                    .hasLabel(data.nextVertexLabel(), data.nextVertexLabel())
                    .has(key, data.nextChance(40) ? P.within(List.of(value, "absent")) : data.nextPredicate(key))
                    .id()
                    .order()
                    .fold();
        }
        return traversal;
    }

    private GraphTraversal<?, ?> dropElement(GraphTraversalSource g) {
        return switch (data.nextInt(5)) {
            case 0 -> g.V(data.nextVertexId()).drop();
            case 1 -> g.V(data.nextVertexId()).inE(data.nextEdgeLabel()).drop();
            case 2 -> g.E(data.nextEdgeId()).drop();
            case 3 ->
                g.V(data.nextVertexId())
                        .properties("tag")
                        .hasValue(data.nextValue("tag"))
                        .drop();
            default -> g.V(data.nextVertexId()).properties(data.nextVertexKey()).drop();
        };
    }

    private static Map<Object, Object> createMap(Object... keysAndValues) {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int index = 0; index < keysAndValues.length; index += 2) {
            map.put(keysAndValues[index], keysAndValues[index + 1]);
        }
        return map;
    }
}
