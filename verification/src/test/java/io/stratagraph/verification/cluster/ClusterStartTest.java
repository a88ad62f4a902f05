package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster start} on an existing directory. */
@Tag("cluster")
class ClusterStartTest {
    @Test
    void appliesOrRefusesEveryOption(@TempDir Path directory) throws Exception {
        int basePort = TestCluster.findFreeBasePort();
        Path userFile = directory.resolve("users");
        UserFile.write(userFile, List.of(new UserFile.User("ann", Role.ADMIN, PasswordHash.create("test-password"))));
        String usersOption = "--node-option=--users=" + userFile;
        try (TestCluster cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, basePort))) {
            cluster.getCluster().addNode(NodeRole.FRONT);

            assertThat(runStart(
                                    cluster,
                                    "--front=1",
                                    "--storage=1",
                                    "--replicas=1",
                                    "--base-port=" + basePort,
                                    "--memory-mib=1800")
                            .exitStatus())
                    .isZero();
            assertThat(runStart(cluster, "--front=2").exitStatus()).isZero();
            for (String option : List.of(
                    "--front",
                    "--storage",
                    "--index",
                    "--replicas",
                    "--index-replicas",
                    "--partitions",
                    "--base-port")) {
                assertFailure(runStart(cluster, option + "=7"), 2, option + "=7 cannot be applied");
            }
            assertFailure(
                    TestCluster.runWithoutEndpoint(Stream.of(
                            "cluster",
                            "start",
                            "--directory=" + directory.resolve("second"),
                            "--front=1",
                            "--storage=1",
                            "--index=1",
                            "--replicas=1",
                            "--memory-mib=1800",
                            "--base-port=" + basePort)),
                    1,
                    "another server uses its port");
            assertFailure(runStart(cluster, usersOption), 1, "cluster stop");
            assertFailure(runStart(cluster, "--node=front1", "--memory-mib=2000"), 1, "cluster stop");

            cluster.getCluster().stop();
            assertFailure(runStart(cluster, "--node-option=--misspelled"), 1, "keeps its earlier options");
            assertThat(runStart(cluster, usersOption).exitStatus()).isZero();
            assertFailure(cluster.runCommand("schema", "show"), 1, "password is missing");

            cluster.getCluster().stop();
            assertThat(runStart(cluster, "--node-option=--lanes=1", "--memory-mib=2048")
                            .exitStatus())
                    .isZero();
            assertFailure(cluster.runCommand("schema", "show"), 1, "password is missing");
            assertThat(cluster.getCluster().getDirectory().resolve("cluster.json"))
                    .content()
                    .contains("--lanes=1", String.valueOf(2048L << 20));
        }
    }

    @Test
    void copyOfADirectoryDoesNotControlTheOriginal(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(
                directory.resolve("original"), ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            Path file = cluster.getCluster().getDirectory().resolve(ClusterFile.NAME);
            Path copy = Files.createDirectory(directory.resolve("copy"));
            Files.copy(file, copy.resolve(ClusterFile.NAME));

            assertFailure(
                    TestCluster.runWithoutEndpoint(Stream.of("cluster", "start", "--directory=" + copy)),
                    1,
                    "another server uses its port");
            assertFailure(
                    TestCluster.runWithoutEndpoint(
                            Stream.of("cluster", "add", "--role=storage", "--directory=" + copy)),
                    1,
                    "another server uses its port");
            assertThat(LocalCluster.open(copy).getNodes()).hasSize(3);
            assertThat(TestCluster.runWithoutEndpoint(Stream.of("cluster", "stop", "--directory=" + copy))
                            .output())
                    .startsWith("Stopped no node");
            assertThat(cluster.getCluster().getNodes())
                    .allMatch(node -> node.findProcess().isPresent());

            Path hiddenFile = Files.move(file, directory.resolve("hidden"));
            try {
                assertThat(LocalCluster.open(copy).getNodes())
                        .as("a directory that was moved keeps its processes")
                        .allMatch(node -> node.findProcess().isPresent());
            } finally {
                Files.move(hiddenFile, file);
            }
        }
    }

    private static CommandResult runStart(TestCluster cluster, String... options) {
        return TestCluster.runWithoutEndpoint(Stream.concat(
                Stream.of(
                        "cluster",
                        "start",
                        "--directory=" + cluster.getCluster().getDirectory()),
                Stream.of(options)));
    }

    private static void assertFailure(CommandResult result, int expectedStatus, String expectedText) {
        assertThat(result.errorOutput()).contains(expectedText);
        assertThat(result.exitStatus()).isEqualTo(expectedStatus);
    }
}
