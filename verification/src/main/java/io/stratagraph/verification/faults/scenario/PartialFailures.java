package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.LocalNode;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.Probe;
import io.stratagraph.verification.faults.client.Probe.RequestClass;
import io.stratagraph.verification.faults.client.Probe.Sample;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.cluster.SlowLink;
import io.stratagraph.verification.faults.history.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Breaks links, slows a node or cuts off zones for longer than the rebuild delay. While a majority of each partition is reachable
 * by some route, under 1% of the requests may fail after 3 s, p99 must be back within 10 s, and the status must name the cause.
 */
final class PartialFailures {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(21);
    private static final Duration FAILURE_GRACE = Duration.ofSeconds(3);
    private static final Duration STATUS_DELAY = Duration.ofSeconds(12);
    private static final Duration ZONE_INTERVAL = Duration.ofSeconds(5);
    private static final double MAX_FAILED_PERCENT = 1;
    private static final double MAX_RECOVERY_SECONDS = 10;

    /** Pauses the process for 80 ms of every 100 ms, as a small CPU quota does. */
    private static final String THROTTLE_SCRIPT =
            "while kill -s STOP $0; do sleep 0.08; kill -s CONT $0; sleep 0.02; done";

    private interface Action {
        void run() throws Exception;
    }

    private final ClusterUnderTest cluster;
    private final EventLog log;

    PartialFailures(ClusterUnderTest cluster, EventLog log) {
        this.cluster = cluster;
        this.log = log;
    }

    void cutFrontServersFromMetadataLeader(Clients clients) throws Exception {
        String name = cluster.findMetadataLeader();
        runFault(
                clients,
                "front servers cut from " + name,
                name + " runs, but [front",
                () -> cluster.blockTraffic(cluster.getNames(NodeRole.FRONT), List.of(name), false));
    }

    void cutLinkBetweenZones(Clients clients) throws Exception {
        List<List<String>> zones = listZones();
        runFault(
                clients,
                "link between two zones cut",
                "cannot reach it",
                () -> cluster.blockTraffic(zones.get(0), zones.get(1), false));
    }

    void cutLinkToMetadataLeader(Clients clients) throws Exception {
        String leader = cluster.findMetadataLeader();
        String name = cluster.getNames(NodeRole.STORAGE).getLast();
        runFault(
                clients,
                "%s cut from %s".formatted(name, leader),
                "%s runs, but [%s]".formatted(name, leader),
                () -> cluster.blockTraffic(List.of(leader), List.of(name), false));
    }

    void delayNode(Clients clients, String name, Duration delay) throws Exception {
        runFault(
                clients,
                "%s delayed by %d ms".formatted(name, delay.toMillis()),
                name + " gives up its leaderships",
                () -> cluster.findNetwork()
                        .orElseThrow()
                        .slowDown(
                                cluster.getLauncher().getNodes(),
                                (sender, _) -> sender.equals(name),
                                SlowLink.withDelay(delay)));
    }

    void throttleNode(Clients clients, String name) throws Exception {
        ProcessBuilder throttle = new ProcessBuilder(
                "sh",
                "-c",
                THROTTLE_SCRIPT,
                Long.toString(cluster.getLauncher().getNode(name).pid()));
        List<Process> processes = new ArrayList<>();
        try {
            runFault(
                    clients,
                    name + " without 80% of its CPU time",
                    name + " gives up its leaderships",
                    () -> processes.add(throttle.start()));
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
            cluster.sendSignal("CONT", List.of(name));
        }
    }

    /** The first zone has the metadata leader. Its replicas must not move into the other two. */
    void cutOffZonesInTurn(Clients clients) throws Exception {
        List<List<String>> zones = listZones();
        try (Probe probe = clients.startProbe()) {
            Thread.sleep(LatencyWindows.BASELINE);
            for (List<String> zone : zones.subList(0, 2)) {
                String fault = "zone of %s cut off".formatted(zone);
                probe.excludeFront(cluster.getNames(NodeRole.FRONT).stream()
                        .filter(zone::contains)
                        .findFirst()
                        .orElse(""));
                List<String> others = cluster.getAllNames().stream()
                        .filter(name -> !zone.contains(name))
                        .toList();
                observeFault(
                        probe,
                        fault,
                        () -> cluster.blockTraffic(zone, others, false),
                        () -> checkCutOffZone(fault, zone, others),
                        _ -> true);
                Thread.sleep(ZONE_INTERVAL);
            }
        }
    }

    /** Kills two nodes that share a partition. Searches need every partition; other requests need only that of their vertex. */
    void killMajorityOfSomePartitions(Clients clients) throws Exception {
        StatusReport before = fetchStatus(cluster.getNames(NodeRole.FRONT));
        List<String> names = before.partitions().stream()
                .map(partition -> partition.replicas().stream()
                        .filter(name -> !before.metadataPartition().replicas().contains(name))
                        .limit(2)
                        .toList())
                .filter(candidates -> candidates.size() == 2)
                .findFirst()
                .orElseThrow();
        List<StatusReport.Partition> lost = before.partitions().stream()
                .filter(partition -> partition.replicas().containsAll(names))
                .toList();
        List<Integer> lostIds =
                lost.stream().map(StatusReport.Partition::id).sorted().toList();
        String fault = "partitions %s without a majority".formatted(lostIds);
        try (Probe probe = clients.startProbe()) {
            Thread.sleep(LatencyWindows.BASELINE);
            observeFault(
                    probe,
                    fault,
                    () -> cluster.killNodes(names),
                    () -> requireNotice(fault, fetchStatus(cluster.getNames(NodeRole.FRONT)), "partitions=" + lostIds),
                    sample -> sample.requestClass() != RequestClass.SEARCH
                            && lost.stream()
                                    .noneMatch(partition -> partition.getSlots().containsSlot(probe.getSlot(sample))));
        } finally {
            cluster.launchNodes(names);
        }
    }

    /** No node may be down, and no replica may move. */
    private void runFault(Clients clients, String fault, String expectedNotice, Action injection) throws Exception {
        List<String> fronts = cluster.getNames(NodeRole.FRONT);
        StatusReport before = fetchStatus(fronts);
        try (Probe probe = clients.startProbe()) {
            Thread.sleep(LatencyWindows.BASELINE);
            observeFault(
                    probe,
                    fault,
                    injection,
                    () -> {
                        StatusReport status = fetchStatus(fronts);
                        requireNotice(fault, status, expectedNotice);
                        require(
                                listDownNodes(status).isEmpty()
                                        && status.attention().stream()
                                                .noneMatch(notice -> notice.contains("decommission")),
                                fault + ": the status takes a running node for stopped: " + status);
                    },
                    _ -> true);
        }
        require(listReplicas(fetchStatus(fronts)).equals(listReplicas(before)), fault + ": replicas have moved");
    }

    /** Heals the network afterwards, and checks the requests that {@code mustSucceed} accepts. */
    private void observeFault(
            Probe probe, String fault, Action injection, Action statusCheck, Predicate<Sample> mustSucceed)
            throws Exception {
        log.printEvent("fault " + fault);
        injection.run();
        long faultNanos = System.nanoTime();
        long endNanos = faultNanos + FAULT_DURATION.toNanos();
        try {
            Thread.sleep(STATUS_DELAY);
            statusCheck.run();
            Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
        } finally {
            cluster.findNetwork().ifPresent(network -> network.heal(false));
        }
        probe.waitForSamples(endNanos);
        for (RequestClass requestClass : RequestClass.values()) {
            List<Sample> samples =
                    probe.getSamples(requestClass, faultNanos + FAILURE_GRACE.toNanos(), endNanos).stream()
                            .filter(mustSucceed)
                            .toList();
            if (!samples.isEmpty()) {
                log.checkFigure(
                        "%s: %% of %s failed after 3 s".formatted(fault, requestClass),
                        100.0
                                * samples.stream()
                                        .filter(sample -> !sample.isOk())
                                        .count()
                                / samples.size(),
                        MAX_FAILED_PERCENT);
                log.checkFigure(
                        "%s: seconds until %s p99 is back".formatted(fault, requestClass),
                        new LatencyWindows(probe, requestClass, mustSucceed, faultNanos, endNanos, log)
                                .findSecondsUntilNormal(),
                        MAX_RECOVERY_SECONDS);
            }
        }
    }

    private void checkCutOffZone(String fault, List<String> zone, List<String> others)
            throws IOException, InterruptedException {
        List<String> downNames = listDownNodes(fetchStatus(others));
        require(downNames.equals(zone), "%s: the status has down nodes=%s".formatted(fault, downNames));
        List<String> unhealthyNames = cluster.getLauncher().getNodes().stream()
                .filter(node -> ClusterUnderTest.fetchAdminPage(node, "/health").isEmpty())
                .map(LocalNode::name)
                .sorted()
                .toList();
        require(unhealthyNames.equals(zone), "%s: /health fails on nodes=%s".formatted(fault, unhealthyNames));
    }

    private void requireNotice(String fault, StatusReport status, String expectedNotice) {
        status.attention().forEach(notice -> log.printEvent("  status: " + notice));
        require(
                status.attention().stream().anyMatch(notice -> notice.contains(expectedNotice)),
                "%s: the status lacks expected_notice=\"%s\"".formatted(fault, expectedNotice));
    }

    private void require(boolean isTrue, String violation) {
        if (!isTrue) {
            log.reportViolation(Promise.PROGRESS, violation);
        }
    }

    /** Returns the sorted node names of each zone, beginning with the zone of the metadata leader. */
    private List<List<String>> listZones() throws IOException, InterruptedException {
        StatusReport status = fetchStatus(cluster.getNames(NodeRole.FRONT));
        List<List<String>> zones = status.nodes().stream()
                .map(StatusReport.Node::zone)
                .distinct()
                .map(zone -> status.nodes().stream()
                        .filter(node -> node.zone().equals(zone))
                        .map(StatusReport.Node::name)
                        .sorted()
                        .toList())
                .sorted(Comparator.comparing(zone -> !zone.contains(status.metadataLeader())))
                .toList();
        if (zones.size() != 3) {
            throw new IllegalStateException("The scenario needs three zones, and the cluster has zones=" + zones);
        }
        return zones;
    }

    /** Asks the first front server among {@code names} once. */
    private StatusReport fetchStatus(List<String> names) throws IOException, InterruptedException {
        LocalNode front = cluster.getLauncher().getNodes(NodeRole.FRONT).stream()
                .filter(node -> names.contains(node.name()))
                .findFirst()
                .orElseThrow();
        String output = Commands.runStratagraph("cluster", "status", "--json", "--endpoint=" + front.toAddress())
                .requireSuccess()
                .output();
        return Json.MAPPER.readValue(output.substring(output.indexOf('{')), StatusReport.class);
    }

    private static List<String> listDownNodes(StatusReport status) {
        return status.nodes().stream()
                .filter(node -> node.state().equals("down"))
                .map(StatusReport.Node::name)
                .sorted()
                .toList();
    }

    private static List<Set<String>> listReplicas(StatusReport status) {
        return status.partitions().stream()
                .map(partition -> Set.copyOf(partition.replicas()))
                .toList();
    }
}
