package io.stratagraph.verification.cluster;

import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class DurabilityTest {
    private static final int WRITER_COUNT = 8;

    @Test
    void acknowledgedWritesSurviveKillOfEveryProcess(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory)) {
            cluster.applySchema(ConsistencyTest.SCHEMA);
            GraphTraversalSource writer = cluster.connect(0);
            writer.addV("merchant").property(T.id, "merchant").iterate();
            Set<String> acknowledged = ConcurrentHashMap.newKeySet();
            CountDownLatch progress = new CountDownLatch(1_000);
            try (ExecutorService threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
                for (int number = 0; number < WRITER_COUNT; number++) {
                    String prefix = "card-" + number + "-";
                    // Each writer ends with the exception of its first request after the kill.
                    threads.submit(() -> IntStream.iterate(0, sequence -> sequence + 1)
                            .forEach(sequence -> {
                                String id = prefix + sequence;
                                writer.addV("card")
                                        .property(T.id, id)
                                        .property("status", "new")
                                        .addE("paid")
                                        .to(V("merchant"))
                                        .iterate();
                                acknowledged.add(id);
                                progress.countDown();
                            }));
                }
                boolean progressed = progress.await(5, TimeUnit.MINUTES);
                cluster.getCluster().close();
                assertThat(progressed).isTrue();
            }

            TestCluster.restartWithStorageLoops(cluster.getCluster().getDirectory(), 3);

            GraphTraversalSource g = cluster.connect(1);
            List<Object> stored = g.V().hasLabel("card").id().toList();
            assertThat(stored).containsAll(acknowledged).hasSizeLessThanOrEqualTo(acknowledged.size() + WRITER_COUNT);
            assertThat(g.V("merchant").in("paid").id().toList()).containsExactlyInAnyOrderElementsOf(stored);
            assertThat(g.V().hasLabel("card").outE("paid").count().next()).isEqualTo(stored.size());
            assertThat(g.V().has("card", "status", "new").id().toList()).containsExactlyInAnyOrderElementsOf(stored);
            cluster.runSuccessfully("index", "verify");

            // A process restart does not wait for the node that is down.
            cluster.getCluster().killNode("storage3");
            cluster.getCluster().killNode("storage2");
            cluster.getCluster().startNode("storage2");
            assertThat(g.V().hasLabel("card")
                            .property("status", "checked")
                            .count()
                            .next())
                    .isEqualTo(stored.size());
        }
    }
}
