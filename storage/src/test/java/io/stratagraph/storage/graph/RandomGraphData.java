package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.query.VertexQuery;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Draws mutations, queries and read conditions from a few ids, names and values, so that they collide often. */
final class RandomGraphData {
    static final List<ElementId> IDS =
            List.of(ElementId.of(255), ElementId.of(-3), ElementId.of("a"), ElementId.of(0), ElementId.of("ab"));
    static final List<String> LABELS = List.of("paid", "uses", "x".repeat(300));
    static final List<String> KEYS = List.of("time", "amount", "y".repeat(300));
    static final List<ClaimKey> CLAIMS = List.of(ClaimKey.forIdempotencyKey("a"), ClaimKey.forIdempotencyKey("b"));

    private static final List<Operator> OPERATORS =
            List.of(Operator.EXISTS, Operator.EQ, Operator.NEQ, Operator.LT, Operator.LTE, Operator.GT, Operator.GTE);

    private final Random random;
    private long nextEdgeId;

    RandomGraphData(Random random) {
        this.random = random;
    }

    /** Prefers the first elements. */
    <T> T choose(List<T> options) {
        return options.get(Math.min(random.nextInt(options.size()), random.nextInt(options.size())));
    }

    Object createValue() {
        int number = random.nextInt(-20, 300);
        return switch (random.nextInt(24)) {
            case 0 -> number;
            case 1 -> number / 2.0;
            case 2 -> number / 4f;
            case 3 -> BigDecimal.valueOf(number, 1);
            case 4 -> choose(List.of("", "a", "ab", "\u00e9", "\uffff", "\ud83d\ude00", "z".repeat(3000)));
            case 5 -> Instant.ofEpochSecond(number % 3).atOffset(ZoneOffset.ofHours(random.nextInt(2)));
            case 6 -> choose(List.<Object>of(Double.NaN, Double.POSITIVE_INFINITY, -0.0, Long.MIN_VALUE, true));
            default -> (long) number;
        };
    }

    /** Returns the mutations of a valid commit and applies them to {@code graph}. */
    List<Mutation> createCommit(ReferenceGraph graph, int maxEdgeCount) {
        List<Mutation> mutations = new ArrayList<>();
        for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
            List<Mutation> step = createMutations(graph, maxEdgeCount);
            step.forEach(graph::apply);
            mutations.addAll(step);
        }
        return mutations;
    }

    AdjacencyQuery createAdjacencyQuery() {
        return new AdjacencyQuery(
                choose(List.of(Direction.values())),
                chooseSubset(LABELS),
                random.nextInt(4) == 0 ? choose(IDS) : null,
                createFilters(),
                random.nextInt(3) == 0 ? new PropertyOrder(choose(KEYS), random.nextBoolean()) : null,
                choose(List.of(AdjacencyQuery.NO_LIMIT, 20, 1, 130, 600, 0)),
                choose(List.of(AdjacencyQuery.Output.values()).reversed()),
                random.nextInt(4) == 0 ? chooseSubset(KEYS) : null);
    }

    VertexQuery createVertexQuery() {
        return new VertexQuery(
                chooseSubset(LABELS), createFilters(), true, random.nextBoolean() ? chooseSubset(KEYS) : null);
    }

    ReadCondition createCondition() {
        return switch (random.nextInt(5)) {
            case 0 -> new ReadCondition.VertexExistence(choose(IDS));
            case 1 -> new ReadCondition.Property(choose(IDS), choose(KEYS));
            case 2 -> new ReadCondition.AllProperties(choose(IDS), chooseSubset(KEYS));
            case 3 -> new ReadCondition.Claim(choose(CLAIMS));
            default ->
                new ReadCondition.Adjacency(
                        choose(IDS),
                        choose(List.of(Direction.values())),
                        random.nextBoolean() ? choose(LABELS) : null,
                        random.nextBoolean() ? choose(IDS) : null);
        };
    }

    List<PropertyFilter> createFilters() {
        return Stream.generate(() -> new PropertyFilter(
                        choose(KEYS),
                        Stream.generate(() -> new ValuePredicate(
                                        OPERATORS.get(random.nextInt(OPERATORS.size())), createValue()))
                                .limit(random.nextInt(1, 3))
                                .toList()))
                .limit(choose(List.of(0, 1, 2)))
                .toList();
    }

    List<String> chooseSubset(List<String> names) {
        return names.stream().filter(name -> random.nextBoolean()).toList();
    }

    private List<Mutation> createMutations(ReferenceGraph graph, int maxEdgeCount) {
        ElementId id = choose(IDS);
        if (!graph.vertices.containsKey(id)) {
            Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
            chooseSubset(KEYS).forEach(key -> properties.put(key, createValues(1)));
            return List.of(new Mutation.CreateVertex(new VertexRecord(id, choose(LABELS), properties)));
        }
        Direction half = choose(List.of(Direction.values()));
        return switch (random.nextInt(16)) {
            case 0 -> List.of(new Mutation.DropVertex(id));
            case 1 -> List.of(new Mutation.PutClaim(choose(CLAIMS), new byte[] {(byte) random.nextInt()}, 0));
            case 2 -> List.of(new Mutation.RemoveClaim(choose(CLAIMS)));
            case 3, 4 -> removeOrChangeEdges(graph.getEdges(id, half), half);
            case 5, 6, 7, 8 ->
                Stream.<Mutation>generate(() -> new Mutation.AddEdge(half, createEdge(id, half)))
                        .limit(random.nextInt(6) == 0 ? random.nextInt(maxEdgeCount) : 1)
                        .toList();
            default ->
                Stream.<Mutation>generate(() -> new Mutation.SetProperty(id, choose(KEYS), createValues(0)))
                        .limit(choose(List.of(1, 2, 4)))
                        .toList();
        };
    }

    private List<Mutation> removeOrChangeEdges(List<EdgeRecord> edges, Direction half) {
        double share = choose(List.of(0.02, 0.3, 1.0));
        List<Mutation> mutations = new ArrayList<>();
        for (EdgeRecord edge : edges) {
            if (random.nextDouble() < share) {
                mutations.add(new Mutation.RemoveEdge(half, edge));
                if (random.nextInt(4) == 0) {
                    mutations.add(new Mutation.AddEdge(half, new EdgeRecord(edge.key(), createEdgeProperties())));
                }
            }
        }
        return mutations;
    }

    private EdgeRecord createEdge(ElementId vertex, Direction half) {
        ElementId neighbor = choose(IDS);
        EdgeKey key = new EdgeKey(
                half == Direction.OUT ? vertex : neighbor,
                choose(LABELS),
                half == Direction.OUT ? neighbor : vertex,
                random.nextBoolean() ? ElementId.of(nextEdgeId++) : ElementId.of("e" + nextEdgeId++),
                random.nextBoolean());
        return new EdgeRecord(key, createEdgeProperties());
    }

    private Map<String, Object> createEdgeProperties() {
        Map<String, Object> properties = new LinkedHashMap<>();
        for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
            properties.put(choose(KEYS), createValue());
        }
        return properties;
    }

    private List<PropertyValue> createValues(int minCount) {
        return Stream.generate(() -> random.nextInt(8) == 0
                        ? new PropertyValue(createValue(), "id", Map.of("since", createValue()))
                        : PropertyValue.of(random.nextBoolean() ? (Object) random.nextLong(3) : createValue()))
                .limit(Math.max(minCount, choose(List.of(1, 1, 2, 0))))
                .toList();
    }
}
