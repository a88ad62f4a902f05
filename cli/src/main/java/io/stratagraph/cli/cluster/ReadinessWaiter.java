package io.stratagraph.cli.cluster;

import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Waits for local nodes to respond to {@code /health} with 200. */
final class ReadinessWaiter {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(5);
    private static final int LOG_TAIL_LINES = 12;
    private static final int NO_RESPONSE = -1;

    private ReadinessWaiter() {}

    /** Fails if another server responds in place of one of {@code stoppedNodes}, and so would make it look ready. */
    static void requireNoOtherServer(Path directory, List<LocalNode> stoppedNodes)
            throws IOException, InterruptedException {
        try (HttpClient http = AdminClient.createHttpBuilder().build()) {
            for (LocalNode node : stoppedNodes) {
                // A concurrent command that launches the node changes its pid before it releases the file's lock.
                if (readHealthStatus(http, node) != NO_RESPONSE
                        && ClusterFile.update(directory, cluster -> cluster)
                                .nodes()
                                .contains(node)) {
                    throw new CommandException(
                            "node=%s cannot start, because another server uses its port=%d. Stop that server or its cluster, or create a cluster with another --base-port"
                                    .formatted(node.name(), node.adminPort()));
                }
            }
        }
    }

    /** Fails with the end of a node's log as soon as that node's process has ended. Runs {@code stallCheck}, which may throw, every few seconds. */
    static void waitUntilReady(Path directory, List<LocalNode> nodes, Runnable stallCheck)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long checkNanos = startNanos;
        try (HttpClient http = AdminClient.createHttpBuilder().build()) {
            for (LocalNode node : nodes) {
                while (!isReady(http, node) && isListed(directory, node)) {
                    Thread.sleep(POLL_INTERVAL);
                    checkRunning(directory, nodes);
                    if (System.nanoTime() - checkNanos > STALL_CHECK_INTERVAL.toNanos()) {
                        stallCheck.run();
                        checkNanos = System.nanoTime();
                    }
                    if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                        throw createFailure(directory, node, "is not ready after " + TIMEOUT.toMinutes() + " minutes");
                    }
                }
            }
        }
        checkRunning(directory, nodes);
    }

    private static void checkRunning(Path directory, List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            if (node.findProcess().isEmpty() && isListed(directory, node)) {
                throw createFailure(directory, node, "exited");
            }
        }
    }

    /** A decommissioned node removes itself from the list before it exits. */
    private static boolean isListed(Path directory, LocalNode node) {
        return ClusterFile.read(directory).nodes().stream()
                .anyMatch(other -> other.name().equals(node.name()));
    }

    private static boolean isReady(HttpClient http, LocalNode node) throws InterruptedException {
        return readHealthStatus(http, node) == 200;
    }

    private static int readHealthStatus(HttpClient http, LocalNode node) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + node.toAdminAddress() + "/health"))
                .timeout(REQUEST_TIMEOUT)
                .build();
        try {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        } catch (IOException e) {
            return NO_RESPONSE;
        }
    }

    private static CommandException createFailure(Path directory, LocalNode node, String problem) throws IOException {
        Path logFile = NodeProcessBuilder.getLogFile(directory, node.name());
        List<String> lines = Files.readAllLines(logFile);
        return new CommandException("node=%s %s. %s ends with:%n%s"
                .formatted(
                        node.name(),
                        problem,
                        logFile,
                        String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()))));
    }
}
