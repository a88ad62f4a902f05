package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.ClusterShape;
import java.nio.file.Path;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs jobs on vertices that are each permitted, and together far exceed the memory of a node. */
@Tag("cluster")
@Tag("large")
@Timeout(240)
class LargeVertexJobsTest {
    @TempDir
    private Path directory;

    @Test
    void restoresVerticesOfTwelveMegabytes() throws Exception {
        String backup = directory.resolve("backup").toString();
        try (TestCluster cluster = startCluster()) {
            GraphTraversalSource g = cluster.connect(0);
            addVertices(g, 16, 12, 1_000_000);
            cluster.runSuccessfully("backup", "create", backup);
            g.V().id().toList().forEach(id -> g.V(id).drop().iterate());

            cluster.runSuccessfully("backup", "restore", backup);

            assertThat(g.V().count().next()).isEqualTo(16);
            assertThat(cluster.getCluster().getDirectory().resolve("logs/front1.log"))
                    .content()
                    .doesNotContain("OutOfMemoryError");
        }
    }

    @Test
    void writesComponentNamesToLargeVertices() throws Exception {
        try (TestCluster cluster = startCluster()) {
            GraphTraversalSource g = cluster.connect(0);
            addVertices(g, 1_000, 1, 120_000);
            g.V(0L).as("vertex").addE("uses").to("vertex").iterate();

            cluster.runSuccessfully("components", "--edge-labels=uses", "--min-size=1", "--write-property=ring");

            assertThat(g.V().has("ring").count().next()).isEqualTo(1_000);
        }
    }

    private TestCluster startCluster() throws Exception {
        return TestCluster.start(
                directory,
                new ClusterLayout(
                        1,
                        ClusterShape.of(1, 1, 1),
                        TestCluster.findFreeBasePort(),
                        2_000L << 20,
                        List.of("--lanes=2")));
    }

    private static void addVertices(GraphTraversalSource g, int vertexCount, int propertyCount, int valueLength) {
        for (long id = 0; id < vertexCount; id++) {
            g.addV().property(T.id, id).iterate();
            for (int index = 0; index < propertyCount; index++) {
                g.V(id).property("text" + index, "x".repeat(valueLength)).iterate();
            }
        }
    }
}
