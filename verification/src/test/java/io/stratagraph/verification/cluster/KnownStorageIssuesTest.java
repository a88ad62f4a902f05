package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.client.AdminClient;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behavior for one of the README's known issues, and fails the build once it passes. */
@Tag("cluster")
@Timeout(300)
class KnownStorageIssuesTest {
    @TempDir
    private Path directory;

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsATransactionWholeWhenAMajorityIsLost() throws Exception {
        try (TestCluster test = startCluster(5)) {
            LocalCluster cluster = test.getCluster();
            GraphTraversalSource g = test.connect(0);
            cluster.killNode("storage3");
            g.addV().repeat(__.addV()).times(199).iterate();
            cluster.killNode("storage1");
            cluster.killNode("storage2");
            cluster.launchNode("storage3");
            MajorityLossTest.waitForStatus(test, "unreachable nodes=[storage1, storage2]");

            test.runCommand(
                    "node",
                    "decommission",
                    "storage1",
                    "storage2",
                    "--accept-data-loss",
                    "--directory=" + cluster.getDirectory());
            cluster.start();

            assertThat(g.V().count().next()).isIn(0L, 200L);
        }
    }

    /** No known issue: the restarted majority is that of the metadata partition, so it waits. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void losesNoWriteWhenOneMachineReturnsFromAMemorySnapshot() throws Exception {
        try (TestCluster test = startCluster(3)) {
            restartWithoutLastWrites(test, "storage1", "storage2", "storage3");

            MajorityLossTest.waitForStatus(test, "run `node decommission storage1`");

            assertThat(test.runCommand("query", "g.V().count()").errorOutput()).startsWith("RETRYABLE");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void hasOneOwnerForValuesThatTheFirstReleaseToldApart() throws Exception {
        try (TestCluster test = StoredClusters.startCopy(StoredEqualValuesTest.FIXTURE, directory)) {
            assertThat(test.connect(0).V().has("ledger", "balance", 0).count().next())
                    .isOne();
        }
    }

    /**
     * Writes 200 vertices while {@code laggingName} is down, and then leaves {@code stoppedName} down. {@code restoredName} returns as
     * from a memory snapshot, which restores a data directory together with its restart record.
     */
    private void restartWithoutLastWrites(TestCluster test, String stoppedName, String restoredName, String laggingName)
            throws Exception {
        LocalCluster cluster = test.getCluster();
        Path dataDirectory =
                cluster.getDirectory().resolve(cluster.getNode(restoredName).dataDirectory());
        Path restartRecord;
        try (DirectoryStream<Path> records = Files.newDirectoryStream(
                Path.of("/dev/shm"),
                "stratagraph-%s-%s-*"
                        .formatted(
                                new AdminClient(test.getEndpoint(0))
                                        .bindToCluster()
                                        .getClusterId(),
                                restoredName))) {
            restartRecord = records.iterator().next();
        }
        cluster.stopNode(restoredName);
        PathUtils.copyDirectory(dataDirectory, Files.createDirectory(directory.resolve("snapshot")));
        byte[] oldRecord = Files.readAllBytes(restartRecord);
        cluster.startNode(restoredName);
        cluster.killNode(laggingName);
        test.connect(0).addV().repeat(__.addV()).times(199).iterate();
        cluster.killNode(stoppedName);
        cluster.killNode(restoredName);

        PathUtils.deleteDirectory(dataDirectory);
        Files.move(directory.resolve("snapshot"), dataDirectory);
        Files.write(restartRecord, oldRecord);
        cluster.launchNode(restoredName);
        cluster.launchNode(laggingName);
    }

    private TestCluster startCluster(int storageCount) throws Exception {
        return MajorityLossTest.startWithoutRebuilds(directory, storageCount, 3);
    }
}
