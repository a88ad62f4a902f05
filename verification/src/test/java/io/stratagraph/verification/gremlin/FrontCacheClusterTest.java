package io.stratagraph.verification.gremlin;

import static org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality.single;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node option on real processes, whose lanes share the cache across threads. */
@Tag("cluster")
class FrontCacheClusterTest {
    private static final int WRITE_COUNT = 200;

    @Test
    void readsEachWriteOfAnotherFrontServerThroughTheCache(@TempDir Path directory) throws Exception {
        List<String> options = List.of("--lanes=2", "--front-cache-percent=10");
        ClusterLayout layout =
                new ClusterLayout(2, ClusterShape.of(1, 1, 1), TestCluster.findFreeBasePort(), 2_400L << 20, options);
        try (TestCluster cluster = TestCluster.start(directory, layout)) {
            GraphTraversalSource reader = cluster.connect(0);
            GraphTraversalSource writer = cluster.connect(1);
            writer.addV("account")
                    .property(T.id, "buyer")
                    .addV("account")
                    .property(T.id, "seller")
                    .iterate();

            for (long count = 1; count <= WRITE_COUNT; count++) {
                writer.V("seller")
                        .property(single, "count", count)
                        .addE("paid")
                        .from(__.V("buyer"))
                        .iterate();

                assertThat(reader.V("buyer").outE("paid").count().next()).isEqualTo(count);
                assertThat(reader.V("buyer")
                                .out("paid")
                                .limit(1)
                                .values("count")
                                .next())
                        .isEqualTo(count);
            }

            String metrics = HttpProbe.of(cluster.getCluster().getNode("front1").toAdminAddress())
                    .get("/metrics")
                    .body();
            assertThat(metrics).containsPattern("stratagraph_front_cache_hits_total [1-9]");
        }
    }
}
