package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.Probe;
import io.stratagraph.verification.faults.client.Probe.RequestClass;
import io.stratagraph.verification.faults.client.Probe.Sample;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Kills, pauses or cuts off one node and measures the recovery as clients see it. The time until every register has taken a
 * write that was sent after the fault is an upper bound on the time without a leader; its resolution is the 0.2 s in
 * which the probe visits all registers.
 */
record NodeFailure(ClusterUnderTest cluster, EventLog log, Victim victim, Mode mode) implements Scenario {
    enum Victim {
        METADATA_LEADER,
        STORAGE,
        INDEX,
        FRONT;

        String pickNode(ClusterUnderTest cluster) throws IOException, InterruptedException {
            String metadataLeader = cluster.findMetadataLeader();
            return switch (this) {
                case METADATA_LEADER -> metadataLeader;
                case STORAGE ->
                    cluster.getNames(NodeRole.STORAGE).stream()
                            .filter(name -> !name.equals(metadataLeader))
                            .toList()
                            .getLast();
                case INDEX -> cluster.getNames(NodeRole.INDEX).getFirst();
                case FRONT -> cluster.getNames(NodeRole.FRONT).getLast();
            };
        }
    }

    enum Mode {
        KILL,
        PAUSE,
        ISOLATE,
        ISOLATE_FROM_STORAGE,
        BLOCK_INBOUND,
        BLOCK_OUTBOUND
    }

    private static final Duration HEALTH_CHECK_DELAY = Duration.ofSeconds(1);
    private static final int FAULT_SECONDS = 16;
    private static final double MAX_LEADERLESS_SECONDS = 1;
    private static final double MAX_RECOVERY_SECONDS = 3;

    static List<Scenario> createAll(ClusterUnderTest cluster, EventLog log, List<Victim> victims, List<Mode> modes) {
        return victims.stream()
                .flatMap(victim -> modes.stream().<Scenario>map(mode -> new NodeFailure(cluster, log, victim, mode)))
                .toList();
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        String name = victim.pickNode(cluster);
        String fault = mode + " " + victim;
        long faultNanos;
        long endNanos;
        Probe probe = clients.startProbe();
        try (probe) {
            Thread.sleep(LatencyWindows.BASELINE);
            log.printEvent("fault %s %s".formatted(fault, name));
            failNode(name);
            faultNanos = System.nanoTime();
            Thread.sleep(HEALTH_CHECK_DELAY);
            probe.excludeFront(name);
            Thread.sleep(Duration.ofSeconds(FAULT_SECONDS).minus(HEALTH_CHECK_DELAY));
            endNanos = System.nanoTime();
        } finally {
            cluster.findNetwork().ifPresent(network -> network.heal(false));
            cluster.sendSignal("CONT", List.of(name));
            cluster.launchNodes(List.of(name));
        }
        Map<Integer, Long> firstWriteNanos = probe.getSamples(RequestClass.WRITE, faultNanos, endNanos).stream()
                .collect(Collectors.toMap(
                        Sample::register, sample -> sample.isOk() ? sample.endNanos() : endNanos, Math::min));
        long lastNanos = firstWriteNanos.values().stream().max(Long::compare).orElse(endNanos);
        log.checkFigure(
                fault + ": seconds until every key is writable",
                (lastNanos - faultNanos) / 1e9,
                MAX_LEADERLESS_SECONDS);
        for (RequestClass requestClass : RequestClass.values()) {
            log.checkFigure(
                    "%s: seconds until %s p99 is back".formatted(fault, requestClass),
                    new LatencyWindows(probe, requestClass, faultNanos, endNanos, log).findSecondsUntilNormal(),
                    MAX_RECOVERY_SECONDS);
        }
    }

    private void failNode(String name) throws IOException, InterruptedException {
        List<String> storage = cluster.getNames(NodeRole.STORAGE);
        switch (mode) {
            case KILL -> cluster.sendSignal("KILL", List.of(name));
            case PAUSE -> cluster.sendSignal("STOP", List.of(name));
            case ISOLATE -> cluster.blockTraffic(List.of(name), cluster.getAllNames(), false);
            case ISOLATE_FROM_STORAGE -> cluster.blockTraffic(List.of(name), storage, false);
            case BLOCK_INBOUND -> cluster.blockTraffic(cluster.getAllNames(), List.of(name), true);
            case BLOCK_OUTBOUND -> cluster.blockTraffic(List.of(name), cluster.getAllNames(), true);
        }
    }
}
