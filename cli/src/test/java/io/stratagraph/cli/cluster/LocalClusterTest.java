package io.stratagraph.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @Test
    void findsItsDataAfterTheDirectoryIsMoved(@TempDir Path parent) throws IOException {
        LocalCluster.create(parent.resolve("old"), ClusterLayout.createSmall(1, 1, 1, 1, 8182));
        Path moved = Files.move(parent.resolve("old"), parent.resolve("new")).toRealPath();
        assertThat(LocalCluster.open(moved).getNode("storage1").dataDirectory())
                .isEqualTo(moved.resolve("storage1").toString());
    }
}
