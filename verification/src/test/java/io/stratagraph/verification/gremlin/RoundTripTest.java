package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Shows that no query shape makes a round trip per element: each touches hundreds to thousands of vertices. */
class RoundTripTest {
    private static final int VERTEX_COUNT = 3_000;
    private static final int OUT_DEGREE = 6;
    private static final int START_COUNT = 200;

    private static TestCluster cluster;
    private static Client client;
    private static Map<String, Object> bindings;

    @BeforeAll
    static void loadRandomGraph(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("indexes: [{label: account, property: email, type: string, unique: true}]");
        client = cluster.openDriver(0).connect();
        Random random = new Random(1);
        List<Map<Object, Object>> vertices = new ArrayList<>();
        List<Map<Object, Object>> edges = new ArrayList<>();
        for (int id = 0; id < VERTEX_COUNT; id++) {
            vertices.add(Map.of(
                    T.id,
                    id,
                    T.label,
                    "account",
                    "email",
                    "e" + id,
                    "score",
                    random.nextInt(100),
                    "flagged",
                    id % 20 == 0));
            for (int edge = 0; edge < OUT_DEGREE; edge++) {
                edges.add(Map.of(
                        T.label,
                        "paid",
                        Direction.OUT,
                        id,
                        Direction.IN,
                        random.nextInt(VERTEX_COUNT),
                        "amount",
                        random.nextInt(1_000)));
            }
        }
        client.submit("g.inject(rows).unfold().mergeV().iterate()", Map.of("rows", vertices))
                .all()
                .join();
        client.submit("g.inject(rows).unfold().mergeE().iterate()", Map.of("rows", edges))
                .all()
                .join();
        bindings = Map.of(
                "ids", IntStream.range(0, START_COUNT).boxed().toList(),
                "vertexRows", vertices.subList(0, START_COUNT),
                "emailRows",
                        IntStream.range(0, START_COUNT)
                                .mapToObj(id -> Map.of(T.label, "account", "email", "e" + id))
                                .toList(),
                "edgeRows", edges.subList(0, START_COUNT));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @CsvFileSource(resources = "query-shapes.txt", delimiterString = " | ", quoteCharacter = '"')
    void readsInFewBatches(long maxRoundTrips, String script) {
        TraversalMetrics profile =
                client.submit(script + ".profile()", bindings).one().get(TraversalMetrics.class);
        long roundTrips = (Long) profile.getMetrics("storage").getAnnotation("roundTrips");
        assertThat(roundTrips).isBetween(1L, maxRoundTrips);
    }
}
