package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.BulkWriter;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.history.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Empty, corrupt and full disks, one node at a time. The history checker looks for wrong answers meanwhile. */
record DiskFailures(ClusterUnderTest cluster, EventLog log, Random random) {
    private static final int CORRUPTION_COUNT = 5;
    private static final int FLIPS_PER_FILE = 4;
    private static final Duration SERVICE_TIME = Duration.ofSeconds(10);
    private static final Duration FULL_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int FILLING_UPDATE_COUNT = 50_000;

    void timeRebuilds() throws Exception {
        for (NodeRole role : List.of(NodeRole.STORAGE, NodeRole.INDEX)) {
            String name = cluster.getNames(role).getLast();
            log.addFigure(
                    "MiB on the disk of the %s node".formatted(role),
                    cluster.sumMetric("stratagraph_data_directory_bytes", List.of(name)) / (1 << 20));
            long startNanos = System.nanoTime();
            replaceDisk(name);
            log.addFigure("seconds to rebuild an empty %s node".formatted(role), EventLog.getSecondsSince(startNanos));
        }
    }

    /** The node may serve if it never reads the damaged bytes; otherwise it must exit and say why. */
    void corruptDisks(NodeRole role) throws Exception {
        String name = cluster.getNames(role).getLast();
        for (int i = 0; i < CORRUPTION_COUNT; i++) {
            // A graceful stop flushes the state store, and a crash leaves recent writes in the log only.
            if (i % 2 == 0) {
                cluster.getLauncher().stopNode(name);
            } else {
                cluster.killNodes(List.of(name));
            }
            try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(name))) {
                for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                    if (random.nextInt(3) == 0) {
                        flipBits(file);
                    }
                }
            }
            cluster.launchNodes(List.of(name));
            long startNanos = System.nanoTime();
            while (isRunning(name) && System.nanoTime() - startNanos < SERVICE_TIME.toNanos()) {
                Thread.sleep(POLL_INTERVAL);
            }
            log.addCount("corrupt %s disks: node %s".formatted(role, isRunning(name) ? "kept running" : "exited"), 1);
            if (!isRunning(name)) {
                checkLastMessage(name, "(corrupt|damaged).*empty");
            }
            replaceDisk(name);
            Thread.sleep(SERVICE_TIME.dividedBy(3));
        }
    }

    /** The node must exit when its disk is full, and recover from the same disk once it has space again. */
    void fillDisk(NodeRole role, Clients clients) throws Exception {
        String name = cluster.getNames(role).getLast();
        Path directory = cluster.getDataDirectory(name);
        cluster.killNodes(List.of(name));
        Commands.runTool("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory.toString());
        try {
            replaceDisk(name);
            Path filler = directory.resolve("filler");
            BulkWriter writer = clients.createBulkWriter();
            long startNanos = System.nanoTime();
            while (isRunning(name) && System.nanoTime() - startNanos < FULL_TIMEOUT.toNanos()) {
                // `cat` fails when no space is left.
                Commands.runTool("sh", "-c", "cat /dev/zero >>\"$0\" || true", filler.toString());
                writer.writeUpdates(FILLING_UPDATE_COUNT);
            }
            if (isRunning(name)) {
                log.reportViolation(
                        Promise.DISK_FAILURE,
                        "node=%s still runs after timeout=%s on a full disk".formatted(name, FULL_TIMEOUT));
            } else {
                log.addFigure(
                        "seconds until a %s node exits on a full disk".formatted(role),
                        EventLog.getSecondsSince(startNanos));
                checkLastMessage(name, "no space");
            }
            Files.delete(filler);
            cluster.launchNodes(List.of(name));
            cluster.waitUntilReady(List.of(name));
            Thread.sleep(SERVICE_TIME);
            cluster.runCommand("index", "verify").requireSuccess();
        } finally {
            cluster.killNodes(List.of(name));
            Commands.runTool("umount", "--lazy", directory.toString());
        }
        replaceDisk(name);
    }

    private void replaceDisk(String name) throws IOException, InterruptedException, TimeoutException {
        cluster.killNodes(List.of(name));
        cluster.emptyDisk(name);
        cluster.launchNodes(List.of(name));
        cluster.waitUntilReady(List.of(name));
    }

    /** Leaves out trailing zeros, which are the unused part of a preallocated file. */
    private void flipBits(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int usedLength = bytes.length;
        while (usedLength > 0 && bytes[usedLength - 1] == 0) {
            usedLength--;
        }
        for (int i = 0; i < FLIPS_PER_FILE && usedLength > 0; i++) {
            int offset = random.nextInt(usedLength);
            bytes[offset] = (byte) (bytes[offset] ^ (1 << random.nextInt(Byte.SIZE)));
        }
        Files.write(file, bytes);
        log.printEvent("  flipped bits in %s (%d bytes)".formatted(file, usedLength));
    }

    private void checkLastMessage(String name, String expectedPattern) throws IOException {
        String message = Files.readAllLines(cluster.getLauncher().getDirectory().resolve("logs/" + name + ".log"))
                .getLast();
        log.printEvent("  %s exited with: %s".formatted(name, message));
        if (!message.toLowerCase(Locale.ROOT).matches(".*out of service.*" + expectedPattern + ".*")) {
            log.reportViolation(
                    Promise.DISK_FAILURE,
                    "The last message of node=%s lacks pattern=%s: %s".formatted(name, expectedPattern, message));
        }
    }

    private boolean isRunning(String name) {
        return cluster.getLauncher().getNode(name).findProcess().isPresent();
    }
}
