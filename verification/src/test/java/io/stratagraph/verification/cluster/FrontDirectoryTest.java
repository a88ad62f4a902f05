package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("cluster")
@Timeout(300)
class FrontDirectoryTest {
    /** The larger file is sparse, and fits no array. */
    @ParameterizedTest
    @ValueSource(longs = {7, 1L << 31})
    void frontServerServesDespiteADamagedFile(long fileBytes, @TempDir Path directory) throws Exception {
        try (TestCluster test =
                TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            LocalCluster cluster = test.getCluster();
            Path files = cluster.getDirectory()
                    .resolve(cluster.getNode("front1").dataDirectory())
                    .resolve("front/files");
            cluster.stopNode("front1");
            try (RandomAccessFile file =
                    new RandomAccessFile(files.resolve("expelled-nodes").toFile(), "rw")) {
                file.writeBytes("damaged");
                file.setLength(fileBytes);
            }

            cluster.startNode("front1");

            assertThat(test.connect(0).addV().count().next()).isOne();
        }
    }
}
