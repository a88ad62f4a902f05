package io.stratagraph.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FaultRunTest {
    @Test
    void promisesHoldThroughDiskLossPartitionsAndCrashes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        StringWriter output = new StringWriter();
        int exitStatus = FaultRunCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(
                        "--directory=" + directory.resolve("cluster"),
                        "--base-port=" + TestCluster.findFreeBasePort(),
                        "--front=2",
                        "--storage=3",
                        "--index=2",
                        "--memory-mib=3000",
                        "--clients=12",
                        "--rate=200",
                        "--duration=25",
                        "--faults=empty_and_pause_storage,partition_within_storage,roll_back_and_restart_storage");

        assertThat(exitStatus).as(output.toString()).isZero();
        assertThat(output.toString()).contains("writes OK", "reads OK", "PASSED");
    }
}
