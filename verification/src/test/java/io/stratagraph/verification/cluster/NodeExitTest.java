package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.verification.faults.cluster.Commands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class NodeExitTest {
    @Test
    void logsTheSignalThatEndsANodeAndSurvivesAHangup(@TempDir Path directory) throws Exception {
        try (TestCluster cluster =
                TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            LocalCluster nodes = cluster.getCluster();
            Commands.runTool("sh", "-c", "kill -HUP " + nodes.getNode("front1").pid());
            assertThat(cluster.runSuccessfully("query", "g.V().count()")).isEqualTo("0\n");

            assertThat(readLogAfterSignal(nodes, "front1", "TERM"))
                    .contains("Exiting: received signal=SIGTERM")
                    .doesNotContain("SIGHUP");
            assertThat(readLogAfterSignal(nodes, "storage1", "KILL")).endsWith("was ended by signal=SIGKILL\n");
        }
    }

    @Test
    void namesACorruptFileInItsLastMessage(@TempDir Path directory) throws Exception {
        try (TestCluster cluster =
                TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            LocalCluster nodes = cluster.getCluster();
            nodes.stopNode("storage1");
            Files.writeString(
                    nodes.getDirectory()
                            .resolve(nodes.getNode("storage1").dataDirectory())
                            .resolve("files/identity"),
                    "garbage");

            assertThatThrownBy(() -> nodes.startNode("storage1")).hasMessageContaining("file=identity is corrupt");
        }
    }

    private static String readLogAfterSignal(LocalCluster cluster, String name, String signal) throws Exception {
        ProcessHandle process = cluster.getNode(name).findProcess().orElseThrow();
        ProcessHandle monitor = process.parent().orElseThrow();
        Commands.runTool("sh", "-c", "kill -%s %d".formatted(signal, process.pid()));
        monitor.onExit().get(2, TimeUnit.MINUTES);
        return Files.readString(cluster.getDirectory().resolve("logs").resolve(name + ".log"));
    }
}
