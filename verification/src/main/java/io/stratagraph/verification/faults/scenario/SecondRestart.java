package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.LocalNode;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.Probe;
import io.stratagraph.verification.faults.client.Probe.RequestClass;
import io.stratagraph.verification.faults.client.Probe.Sample;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Kills and restarts one of three storage nodes while another is down. Writes must resume, unless {@code rollsBackDisk}. Needs a
 * cluster without proxies, in which a node's port shows when it has started.
 */
record SecondRestart(ClusterUnderTest cluster, EventLog log, boolean rollsBackDisk) implements Scenario {
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(3);
    private static final Duration OBSERVATION = Duration.ofSeconds(8);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final double MAX_RESUME_SECONDS = 2;

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        List<String> storage = cluster.getNames(NodeRole.STORAGE);
        String name = storage.getFirst();
        long launchNanos;
        long startNanos;
        long endNanos;
        Probe probe = clients.startProbe();
        try (probe) {
            cluster.killNodes(List.of(storage.getLast()));
            if (rollsBackDisk) {
                cluster.saveDisk(name);
            }
            Thread.sleep(STEP_INTERVAL);
            log.printEvent("fault restart of %s without %s, rolls_back_disk=%s"
                    .formatted(name, storage.getLast(), rollsBackDisk));
            cluster.killNodes(List.of(name));
            if (rollsBackDisk) {
                cluster.restoreDisk(name);
            }
            launchNanos = System.nanoTime();
            cluster.launchNodes(List.of(name));
            waitUntilListening(cluster.getLauncher().getNode(name));
            startNanos = System.nanoTime();
            Thread.sleep(OBSERVATION);
            endNanos = System.nanoTime();
            cluster.launchNodes(storage);
        }
        Map<Integer, Long> firstWriteNanos = probe.getSamples(RequestClass.WRITE, launchNanos, endNanos).stream()
                .collect(Collectors.toMap(
                        Sample::register,
                        sample -> sample.isOk() ? Math.min(sample.endNanos(), endNanos) : endNanos,
                        Math::min));
        if (rollsBackDisk) {
            log.checkFigure(
                    "keys written with a rolled-back disk",
                    (double) firstWriteNanos.values().stream()
                            .filter(nanos -> nanos < endNanos)
                            .count(),
                    0);
        } else {
            long lastNanos =
                    firstWriteNanos.values().stream().max(Long::compare).orElse(endNanos);
            log.addFigure("seconds from the launch until every key is writable", (lastNanos - launchNanos) / 1e9);
            log.checkFigure(
                    "seconds from the open port until every key is writable",
                    (lastNanos - startNanos) / 1e9,
                    MAX_RESUME_SECONDS);
        }
    }

    private static void waitUntilListening(LocalNode node) throws InterruptedException {
        while (node.findProcess().isPresent()) {
            try (Socket _ = new Socket(InetAddress.ofLiteral(LocalNode.HOST), node.port())) {
                return;
            } catch (IOException e) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
