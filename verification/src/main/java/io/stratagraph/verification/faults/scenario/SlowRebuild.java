package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.verification.faults.client.BulkWriter;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.Probe;
import io.stratagraph.verification.faults.client.Probe.RequestClass;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.ProxyNetwork;
import io.stratagraph.verification.faults.cluster.SlowLink;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Rebuilds an empty storage node over a slow link. Each replica must need one snapshot, and no request may fail. */
record SlowRebuild(ClusterUnderTest cluster, EventLog log, Clients clients) {
    private static final int LINK_MEGABITS_PER_SECOND = 50;
    /** So slow that the transfers outlast the writes. */
    private static final int CONGESTED_MEGABITS_PER_SECOND = 2;

    private static final int LOG_LIMIT_MULTIPLE = 3;
    private static final String TRANSFER_START = "Sending a snapshot";
    private static final String TRANSFER_END = "has installed the snapshot";
    private static final int TIMEOUT_SECONDS = 600;
    private static final long WRITE_STEP_BYTES = 32L << 20;

    /** With {@code exceedsLogLimit}, the link is repaired once the leaders have written several times their log limit. */
    void rebuildNode(boolean exceedsLogLimit) throws Exception {
        List<String> storage = cluster.getNames(NodeRole.STORAGE);
        String name = storage.getLast();
        String fault = "rebuild " + (exceedsLogLimit ? "beyond the log limit" : "over a slow link");
        ProxyNetwork network = cluster.findNetwork().orElseThrow();
        BulkWriter writer = clients.createBulkWriter();
        writer.writeLargeValues(2 * RaftOptions.DEFAULT.retainedLogBytes());
        double replicaCount = countReplicas(name);
        long earlierTransferCount = countLines(storage, TRANSFER_START);
        long earlierInstallCount = countLines(storage, TRANSFER_END);
        cluster.getLauncher().stopNode(name);
        cluster.emptyDisk(name);
        log.printEvent("fault %s of %s".formatted(fault, name));
        long startNanos = System.nanoTime();
        Probe probe = clients.startProbe();
        try (probe) {
            cluster.launchNodes(List.of(name));
            limitBandwidth(network, name, exceedsLogLimit ? CONGESTED_MEGABITS_PER_SECOND : LINK_MEGABITS_PER_SECOND);
            if (exceedsLogLimit) {
                writer.writeLargeValues(LOG_LIMIT_MULTIPLE * RaftOptions.DEFAULT.maxRetainedLogBytes());
                log.addFigure(fault + ": seconds until the link is repaired", EventLog.getSecondsSince(startNanos));
                log.checkFigure(
                        fault + ": transfers that ended before the writes",
                        (double) (countLines(storage, TRANSFER_END) - earlierInstallCount),
                        replicaCount - 1);
                network.heal(false);
                while (ClusterUnderTest.fetchAdminPage(cluster.getLauncher().getNode(name), "/health")
                                .isEmpty()
                        && EventLog.getSecondsSince(startNanos) < TIMEOUT_SECONDS) {
                    writer.writeLargeValues(WRITE_STEP_BYTES);
                }
            }
            cluster.waitUntilReady(List.of(name));
            log.addFigure(fault + ": seconds until ready", EventLog.getSecondsSince(startNanos));
        } finally {
            network.heal(false);
        }
        log.checkFigure(
                fault + ": snapshot transfers",
                (double) (countLines(storage, TRANSFER_START) - earlierTransferCount),
                replicaCount);
        log.addFigure(fault + ": retries of large writes", writer.getRetryCount());
        for (RequestClass requestClass : RequestClass.values()) {
            List<Probe.Sample> samples = probe.getSamples(requestClass, startNanos, System.nanoTime());
            log.checkFigure(
                    "%s: %s failed".formatted(fault, requestClass),
                    (double) samples.stream().filter(sample -> !sample.isOk()).count(),
                    0);
            log.addFigure("%s: %s p99 ms".formatted(fault, requestClass), LatencyWindows.computeP99(samples));
        }
    }

    private void limitBandwidth(ProxyNetwork network, String name, int megabitsPerSecond) throws IOException {
        network.slowDown(
                cluster.getLauncher().getNodes(),
                (_, receiver) -> receiver.equals(name),
                SlowLink.withBandwidth(megabitsPerSecond));
    }

    private double countReplicas(String name) throws IOException, InterruptedException {
        return Json.MAPPER.treeToValue(cluster.getStatus(), StatusReport.class).nodes().stream()
                .filter(node -> node.name().equals(name))
                .mapToInt(StatusReport.Node::replicaCount)
                .sum();
    }

    private long countLines(List<String> names, String text) throws IOException {
        long count = 0;
        for (String name : names) {
            count += Files.readAllLines(cluster.getLauncher().getDirectory().resolve("logs/" + name + ".log")).stream()
                    .filter(line -> line.contains(text))
                    .count();
        }
        return count;
    }
}
