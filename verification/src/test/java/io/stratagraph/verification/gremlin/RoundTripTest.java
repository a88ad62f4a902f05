package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.shapes.QueryShape;
import io.stratagraph.bench.shapes.ShapeGraph;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No query shape makes a round trip per element. Nearly all of them touch at least 200 vertices, most thousands. */
@Tag("cluster")
class RoundTripTest {
    private static final long MAX_ROUND_TRIPS = 40;
    private static final ShapeGraph GRAPH = new ShapeGraph(false);

    private static TestCluster cluster;
    private static Client client;

    @BeforeAll
    static void loadGraph(@TempDir Path directory) throws Exception {
        // Hits of the front cache would hide round trips.
        ClusterLayout layout = ClusterLayout.createSmall(2, 3, 2, 3, TestCluster.findFreeBasePort());
        cluster = TestCluster.start(directory, layout.withNodeArgument("--front-cache-percent=0"));
        cluster.applySchema(ShapeGraph.SCHEMA);
        client = cluster.openDriver(0).connect();
        GRAPH.load(client);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("io.stratagraph.bench.shapes.QueryShape#readAll")
    void readsInFewBatches(QueryShape shape) {
        assertThat(shape.countRoundTrips(client, GRAPH)).isBetween(1L, MAX_ROUND_TRIPS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"g.V(ids)", "g.V(ids).out()", "g.V().barrier()"})
    void countsDegreesInFewBatches(String start) {
        readsInFewBatches(
                new QueryShape("degree", start + ".call('tinker.degree.centrality').with('direction', BOTH).sum()"));
    }

    /** {@code bench shapes} sends each shape in this form too. */
    @ParameterizedTest
    @MethodSource("io.stratagraph.bench.shapes.QueryShape#readAll")
    void runsAsBytecode(QueryShape shape) {
        assertThat(client.alias("g").submit(shape.toBytecode(GRAPH)).all()).succeedsWithin(Duration.ofSeconds(30));
    }
}
