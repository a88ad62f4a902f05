package io.stratagraph.verification.cluster;

import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes a backup under load and restores it into a cluster of another size. */
@Tag("cluster")
class BackupTest {
    private static final String SCHEMA = """
            indexes:
              - {label: account, property: email, type: string, unique: true}
              - {label: account, property: sequence, type: long}
            edge_order:
              - {label: paid, property: sequence}
            """;

    @TempDir
    private Path directory;

    @Test
    void restoresEveryAcknowledgedWriteAndNoPartialTransaction() throws Exception {
        Path backup = directory.resolve("backup");
        int acknowledgedCount;
        String schema;
        List<?> sellerProperties;
        try (TestCluster source = TestCluster.start(directory.resolve("source"))) {
            source.applySchema(SCHEMA);
            schema = source.runSuccessfully("schema", "show");
            GraphTraversalSource g = source.connect(1);
            g.addV("seller")
                    .property(T.id, "seller")
                    .property(Cardinality.list, "alias", "a", "since", 2020)
                    .property(Cardinality.list, "alias", "a")
                    .addE("audits")
                    .to(V("seller"))
                    .property(T.id, "audit-1")
                    .iterate();
            sellerProperties = describeAliases(g);
            acknowledgedCount = createBackupUnderLoad(source, g, backup);
        }

        ClusterLayout layout = ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort());
        try (TestCluster target = TestCluster.start(directory.resolve("target"), layout)) {
            GraphTraversalSource g = target.connect(0);
            assertDamageIsRefused(target, backup);
            assertThat(g.V().count().next()).isZero();
            assertThat(target.runSuccessfully("schema", "show")).doesNotContain("email");

            target.runSuccessfully("backup", "restore", backup.toString());
            assertThat(target.runCommand("backup", "restore", backup.toString()).errorOutput())
                    .contains("is not empty");

            int lastSequence = (Integer) g.V("seller").values("last_sequence").next();
            List<Integer> expected =
                    IntStream.rangeClosed(1, lastSequence).boxed().toList();
            assertThat(lastSequence).isGreaterThanOrEqualTo(acknowledgedCount);
            assertThat(g.V().hasLabel("account").values("sequence").order().toList())
                    .isEqualTo(expected);
            assertThat(g.V("seller").inE("paid").values("sequence").order().toList())
                    .isEqualTo(expected);
            assertThat(describeAliases(g)).isEqualTo(sellerProperties);
            assertThat(g.E("audit-1").label().toList()).containsExactly("audits");
            assertThatThrownBy(() -> addPayment(g, 1)).hasMessageContaining("CONSTRAINT_VIOLATION");
            assertThat(target.runSuccessfully("schema", "show")).isEqualTo(schema);
            target.runSuccessfully("index", "verify");
        }
    }

    /** Returns the number of payments that were acknowledged before the backup began. */
    private static int createBackupUnderLoad(TestCluster source, GraphTraversalSource g, Path backup) throws Exception {
        AtomicBoolean isStopped = new AtomicBoolean();
        AtomicInteger paymentCount = new AtomicInteger();
        CountDownLatch warmUp = new CountDownLatch(200);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            while (!isStopped.get()) {
                addPayment(g, paymentCount.get() + 1);
                paymentCount.incrementAndGet();
                warmUp.countDown();
            }
        });
        assertThat(warmUp.await(1, TimeUnit.MINUTES)).isTrue();
        int acknowledgedCount = paymentCount.get();
        try {
            source.runSuccessfully("backup", "create", backup.toString());
        } finally {
            isStopped.set(true);
            writer.join();
        }
        return acknowledgedCount;
    }

    /** Writes to up to three partitions: the account, its unique claim and the seller. */
    private static void addPayment(GraphTraversalSource g, int sequence) {
        g.addV("account")
                .property("email", sequence + "@example.test")
                .property("sequence", sequence)
                .addE("paid")
                .property("sequence", sequence)
                .to(V("seller"))
                .inV()
                .property("last_sequence", sequence)
                .iterate();
    }

    private static List<?> describeAliases(GraphTraversalSource g) {
        return g.V("seller")
                .properties("alias")
                .project("id", "value", "meta")
                .by(T.id)
                .by(T.value)
                .by(__.valueMap())
                .toList();
    }

    private static void assertDamageIsRefused(TestCluster target, Path backup) throws IOException {
        for (String name : List.of("edges-00002.gz", "manifest.json", "SHA256SUMS")) {
            Path file = backup.resolve(name);
            byte[] original = Files.readAllBytes(file);
            byte[] damaged = original.clone();
            damaged[damaged.length / 2] ^= 1;
            Files.write(file, damaged);
            assertRefused(target, backup, "is damaged");
            Files.delete(file);
            assertRefused(target, backup, name);
            Files.write(file, original);
        }
    }

    private static void assertRefused(TestCluster target, Path backup, String expectedMessage) {
        TestCluster.CommandResult result = target.runCommand("backup", "restore", backup.toString());
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.errorOutput()).contains(expectedMessage);
    }
}
