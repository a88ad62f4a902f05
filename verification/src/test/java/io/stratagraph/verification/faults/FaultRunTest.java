package io.stratagraph.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Tag("cluster")
class FaultRunTest {
    @Test
    void promisesHoldThroughDiskLossPartitionsAndCrashesWithTlsAndBackup(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        String report = runFaults(
                directory,
                "--duration=25",
                "--tls",
                "--node-option=--storage-loops=2",
                "--faults=empty_and_pause_storage,partition_within_storage,roll_back_and_restart_storage");

        assertThat(report)
                .contains("backups restored and checked")
                .containsPattern("races of searching writes with a winner +[1-9]");
    }

    @Test
    void promisesHoldAgainAfterAcceptedLossOfMajority(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        runFaults(directory, "--no-proxies", "--scenario=empty_majority");
    }

    private static String runFaults(Path directory, String... faultOptions) {
        Stream<String> options = Stream.of(
                "--directory=" + directory.resolve("cluster"),
                "--base-port=" + TestCluster.findFreeBasePort(),
                "--front=2",
                "--storage=3",
                "--index=2",
                "--memory-mib=3000",
                "--clients=12",
                "--rate=200");
        StringWriter output = new StringWriter();
        int exitStatus = FaultRunCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(options, Stream.of(faultOptions)).toArray(String[]::new));
        assertThat(exitStatus).as(output.toString()).isZero();
        assertThat(output.toString()).contains("writes OK", "reads OK", "PASSED");
        return output.toString();
    }
}
