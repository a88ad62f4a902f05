package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.ClusterShape;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Takes the largest values, ids and names, and very many words, labels and unique values, through their whole life on small heaps. */
@Tag("cluster")
@Tag("large")
@Timeout(900)
class LargestShapesTest {
    private static final String LONG_ID = "i".repeat(1000);
    private static final String LONG_NAME = "n".repeat(1024);
    private static final String LARGE_VALUE = "x".repeat(1_040_000);
    private static final int LARGE_VALUE_COUNT = 15;
    private static final int WORDS_PER_TEXT = 140_000;
    private static final int TEXT_COUNT = 3;
    private static final int UNIQUE_VALUE_COUNT = 50_000;
    private static final int LABEL_COUNT = 20_000;
    private static final int SMALL_PROPERTY_COUNT = 5_000;
    private static final String SCHEMA = """
            indexes:
              - {label: item, property: text, type: text}
              - {label: item, property: serial, type: long, unique: true}
              - {label: item, property: page0, type: string, unique: true}
            edge_order:
              - {label: paid, property: feature7}
            """;

    private TestCluster cluster;
    private GraphTraversalSource g;

    @AfterEach
    void stopCluster() throws InterruptedException {
        cluster.close();
    }

    @Test
    void everyStepEndsAndNoNodeExits(@TempDir Path directory) throws Exception {
        connect(TestCluster.start(
                directory,
                new ClusterLayout(
                        1,
                        ClusterShape.of(1, 1, 1),
                        TestCluster.findFreeBasePort(),
                        3_800L << 20,
                        List.of("--lanes=2"))));
        writeShapes();
        checkShapes();
        cluster.applySchema(SCHEMA);
        checkShapes();
        checkIndexes();

        String backup = directory.resolve("backup").toString();
        cluster.runSuccessfully("backup", "create", backup);
        g.V().id().toList().forEach(id -> cluster.runSuccessfully("vertex", "drop", (String) id));
        assertThat(g.V().count().next()).isZero();
        cluster.runSuccessfully("backup", "restore", backup);
        cluster.close();
        connect(TestCluster.restartWithOption(cluster.getCluster().getDirectory()));
        checkShapes();
        checkIndexes();

        cluster.applySchema(SCHEMA + "expiry: [{element: vertex, label: item, property: at, after: 1d}]");
        while (g.V().count().next() > 0) {
            Thread.sleep(200);
        }
        assertThat(g.E().count().next()).isZero();
        cluster.runSuccessfully("graph", "verify");
        for (String node : List.of("front1", "storage1", "index1")) {
            assertThat(cluster.getCluster().getDirectory().resolve("logs/" + node + ".log"))
                    .content()
                    .doesNotContain("OutOfMemoryError");
        }
    }

    private void connect(TestCluster started) {
        cluster = started;
        g = cluster.connect(0);
    }

    private void writeShapes() {
        List.of(LONG_ID, "words", "serials")
                .forEach(id -> g.addV("item")
                        .property(T.id, id)
                        .property("at", 1_500_000_000L)
                        .iterate());
        GraphTraversal<?, ?> vertex =
                g.inject(LARGE_VALUE).as("value").V(LONG_ID).property(LONG_NAME, 1);
        GraphTraversal<?, ?> edge =
                g.inject(LARGE_VALUE).as("value").V(LONG_ID).addE("paid").to(__.V("words"));
        for (int index = 0; index < LARGE_VALUE_COUNT; index++) {
            vertex.property("page" + index, __.select("value"));
            edge.property("page" + index, __.select("value"));
        }
        vertex.iterate();
        edge.property("feature7", 1).iterate();

        Map<Object, Object> features = new HashMap<>(Map.of("page0", LARGE_VALUE));
        IntStream.range(0, SMALL_PROPERTY_COUNT).forEach(index -> features.put("feature" + index, index));
        g.V(LONG_ID).addE("paid").to(__.V(LONG_ID)).property(features).iterate();
        List<String> labels = IntStream.range(0, LABEL_COUNT)
                .mapToObj(index -> index == 0 ? LONG_NAME : "label" + index)
                .toList();
        g.inject(labels)
                .unfold()
                .as("label")
                .addE(__.select("label"))
                .from(__.V("serials"))
                .to(__.V("words"))
                .iterate();

        for (int index = 0; index < TEXT_COUNT; index++) {
            String text = IntStream.range(index * WORDS_PER_TEXT, (index + 1) * WORDS_PER_TEXT)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(" "));
            g.V("words").property(Cardinality.list, "text", text).iterate();
        }
        g.inject(LongStream.range(0, UNIQUE_VALUE_COUNT).boxed().toList())
                .unfold()
                .as("serial")
                .V("serials")
                .property(Cardinality.list, "serial", __.select("serial"))
                .iterate();
    }

    private void checkShapes() {
        assertThat(g.V(LONG_ID).properties().count().next()).isEqualTo(LARGE_VALUE_COUNT + 2);
        assertThat(g.V(LONG_ID)
                        .outE("paid")
                        .order()
                        .by("feature7", Order.asc)
                        .map(__.properties().count())
                        .toList())
                .containsExactly(LARGE_VALUE_COUNT + 1L, SMALL_PROPERTY_COUNT + 1L);
        assertThat(g.V("words").inE().count().next()).isEqualTo(LABEL_COUNT + 1);
        assertThat(g.V().has("item", "serial", UNIQUE_VALUE_COUNT - 1).id().toList())
                .containsExactly("serials");
        assertThat(g.V().has("item", "page0", LARGE_VALUE).id().toList()).containsExactly(LONG_ID);
    }

    private void checkIndexes() {
        assertThat(g.call("search", Map.of("label", "item", "property", "text", "words", "400000"))
                        .id()
                        .toList())
                .containsExactly("words");
        cluster.runSuccessfully("index", "verify");
        cluster.runSuccessfully("graph", "verify");
    }
}
