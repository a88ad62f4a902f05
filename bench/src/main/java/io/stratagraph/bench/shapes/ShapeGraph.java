package io.stratagraph.bench.shapes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/** A seeded random graph of accounts and payments, and the bindings with which the query shapes refer to it. */
public final class ShapeGraph {
    public static final String SCHEMA = "indexes: [{label: account, property: email, type: string, unique: true}, "
            + "{label: account, property: score, type: long}]";

    private static final int VERTEX_COUNT = 3_000;
    private static final int OUT_DEGREE = 6;
    private static final int START_COUNT = 200;

    /** All edges in one request need about 63 MiB, which is the most that a request gets on a small front server with two lanes. */
    private static final int LOAD_BATCH_SIZE = 3_000;

    private final List<Map<Object, Object>> vertices = new ArrayList<>();
    private final List<Map<Object, Object>> edges = new ArrayList<>();
    private final Map<String, Object> bindings;

    public ShapeGraph(boolean stringIds) {
        IntFunction<Object> toId = number -> stringIds ? "account-" + number : (Object) (long) number;
        Random random = new Random(1);
        for (int number = 0; number < VERTEX_COUNT; number++) {
            Object id = toId.apply(number);
            vertices.add(Map.of(
                    T.id,
                    id,
                    T.label,
                    "account",
                    "email",
                    "e" + number,
                    "score",
                    random.nextInt(100),
                    "flagged",
                    number % 20 == 0));
            for (int edge = 0; edge < OUT_DEGREE; edge++) {
                Object seller = toId.apply(random.nextInt(VERTEX_COUNT));
                edges.add(Map.of(
                        T.label, "paid", Direction.OUT, id, Direction.IN, seller, "amount", random.nextInt(1_000)));
            }
        }
        this.bindings = Map.of(
                "first", toId.apply(0),
                "last", toId.apply(VERTEX_COUNT - 1),
                "ids", IntStream.range(0, START_COUNT).mapToObj(toId).toList(),
                "vertexRows", vertices.subList(0, START_COUNT),
                "emailRows",
                        IntStream.range(0, START_COUNT)
                                .mapToObj(number -> Map.of(T.label, "account", "email", "e" + number))
                                .toList(),
                "scoreRows",
                        IntStream.range(0, 60)
                                .mapToObj(score -> Map.of(T.label, "account", "score", score))
                                .toList(),
                "edgeRows", edges.subList(0, START_COUNT));
    }

    public void load(Client client) {
        loadRows(client, "g.inject(rows).unfold().mergeV().iterate()", vertices);
        loadRows(client, "g.inject(rows).unfold().mergeE().iterate()", edges);
    }

    private static void loadRows(Client client, String script, List<Map<Object, Object>> rows) {
        rows.stream()
                .gather(Gatherers.windowFixed(LOAD_BATCH_SIZE))
                .forEach(batch ->
                        client.submit(script, Map.of("rows", batch)).all().join());
    }

    Map<String, Object> getBindings() {
        return bindings;
    }
}
