package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
@Timeout(300)
class FrontDirectoryTest {
    @Test
    void frontServerServesDespiteADamagedFile(@TempDir Path directory) throws Exception {
        try (TestCluster test =
                TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            LocalCluster cluster = test.getCluster();
            Path files = cluster.getDirectory()
                    .resolve(cluster.getNode("front1").dataDirectory())
                    .resolve("front/files");
            cluster.stopNode("front1");
            Files.writeString(files.resolve("expelled-nodes"), "damaged");

            cluster.startNode("front1");

            assertThat(test.connect(0).addV().count().next()).isOne();
        }
    }
}
