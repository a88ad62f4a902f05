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
import java.util.stream.Stream;

/**
 * Kills or pauses one node and measures the recovery as clients see it. The time until every register has taken a
 * write that was sent after the fault is an upper bound on the time without a leader; its resolution is the 0.2 s in
 * which the probe visits all registers.
 */
record NodeFailure(ClusterUnderTest cluster, EventLog log, Victim victim, String signal) implements Scenario {
    enum Victim {
        METADATA_LEADER,
        STORAGE,
        INDEX,
        FRONT
    }

    private static final Duration HEALTH_CHECK_DELAY = Duration.ofSeconds(1);
    private static final int FAULT_SECONDS = 16;
    private static final double MAX_LEADERLESS_SECONDS = 1;
    private static final double MAX_RECOVERY_SECONDS = 3;

    static List<Scenario> createAll(ClusterUnderTest cluster, EventLog log) {
        return Stream.of(Victim.values())
                .flatMap(victim -> Stream.of("KILL", "STOP")
                        .<Scenario>map(signal -> new NodeFailure(cluster, log, victim, signal)))
                .toList();
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        String name = pickNode();
        String fault = signal + " " + victim;
        long faultNanos;
        long endNanos;
        Probe probe = clients.startProbe();
        try (probe) {
            Thread.sleep(LatencyWindows.BASELINE);
            log.printEvent("fault %s %s".formatted(fault, name));
            cluster.sendSignal(signal, List.of(name));
            faultNanos = System.nanoTime();
            Thread.sleep(HEALTH_CHECK_DELAY);
            probe.excludeFront(name);
            Thread.sleep(Duration.ofSeconds(FAULT_SECONDS).minus(HEALTH_CHECK_DELAY));
            endNanos = System.nanoTime();
        } finally {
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

    private String pickNode() throws IOException, InterruptedException {
        String metadataLeader = cluster.getStatus().required("metadata_leader").asText();
        return switch (victim) {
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
