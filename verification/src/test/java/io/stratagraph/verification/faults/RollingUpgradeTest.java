package io.stratagraph.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.FrontConnections;
import io.stratagraph.verification.faults.cluster.ClusterOptions;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.scenario.EventLog;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Rolls real processes under load to the release of {@code next-release.patch}, back, forward again, and finalizes. */
@EnabledOnOs(OS.LINUX)
@Tag("cluster")
@Tag("slow")
class RollingUpgradeTest {
    private static final Path PATCH_FILE = Path.of("next-release.patch").toAbsolutePath();
    private static final String CLASS_PATH = System.getProperty("java.class.path");
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    /** The nodes that restart together: one of each role. */
    private static final List<List<String>> RESTART_BATCHES = List.of(
            List.of("storage1", "index1", "front1"), List.of("storage2", "index2", "front2"), List.of("storage3"));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private volatile boolean isFinished;

    @Test
    void servesThroughUpgradeAndRollbackAndRefusesOlderReleaseAfterFinalization() throws Exception {
        String nextClassPath = compileNextRelease() + File.pathSeparator + CLASS_PATH;
        ClusterOptions options = CommandLine.populateCommand(
                new ClusterOptions(),
                "--directory=" + directory.resolve("cluster"),
                "--base-port=" + TestCluster.findFreeBasePort(),
                "--front=2",
                "--storage=3",
                "--index=2",
                "--memory-mib=3000",
                "--no-proxies");
        StringWriter output = new StringWriter();
        EventLog log = new EventLog(new PrintWriter(output));
        try (ClusterUnderTest cluster = ClusterUnderTest.start(options);
                FrontConnections connections = new FrontConnections(cluster);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Round.applySchema(cluster, directory);
            Clients clients = CommandLine.populateCommand(new ClientOptions(), "--clients=6", "--rate=100")
                    .startClients(connections, "upgrade", Clients.Mix.ALL, 1);
            Future<Long> writeCount = executor.submit(() -> writeWithRetries(connections));
            FaultRound round = new FaultRound(cluster, clients, log);
            try {
                round.run((_, _) -> upgradeCluster(cluster, nextClassPath), Duration.ZERO, false);
            } finally {
                isFinished = true;
                clients.stop();
            }
            round.checkHistory(directory.resolve("history.jsonl.gz"));
            assertThat(writeCount.get()).isPositive();
            round.checkIndexConvergence();
            assertThat(connections.submit(
                            0,
                            EmptyGraph.instance()
                                    .traversal()
                                    .V()
                                    .hasLabel("retried")
                                    .count()))
                    .containsExactly(writeCount.get());
        }
        assertThat(log.getViolationCount()).as(output.toString()).isZero();
    }

    private void upgradeCluster(ClusterUnderTest cluster, String nextClassPath) throws Exception {
        restartNodes(cluster, RESTART_BATCHES.subList(0, 1), nextClassPath);
        assertThat(cluster.runCommand("cluster", "upgrade", "finalize").output())
                .contains("6=[", "Upgrade the older ones");
        assertThat(cluster.runCommand("cluster", "status").output())
                .contains("1-5", "1-6", "An upgrade is in progress");
        restartNodes(cluster, RESTART_BATCHES.subList(1, 3), nextClassPath);
        restartNodes(cluster, RESTART_BATCHES, CLASS_PATH);
        restartNodes(cluster, RESTART_BATCHES, nextClassPath);
        assertThat(cluster.runCommand("cluster", "upgrade", "finalize").output())
                .contains("Feature version 6 is active");
        // The second run changes nothing, and waits for a heartbeat, whose response announces the new map to each node.
        cluster.runCommand("cluster", "upgrade", "finalize").requireSuccess();

        List<String> names = RESTART_BATCHES.getFirst();
        cluster.stopNodesWhenAllowed(names, RETRY_TIMEOUT);
        List<String> files = describeFiles(cluster.getDataDirectory("storage1"), cluster.getDataDirectory("index1"));
        for (String name : names) {
            assertThat(startNodes(cluster, List.of(name), CLASS_PATH)).isNotZero();
            assertThat(cluster.getLauncher().getDirectory().resolve("logs/" + name + ".log"))
                    .content()
                    .contains("has featureVersion=6, but the release of node=%s supports featureVersions=1-5"
                            .formatted(name));
        }
        assertThat(describeFiles(cluster.getDataDirectory("storage1"), cluster.getDataDirectory("index1")))
                .isEqualTo(files);
        assertThat(startNodes(cluster, names, nextClassPath)).isZero();
    }

    private void restartNodes(ClusterUnderTest cluster, List<List<String>> batches, String classPath) throws Exception {
        for (List<String> names : batches) {
            cluster.stopNodesWhenAllowed(names, RETRY_TIMEOUT);
            assertThat(startNodes(cluster, names, classPath))
                    .as("start of %s; see %s", names, directory)
                    .isZero();
        }
    }

    /** Returns the exit status of {@code cluster start} with the release of {@code classPath}. */
    private int startNodes(ClusterUnderTest cluster, List<String> names, String classPath) throws Exception {
        List<Process> commands = new ArrayList<>();
        for (String name : names) {
            commands.add(Commands.createStratagraphProcess(
                            List.of("-XX:TieredStopAtLevel=1", "-Dstratagraph.node.classpath=" + classPath),
                            List.of(
                                    "cluster",
                                    "start",
                                    "--directory=" + cluster.getLauncher().getDirectory(),
                                    "--node=" + name))
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("start-" + name + ".log").toFile())
                    .start());
        }
        return commands.stream()
                .mapToInt(command -> command.onExit().join().exitValue())
                .max()
                .orElseThrow();
    }

    /** Repeats each write with its idempotency key on the next front server, and returns the number of writes. */
    private long writeWithRetries(FrontConnections connections) throws Exception {
        long writeCount = 0;
        long successNanos = System.nanoTime();
        for (int attempt = 0; ; attempt++) {
            GraphTraversalSource source =
                    EmptyGraph.instance().traversal().with("idempotencyKey", "write" + writeCount);
            try {
                connections.submit(
                        attempt % connections.getFrontCount(),
                        source.addV("retried").count());
                writeCount++;
                successNanos = System.nanoTime();
                if (isFinished) {
                    return writeCount;
                }
            } catch (ExecutionException | TimeoutException | RuntimeException e) {
                if (System.nanoTime() - successNanos > RETRY_TIMEOUT.toNanos()) {
                    throw e;
                }
            }
            Thread.sleep(20);
        }
    }

    private Path compileNextRelease() throws Exception {
        Path root = directory.resolve("next-release");
        List<String> sources = new ArrayList<>(Files.readAllLines(PATCH_FILE).stream()
                .filter(line -> line.startsWith("--- a/"))
                .map(line -> line.substring("--- a/".length()))
                .toList());
        // This class inlines the patched wire version.
        sources.add("runtime/src/main/java/io/stratagraph/runtime/net/Handshake.java");
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", root.toString()));
        for (String source : sources) {
            Files.createDirectories(root.resolve(source).getParent());
            arguments.add(
                    Files.copy(Path.of("..", source), root.resolve(source)).toString());
        }
        Commands.runTool("patch", "--force", "-p1", "--directory=" + root, "--input=" + PATCH_FILE);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        return root;
    }

    /** Lists the path, size and modification time of each file that has content. */
    private static List<String> describeFiles(Path... directories) throws IOException {
        List<String> descriptions = new ArrayList<>();
        for (Path root : directories) {
            try (Stream<Path> paths = Files.walk(root)) {
                paths.sorted()
                        .map(Path::toFile)
                        .filter(file -> file.isFile() && file.length() > 0)
                        .forEach(file -> descriptions.add(file + " " + file.length() + " " + file.lastModified()));
            }
        }
        return descriptions;
    }
}
