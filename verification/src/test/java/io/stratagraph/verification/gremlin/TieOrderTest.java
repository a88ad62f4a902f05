package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sort gives one sequence, whatever range follows it and whichever path runs it. */
@Tag("cluster")
class TieOrderTest {
    /** Above the limit up to which storage sorts edges without an edge order. */
    private static final int EDGE_COUNT = 2_500;

    private static final int VERTEX_COUNT = 1_250;
    private static final int PAGE_COUNT = 10;

    /** Under an edge order, these equal values are in different lists, or in different parts of one. */
    private static final List<Object> AMOUNTS = List.of(
            0,
            0L,
            0.0,
            -0.0,
            0f,
            2,
            Date.from(Instant.EPOCH),
            Instant.EPOCH.atOffset(ZoneOffset.UTC),
            Instant.EPOCH.atOffset(ZoneOffset.MIN),
            Instant.EPOCH.atOffset(ZoneOffset.MAX));

    private static TestCluster cluster;
    private static GraphTraversalSource g;

    @BeforeAll
    static void loadGraph(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("""
                indexes:
                  - {label: account, property: risk, type: long}
                  - {label: account, property: zone, type: long}
                  - {label: account, properties: [tier, zone], types: [long, long]}
                  - {element: edge, label: sent, properties: [rank, serial], types: [long, long]}
                  - {label: plan, property: price, type: double}
                edge_order:
                  - {label: paid, property: amount}
                """);
        g = cluster.connect(0);
        Random random = new Random(1);
        g.addV("hub").property(T.id, "hub").iterate();
        List<Map<Object, Object>> vertices = IntStream.range(0, VERTEX_COUNT)
                .mapToObj(id -> Map.<Object, Object>of(
                        T.id,
                        id,
                        T.label,
                        "account",
                        "risk",
                        random.nextInt(3),
                        "zone",
                        random.nextInt(10),
                        "tier",
                        id % 3))
                .toList();
        g.inject(vertices).unfold().mergeV().iterate();
        for (String label : List.of("sent", "paid")) {

            for (Object amount : AMOUNTS) {
                g.V().hasLabel("account")
                        .limit(EDGE_COUNT / AMOUNTS.size())
                        .addE(label)
                        .to(__.V("hub"))
                        .property("amount", amount)
                        .property("rank", AMOUNTS.indexOf(amount) % 3)
                        .property("serial", AMOUNTS.indexOf(amount))
                        .iterate();
            }
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"sent, asc", "sent, desc", "paid, asc", "paid, desc", "paid sent, asc", "paid sent, desc"})
    void pagesThroughEdges(String labels, Order order) {
        assertOneSequence(
                source -> source.V("hub").inE(labels.split(" ")).order().by("amount", order));
    }

    /** A narrow filter selects the index on {@code zone}, and a wide one the index on {@code risk}. */
    @ParameterizedTest
    @CsvSource({"1, asc", "1, desc", "10, asc", "10, desc"})
    void pagesThroughVertices(int zoneCount, Order order) {
        assertOneSequence(source ->
                source.V().has("account", "zone", P.lt(zoneCount)).order().by("risk", order));
    }

    /** These indexes list equal values in the order of their second component. */
    @ParameterizedTest
    @CsvSource({"asc", "desc"})
    void pagesByTheFirstComponentOfACompositeIndex(Order order) {
        assertOneSequence(source -> source.V().hasLabel("account").order().by("tier", order));
        assertOneSequence(source -> source.E().hasLabel("sent").order().by("rank", order));
    }

    @Test
    void pagesThroughNumbersThatAreEqualAfterRounding() {
        List<Object> prices = List.of(19.99f, 19.99, new BigDecimal("19.99"), 16_777_217, 16_777_216f, 16_777_216);
        g.inject(Collections.nCopies(25, prices))
                .unfold()
                .unfold()
                .as("price")
                .addV("plan")
                .property("price", __.select("price"))
                .addE("billed")
                .to(__.V(0))
                .property("price", __.select("price"))
                .iterate();

        for (Order order : List.of(Order.asc, Order.desc)) {
            assertOneSequence(source -> source.V().hasLabel("plan").order().by("price", order));
            assertOneSequence(source -> source.V(0, 1).inE("billed").order().by("price", order));
        }
    }

    private static void assertOneSequence(Function<GraphTraversalSource, GraphTraversal<?, ?>> sort) {
        List<Object> expected = sort.apply(g).id().toList();
        assertThat(expected).hasSizeGreaterThan(100);
        assertPages(sort, g, expected);
        assertPages(sort, g.withSideEffect("unused", 0), expected);

        Transaction transaction = g.tx();
        GraphTraversalSource inTransaction = transaction.begin();
        try {
            // These writes change no value, but the transaction now merges the elements from its write set.
            inTransaction
                    .V("hub")
                    .inE()
                    .limit(20)
                    .property("amount", __.values("amount"))
                    .outV()
                    .property("risk", __.values("risk"))
                    .iterate();
            assertPages(sort, inTransaction, expected);
        } finally {
            transaction.rollback();
        }
    }

    private static void assertPages(
            Function<GraphTraversalSource, GraphTraversal<?, ?>> sort,
            GraphTraversalSource source,
            List<Object> expected) {
        int pageSize = expected.size() / PAGE_COUNT;
        for (int low = 0; low < expected.size(); low += pageSize) {
            int high = Math.min(low + pageSize, expected.size());
            assertThat(sort.apply(source).range(low, high).id().toList())
                    .as("range(%d, %d)", low, high)
                    .isEqualTo(expected.subList(low, high));
        }
    }
}
