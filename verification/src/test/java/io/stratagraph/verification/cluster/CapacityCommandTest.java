package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class CapacityCommandTest {
    @TempDir
    private Path directory;

    @TempDir
    private Path logDirectory;

    @AfterEach
    void checkThatTheClusterIsRemoved() {
        assertThat(directory).isEmptyDirectory();
        assertThat(ProcessHandle.allProcesses()
                        .map(process -> process.info().commandLine().orElse("")))
                .noneMatch(commandLine -> commandLine.contains("--cluster-directory=" + directory));
    }

    @Test
    void reportsTheCostsOfTheWindowedMixOnACopyOfTheLoadedCluster(@TempDir Path parentDirectory) throws IOException {
        Path loadedDirectory = parentDirectory.resolve("loaded");
        CommandResult result = runCapacity(
                "--mix=windowed", "--loaded-directory=" + loadedDirectory, "--log-directory=" + logDirectory);
        assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
        JsonNode root = Json.MAPPER.readTree(result.output());
        JsonNode report = root.at("/rates/0/report");
        assertThat(root.path("final_check_count").asInt()).isEqualTo(100);
        assertThat(report.at("/categories/write/count").asInt()).isEqualTo(60);
        assertThat(report.path("cpu_micros_per_operation").fieldNames())
                .toIterable()
                .containsExactly("front", "index", "storage");
        assertThat(report.at("/events_per_operation/frames").asDouble()).isPositive();
        assertThat(logDirectory.resolve("storage1.log")).isNotEmptyFile();
        assertThat(result.errorOutput()).containsOnlyOnce("The graph is already loaded");
        assertThat(ClusterFile.read(loadedDirectory).nodeArguments()).isEmpty();
    }

    @Test
    void reportsWhyANodeDoesNotStart() {
        CommandResult result = runCapacity("--node-option=--no-such-option");
        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput()).contains("`cluster start` ended with exitStatus=1");
    }

    @Test
    void refusesCoresThatTheHostLacks() {
        CommandResult result = runCapacity("--server-cores=9999");
        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.errorOutput()).contains("--server-cores has cores=9999");
    }

    private CommandResult runCapacity(String... options) {
        Stream<String> common = Stream.of(
                "bench",
                "capacity",
                "--json",
                "--rates=59",
                "--duration=4",
                "--warm-up=0",
                "--edges=2000",
                "--final-checks=100",
                "--timeout-ms=30000",
                "--max-stolen-percent=100",
                "--front=1",
                "--storage=1",
                "--index=1",
                "--cluster-option=--replicas=1",
                "--cluster-option=--memory-mib=2000",
                "--node-option=--warm-up=0",
                "--directory=" + directory,
                "--base-port=" + TestCluster.findFreeBasePort());
        return TestCluster.runWithoutEndpoint(Stream.concat(common, Stream.of(options)));
    }
}
