package io.stratagraph.verification.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loses acknowledged writes together with a majority of real processes, and checks the promises for later writes. */
@Timeout(300)
@Tag("cluster")
class MajorityLossTest {
    private static final int COUNT = 100;
    private static final String SCHEMA = """
            indexes:
              - {label: account, property: email, type: string, unique: true}
              - {label: account, property: status, type: string}
            edge_order:
              - {label: paid, property: amount}
            """;

    @TempDir
    private Path directory;

    @Test
    void searchFindsNewWriteAfterMajorityRestartsEmpty() throws Exception {
        try (TestCluster test = startCluster("cluster", 3, 3)) {
            LocalCluster cluster = test.getCluster();
            GraphTraversalSource g = loseRecentWrites(test);
            for (String name : List.of("storage1", "storage2")) {
                Path dataDirectory =
                        cluster.getDirectory().resolve(cluster.getNode(name).dataDirectory());
                Files.move(dataDirectory, directory.resolve(name));
                cluster.launchNode(name);
            }
            waitForStatus(test, "cluster recover --accept-data-loss");

            test.runSuccessfully("cluster", "recover", "--accept-data-loss");
            cluster.start();
            g.V("old0").property("status", "flagged").iterate();

            assertThat(g.V().has("account", "status", "flagged").id().toList()).containsExactly("old0");
            assertThat(g.V().has("account", "status", "new").count().next()).isEqualTo(COUNT - 1);
            test.runSuccessfully("index", "verify");
            test.runSuccessfully("graph", "verify");
        }
    }

    @Test
    void claimsAndEdgeHalvesAgreeAfterTwoOfFiveNodesAreDeclaredLost() throws Exception {
        Path backup = directory.resolve("backup");
        List<Object> edgeIds;
        try (TestCluster test = startCluster("source", 5, 3)) {
            GraphTraversalSource g = loseRecentWrites(test);

            waitForStatus(test, "unreachable nodes=[storage1, storage2]");

            test.runSuccessfully(
                    "node",
                    "decommission",
                    "storage1",
                    "storage2",
                    "--accept-data-loss",
                    "--directory=" + test.getCluster().getDirectory());
            test.getCluster().start();

            assertThat(g.V().count().next()).isStrictlyBetween((long) COUNT, 2L * COUNT);
            edgeIds = g.V().outE().id().toList();
            assertThat(g.V().inE().id().toList()).containsExactlyInAnyOrderElementsOf(edgeIds);
            assertThat(test.runSuccessfully("graph", "verify"))
                    .contains("Checked %d edge halves".formatted(2 * edgeIds.size()), "No differences");
            assertThat(test.runSuccessfully("graph", "repair", "--json")).contains("\"examples\":[]");
            assertOnlyUnownedEmailsAreFree(g);
            test.runSuccessfully("index", "verify");
            edgeIds = g.E().id().toList();
            test.runSuccessfully("backup", "create", backup.toString());
        }

        try (TestCluster target = startCluster("target", 1, 1)) {
            target.runSuccessfully("backup", "restore", backup.toString());

            GraphTraversalSource g = target.connect(0);
            assertThat(g.V().values("email").toList()).hasSize(2 * COUNT).doesNotHaveDuplicates();
            assertThat(g.E().id().toList()).containsExactlyInAnyOrderElementsOf(edgeIds);
        }
    }

    @Test
    void restartedFrontServerIgnoresADecommissionedMajority() throws Exception {
        try (TestCluster test = startCluster("cluster", 5, 3)) {
            LocalCluster cluster = test.getCluster();
            cluster.killNode("storage1");
            cluster.killNode("storage2");
            test.runSuccessfully("node", "decommission", "storage1", "storage2", "--accept-data-loss");
            Path file = cluster.getDirectory()
                    .resolve(cluster.getNode("front1").dataDirectory())
                    .resolve("front/files/expelled-nodes");
            while (!Files.exists(file)
                    || !Files.readString(file, ISO_8859_1).contains("storage1")
                    || !Files.readString(file, ISO_8859_1).contains("storage2")) {
                Thread.sleep(100);
            }
            for (String name : List.of("front1", "index1", "storage3", "storage4", "storage5")) {
                cluster.stopNode(name);
            }

            for (String name : List.of("storage1", "storage2", "front1")) {
                cluster.launchNode(name);
            }

            waitForOutput(test, "of voters=[storage3]", "schema", "show");
        }
    }

    @Test
    void lostNodesLeaveTheMetadataListBeforeTheirReplicasAreRebuilt() throws Exception {
        try (TestCluster test = startCluster("cluster", 3, 3)) {
            LocalCluster cluster = test.getCluster();
            cluster.killNode("storage2");
            cluster.killNode("storage3");
            waitForStatus(test, "unreachable nodes=[storage2, storage3]");

            waitForOutput(
                    test,
                    "cannot be rebuilt yet",
                    "node",
                    "decommission",
                    "storage2",
                    "storage3",
                    "--accept-data-loss",
                    "--directory=" + cluster.getDirectory());

            assertThat(listVoterNames(cluster)).containsExactly("storage1");
            waitForStatus(test, "list [storage1] instead");
            cluster.addNode(NodeRole.STORAGE);
            assertThat(listVoterNames(cluster)).containsExactly("storage1", "storage4");
        }
    }

    private static Stream<String> listVoterNames(LocalCluster cluster) {
        return ClusterFile.read(cluster.getDirectory()).metadataVoters().stream()
                .map(entry -> entry.substring(0, entry.indexOf('=')));
    }

    private TestCluster startCluster(String name, int storageCount, int replicaCount) throws Exception {
        return startWithoutRebuilds(directory.resolve(name), storageCount, replicaCount);
    }

    /** A rebuild of {@code storage3}, while a slow host keeps it down, would save the writes that are meant to be lost. */
    static TestCluster startWithoutRebuilds(Path clusterDirectory, int storageCount, int replicaCount)
            throws Exception {
        ClusterLayout layout =
                ClusterLayout.createSmall(1, storageCount, 1, replicaCount, TestCluster.findFreeBasePort());
        return TestCluster.start(
                clusterDirectory,
                new ClusterLayout(
                        layout.frontCount(),
                        layout.shape(),
                        layout.basePort(),
                        layout.memoryBytes(),
                        List.of("--rebuild-delay=300")));
    }

    /** Writes while {@code storage3} is down, kills {@code storage1} and {@code storage2}, and starts the former. */
    private static GraphTraversalSource loseRecentWrites(TestCluster test) throws Exception {
        test.applySchema(SCHEMA);
        GraphTraversalSource g = test.connect(0);
        IntStream.range(0, COUNT).forEach(number -> addAccount(g, "old" + number, "old" + number, number / 2));
        // A node becomes ready only once it has every earlier write.
        test.getCluster().stopNode("storage3");
        test.getCluster().startNode("storage3");
        test.getCluster().killNode("storage3");
        IntStream.range(0, COUNT).forEach(number -> addAccount(g, "recent" + number, "recent" + number, number));
        assertThat(g.V().has("account", "status", "new").count().next()).isEqualTo(2 * COUNT);
        test.getCluster().killNode("storage1");
        test.getCluster().killNode("storage2");
        test.getCluster().launchNode("storage3");
        return g;
    }

    private static void addAccount(GraphTraversalSource g, String id, String email, int payeeNumber) {
        g.addV("account")
                .property(T.id, id)
                .property("email", email)
                .property("status", "new")
                .addE("paid")
                .to(V("old" + payeeNumber))
                .property("amount", payeeNumber)
                .iterate();
    }

    private static void assertOnlyUnownedEmailsAreFree(GraphTraversalSource g) {
        Set<Object> ownedEmails = g.V().values("email").toSet();
        for (int number = 0; number < COUNT; number++) {
            String email = "recent" + number;
            if (ownedEmails.contains(email)) {
                assertThatThrownBy(() -> addAccount(g, "second-" + email, email, 0))
                        .hasMessageContaining("CONSTRAINT_VIOLATION");
            } else {
                addAccount(g, "second-" + email, email, 0);
            }
        }
    }

    static void waitForStatus(TestCluster test, String expected) throws InterruptedException {
        waitForOutput(test, expected, "cluster", "status");
    }

    private static void waitForOutput(TestCluster test, String expected, String... arguments)
            throws InterruptedException {
        while (!test.runCommand(arguments).toString().contains(expected)) {
            Thread.sleep(100);
        }
    }
}
