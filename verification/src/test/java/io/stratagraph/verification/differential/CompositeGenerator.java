package io.stratagraph.verification.differential;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/** Generates one random query for the composite and edge indexes of {@link RandomData#SCHEMA}, or a similar one that they must not serve. */
@SuppressWarnings({"rawtypes", "unchecked"})
final class CompositeGenerator {
    private record Target(String label, List<String> keys) {}

    private final RandomData data;

    CompositeGenerator(RandomData data) {
        this.data = data;
    }

    GraphTraversal<?, ?> generateRead(GraphTraversalSource g) {
        return switch (data.nextInt(5)) {
            case 0, 1 -> searchVertices(g);
            case 2 -> lookUpRows(g);
            default -> searchEdges(g);
        };
    }

    GraphTraversal<?, ?> generateWrite(GraphTraversalSource g) {
        Target target = nextVertexTarget();
        String key = target.keys.getFirst();
        return switch (data.nextInt(3)) {
            case 0 ->
                g.V(data.nextVertexId(), data.nextVertexId())
                        .property(key, data.nextValue(key))
                        .id();
            case 1 ->
                g.V(data.nextVertexId())
                        .properties(target.keys.get(data.nextInt(2)))
                        .drop();
            // The endpoints must exist, because the oracle keeps the writes of a query that fails.
            default ->
                g.mergeV(Map.of(T.id, 1L))
                        .mergeV(Map.of(T.id, 2L))
                        .constant(Stream.generate(() -> Map.of(
                                        T.label,
                                        "paid",
                                        "amount",
                                        data.nextValue("amount"),
                                        "time",
                                        data.nextValue("time")))
                                .limit(3)
                                .toList())
                        .unfold()
                        .mergeE()
                        .option(Merge.onCreate, Map.of(Direction.OUT, 1L, Direction.IN, 2L))
                        .option(Merge.onMatch, Map.of("amount", data.nextValue("amount")))
                        .count();
        };
    }

    private Target nextVertexTarget() {
        return data.pickOne(
                new Target("account", List.of("name", "age")),
                new Target("account", List.of("age", "email")),
                new Target("guest", List.of("flagged", "score", "seen")),
                new Target("guest", List.of("flagged", "score", "seen")));
    }

    /** Returns a key to sort by, which is mostly the one after the leading conditions. */
    private String addConditions(GraphTraversal traversal, List<String> keys) {
        int prefixLength = data.nextInt(keys.size() + 1);
        for (int position = 0; position < keys.size(); position++) {
            String key = keys.get(position);
            if (position < prefixLength && data.nextChance(90)) {
                traversal.has(
                        key,
                        data.nextChance(75)
                                ? P.eq(data.nextValue(key))
                                : P.within(data.nextValue(key), data.nextValue(key)));
            }
            if (data.nextChance(position == prefixLength ? 60 : 15)) {
                traversal.has(key, data.nextPredicate(key));
            }
        }
        return keys.get(data.nextChance(80) ? Math.min(prefixLength, keys.size() - 1) : data.nextInt(keys.size()));
    }

    private GraphTraversal searchVertices(GraphTraversalSource g) {
        Target target = nextVertexTarget();
        GraphTraversal traversal =
                data.nextChance(10) ? g.V().hasLabel("account", "guest") : g.V().hasLabel(target.label);
        String key = addConditions(traversal, target.keys);
        Order order = data.nextOrder();
        return switch (data.nextInt(4)) {
            case 0 -> traversal.id();
            case 1 ->
                traversal.order().by(key, order).limit(nextLimit()).values(key).fold();
            case 2 ->
                traversal
                        .order()
                        .by(key, order)
                        .by(T.id, data.nextOrder())
                        .limit(nextLimit())
                        .id()
                        .fold();
            default -> {
                Object value = data.nextValue(key);
                yield traversal
                        .or(
                                __.has(key, order == Order.asc ? P.gt(value) : P.lt(value)),
                                __.has(key, value).has(T.id, P.gt((long) data.nextInt(30))))
                        .order()
                        .by(key, order)
                        .by(T.id)
                        .limit(nextLimit())
                        .id()
                        .fold();
            }
        };
    }

    private GraphTraversal lookUpRows(GraphTraversalSource g) {
        Target target = nextVertexTarget();
        GraphTraversal matches = __.V().hasLabel(target.label);
        for (String key : target.keys) {
            switch (data.nextInt(6)) {
                case 0 -> matches.has(key, data.nextValue(key));
                case 1 -> matches.where(P.gt("a")).by(key);
                case 2 -> {}
                default -> matches.where(P.eq("a")).by(key);
            }
        }
        GraphTraversal rows = g.V(data.nextVertexId(), data.nextVertexId(), data.nextVertexId())
                .as("a");
        return data.nextChance(50)
                ? rows.local(matches.count())
                : rows.flatMap(matches).id();
    }

    private GraphTraversal searchEdges(GraphTraversalSource g) {
        Target target = data.pickOne(
                new Target("paid", List.of("amount")),
                new Target("paid", List.of("time", "amount")),
                new Target("knows", List.of("seen", "time")));
        GraphTraversal traversal = switch (data.nextInt(8)) {
            case 0 -> g.E();
            case 1 -> g.E().hasLabel("paid", data.pickOne("uses", "knows"));
            case 2 -> g.inject(1, 2).E().hasLabel(target.label);
            default -> g.E().hasLabel(target.label);
        };
        String key = addConditions(traversal, target.keys);
        if (data.nextChance(20)) {
            traversal.not(__.inV().hasId(data.nextVertexId()));
        }
        return switch (data.nextInt(key.equals("seen") ? 4 : 6)) {
            case 0 -> traversal.count();
            case 1 ->
                traversal
                        .project("from", "to", "properties")
                        .by(__.outV().id())
                        .by(__.inV().id())
                        .by(__.valueMap());
            case 2 ->
                traversal
                        .order()
                        .by(key, data.nextOrder())
                        .limit(nextLimit())
                        .values(key)
                        .fold();
            case 3 ->
                traversal
                        .order()
                        .by(key, data.nextOrder())
                        .by(__.outV().id())
                        .limit(nextLimit())
                        .outV()
                        .id()
                        .fold();
            case 4 -> traversal.values(key).max();
            default -> traversal.values(key).min();
        };
    }

    private int nextLimit() {
        return data.pickOne(1, 3, 12, 1500);
    }
}
