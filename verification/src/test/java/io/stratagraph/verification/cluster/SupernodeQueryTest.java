package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.client.AdminClient;
import io.stratagraph.protocol.cluster.ClusterShape;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries at a vertex whose incoming edges are larger than the front server's heap. */
@Tag("cluster")
@Tag("large")
class SupernodeQueryTest {
    private static final int DEGREE = 400_000;
    private static final int BUYER_COUNT = 1_000;
    private static final long CLUSTER_MEMORY_BYTES = 1_200L << 20;

    private static TestCluster cluster;
    private static AdminClient client;

    @BeforeAll
    static void loadGraph(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(
                directory,
                new ClusterLayout(
                        1, ClusterShape.of(1, 1, 1), TestCluster.findFreeBasePort(), CLUSTER_MEMORY_BYTES, List.of()));
        cluster.applySchema("edge_order: [{label: paid, property: time}]");
        client = new AdminClient(cluster.getEndpoint(0));
        client.runQuery(
                "g.addV().property(id, 'hub').constant(0..%d).unfold().as('n').addV().property(id, select('n')).iterate()"
                        .formatted(BUYER_COUNT - 1));
        for (int first = 0; first < DEGREE; first += 10 * BUYER_COUNT) {
            client.runQuery(
                    "g.V().hasId(neq('hub')).as('buyer').constant(%d..%d).unfold().as('time').addE('paid').from('buyer').to(V('hub')).property('time', select('time')).iterate()"
                            .formatted(first, first + 9));
        }
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        cluster.close();
    }

    @Test
    void streamsAListThatIsVisitedTwice() {
        assertThat(client.runQuery("g.V('hub').union(inE(), inE()).groupCount().by(label)"))
                .hasToString("[{\"paid\":%d}]".formatted(2 * DEGREE));
    }

    @Test
    void findsTheEdgesFromOneBuyerWithoutAScan() throws IOException {
        double keyReadCount = getKeyReadCount();
        assertThat(client.runQuery("g.V('hub').inE('paid').where(outV().hasId(7)).count()")
                        .get(0)
                        .asInt())
                .isEqualTo(DEGREE / BUYER_COUNT);
        assertThat(client.runQuery("g.V('hub').in().hasId(7).dedup().id()")).hasToString("[7]");
        assertThat(getKeyReadCount() - keyReadCount).isLessThan(50);
    }

    @Test
    void findsAShortestPathThroughTheHubWithoutAScan() throws IOException {
        double keyReadCount = getKeyReadCount();
        assertThat(client.runQuery("g.call('shortestPath', ['from': 7, 'to': 8]).unfold().id()"))
                .hasToString("[7,\"hub\",8]");
        assertThat(client.runQuery("g.call('shortestPath', ['from': 'hub', 'to': 'absent'])"))
                .isEmpty();
        assertThat(client.runQuery("g.call('shortestPath', ['from': 7, 'to': 8, 'maxDegree': 100])"))
                .isEmpty();
        assertThat(client.runQuery("g.V(7).repeat(both().dedup()).until(hasId(8)).path().count(local)"))
                .hasToString("[3]");
        assertThat(getKeyReadCount() - keyReadCount).isLessThan(50);
    }

    private static double getKeyReadCount() throws IOException {
        URI uri = URI.create("http://" + cluster.getCluster().getNode("front1").toAdminAddress() + "/metrics");
        try (InputStream metrics = uri.toURL().openStream()) {
            return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("stratagraph_front_key_reads_total "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
