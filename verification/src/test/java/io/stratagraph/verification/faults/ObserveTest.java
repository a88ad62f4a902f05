package io.stratagraph.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class ObserveTest {
    @Test
    void checksClusterAtGivenEndpoints(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
            StringWriter output = new StringWriter();
            int exitStatus = FaultRunCommand.createCommandLine()
                    .setOut(new PrintWriter(output))
                    .setErr(new PrintWriter(output))
                    .execute(
                            "observe",
                            "--endpoints=" + cluster.getEndpoint(0) + "," + cluster.getEndpoint(1),
                            "--output-directory=" + directory.resolve("output"),
                            "--clients=4",
                            "--rate=100",
                            "--duration=2");

            assertThat(exitStatus).as(output.toString()).isZero();
            assertThat(output.toString()).contains("writes OK", "reads OK", "PASSED");
        }
    }
}
