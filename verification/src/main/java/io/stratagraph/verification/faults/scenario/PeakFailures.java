package io.stratagraph.verification.faults.scenario;

import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.contention.ContentionBenchmarks;
import io.stratagraph.bench.contention.ContentionReport;
import io.stratagraph.bench.contention.PacedStream;
import io.stratagraph.bench.report.Latencies;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.ProxyNetwork;
import io.stratagraph.verification.faults.cluster.SlowLink;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.NodeFailure.Victim;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;

/** The scenarios that send the benchmark's traffic at a share of the cluster's capacity, and limit each of its seconds. */
public final class PeakFailures {
    private static final double PEAK_SHARE = 0.7;
    private static final double ZONE_FAILURE_SHARE = 0.5;
    private static final int RETRY_COUNT = 3;
    private static final int WARM_UP_SECONDS = 30;
    private static final int PAUSE_SECONDS = 30;
    private static final int MAX_SCENARIO_SECONDS = 180;
    private static final int MAX_SECONDS_PER_RESTART = 60;
    private static final int MAX_NODE_RECOVERY_SECONDS = 2;
    private static final int MAX_ZONE_RECOVERY_SECONDS = 5;
    private static final int OVERLOAD_FACTOR = 3;
    private static final int OVERLOAD_SECONDS = 20;
    private static final int OVERLOAD_LATENCY_MILLIS = 100;
    private static final int OUTAGE_SECONDS = 60;
    private static final int MAX_REBOOT_RECOVERY_SECONDS = 10;
    private static final int INCREMENTS_PER_SECOND = 1000;
    private static final Duration ONE_WAY_DELAY = Duration.ofMillis(10);
    private static final double MAX_FAILURE_PERCENT = Math.nextDown(1.0);

    private final ClusterUnderTest cluster;
    private final EventLog log;
    private final int capacity;
    private boolean isWarm;

    /** {@code capacity} is the result of {@code bench capacity} for the cluster, in operations per second. */
    public PeakFailures(ClusterUnderTest cluster, EventLog log, int capacity) {
        this.cluster = cluster;
        this.log = log;
        this.capacity = capacity;
    }

    void killNode(Victim victim) throws Exception {
        killNode(formatVictim(victim), () -> victim.pickNode(cluster), false);
    }

    void killFrontServer() throws Exception {
        killNode("front", () -> cluster.getNames(NodeRole.FRONT).getLast(), true);
    }

    /** If the kill {@code closesClientConnections}, their open writes have an unknown outcome, and clients cannot retry those. */
    private void killNode(String label, Callable<String> nodePicker, boolean closesClientConnections) throws Exception {
        try (PeakTraffic traffic = startTraffic("kill_" + label, PEAK_SHARE, MAX_SCENARIO_SECONDS)) {
            List<String> names = List.of(nodePicker.call());
            int killSecond = traffic.beginEvent("kill " + names);
            cluster.killNodes(names);
            traffic.waitUntilSecond(killSecond + PeakTraffic.getObservationSeconds(MAX_NODE_RECOVERY_SECONDS));
            traffic.beginEvent("launch");
            int readySecond = launchAndWait(traffic, names);
            TrafficWindows windows = traffic.finishAfter(LatencyWindows.NORMAL_WINDOW_COUNT);
            traffic.checkFigure("failed", windows.countFailures(closesClientConnections ? killSecond + 1 : 0), 0);
            traffic.checkRecovery("kill", killSecond, MAX_NODE_RECOVERY_SECONDS);
            traffic.summarizeSeconds("ready", readySecond);
        }
    }

    void pauseNode(Victim victim) throws Exception {
        try (PeakTraffic traffic = startTraffic("pause_" + formatVictim(victim), PEAK_SHARE, MAX_SCENARIO_SECONDS)) {
            List<String> names = List.of(victim.pickNode(cluster));
            int pauseSecond = traffic.beginEvent("pause " + names);
            cluster.sendSignal("STOP", names);
            traffic.waitUntilSecond(pauseSecond + PAUSE_SECONDS);
            int resumeSecond = traffic.beginEvent("resume");
            cluster.sendSignal("CONT", names);
            TrafficWindows windows = traffic.finishAfter(PeakTraffic.getObservationSeconds(MAX_NODE_RECOVERY_SECONDS));
            traffic.checkFigure("failed", windows.countFailures(0), 0);
            traffic.checkRecovery("pause", pauseSecond, MAX_NODE_RECOVERY_SECONDS);
            traffic.checkRecovery("resume", resumeSecond, MAX_NODE_RECOVERY_SECONDS);
        }
    }

    void killZone() throws Exception {
        try (PeakTraffic traffic = startTraffic("zone", ZONE_FAILURE_SHARE, MAX_SCENARIO_SECONDS)) {
            List<String> names = pickZone();
            int killSecond = traffic.beginEvent("kill " + names);
            cluster.killNodes(names);
            traffic.waitUntilSecond(killSecond + PeakTraffic.getObservationSeconds(MAX_ZONE_RECOVERY_SECONDS));
            int launchSecond = traffic.beginEvent("launch");
            int readySecond = launchAndWait(traffic, names);
            TrafficWindows windows = traffic.finishAfter(LatencyWindows.NORMAL_WINDOW_COUNT);
            traffic.checkFigure("failed_%", windows.findMaxFailurePercent(killSecond + 2), MAX_FAILURE_PERCENT);
            traffic.checkRecovery("kill", killSecond, MAX_ZONE_RECOVERY_SECONDS);
            traffic.checkFigure("failed_at_return", windows.countFailures(launchSecond), 0);
            traffic.summarizeSeconds("ready", readySecond);
        }
    }

    void restartNodesInTurn(NodeRole role) throws Exception {
        List<String> names = cluster.getNames(role);
        try (PeakTraffic traffic =
                startTraffic("rolling_" + role, PEAK_SHARE, MAX_SECONDS_PER_RESTART * (names.size() + 1))) {
            for (String name : names) {
                traffic.beginEvent("stop " + name);
                cluster.stopNodesWhenAllowed(List.of(name), Duration.ofSeconds(MAX_SECONDS_PER_RESTART));
                launchAndWait(traffic, List.of(name));
            }
            TrafficWindows windows = traffic.finishAfter(LatencyWindows.NORMAL_WINDOW_COUNT);
            traffic.checkFigure("failed", windows.countFailures(0), 0);
            traffic.checkFigure("slow_s", windows.findLongestSlowInterval(), 2);
            traffic.summarizeSeconds("worst", windows.findWorstSecond());
        }
    }

    void restartAllNodes() throws Exception {
        try (PeakTraffic traffic = startTraffic("full_restart", PEAK_SHARE, MAX_SCENARIO_SECONDS)) {
            traffic.beginEvent("kill and launch all nodes");
            cluster.killNodes(cluster.getAllNames());
            int readySecond = launchAndWait(traffic, cluster.getAllNames());
            TrafficWindows windows = traffic.finishAfter(5 + 2 * LatencyWindows.NORMAL_WINDOW_COUNT);
            traffic.checkFigure("failed_%", windows.findMaxFailurePercent(readySecond + 5), MAX_FAILURE_PERCENT);
            traffic.summarizeSeconds("ready", readySecond);
            traffic.summarizeSeconds("limit", readySecond + 5);
        }
    }

    /** Sends each request once, since retries would multiply the offered load. */
    void overloadCluster() throws Exception {
        PeakTraffic.Load load =
                new PeakTraffic.Load(computeRate(PEAK_SHARE), OVERLOAD_FACTOR * capacity, 0, 3 * OVERLOAD_SECONDS);
        try (PeakTraffic traffic = startTraffic("overload", load)) {
            int startSecond = traffic.beginEvent("raise the rate to " + load.maxRate());
            traffic.setRate(load.maxRate());
            traffic.waitUntilSecond(startSecond + OVERLOAD_SECONDS);
            int endSecond = traffic.beginEvent("lower the rate to " + load.rate());
            traffic.setRate(load.rate());
            TrafficWindows windows = traffic.finishAfter(PeakTraffic.getObservationSeconds(2));
            double timelyRate = windows.computeRateWithin(OVERLOAD_LATENCY_MILLIS, startSecond, endSecond);
            traffic.checkFigure("missing_capacity_%", 100 - 100 * timelyRate / capacity, 10);
            traffic.checkRecovery("end", endSecond, 2);
            traffic.summarizeSeconds("middle", startSecond + OVERLOAD_SECONDS / 2);
        }
    }

    /** Adds the delay to every link between two nodes, so the traffic's own p99 has no limit. */
    void incrementCounter() throws Exception {
        ProxyNetwork network = cluster.findNetwork()
                .orElseThrow(() -> new IllegalStateException("A delay needs a cluster that was started with proxies"));
        try (PeakTraffic traffic = startTraffic("counter", PEAK_SHARE, MAX_SCENARIO_SECONDS);
                StockSender sender = new StockSender(cluster.toServers(), 4)) {
            int delaySecond = traffic.beginEvent("delay all links by " + ONE_WAY_DELAY);
            network.slowDown(cluster.getLauncher().getNodes(), (_, _) -> true, SlowLink.withDelay(ONE_WAY_DELAY));
            ContentionReport report;
            try {
                report = ContentionBenchmarks.runCounter(sender, new PacedStream(INCREMENTS_PER_SECOND, 5, 20));
            } finally {
                network.heal(false);
            }
            traffic.finishAfter(1);
            log.printEvent(report.formatText());
            report.wrongAnswers().forEach(answer -> log.reportViolation(Promise.ISOLATION, answer));
            Latencies.Summary increments =
                    Objects.requireNonNull(report.operations().get("increment"));
            traffic.checkFigure("failed_increments", (double) increments.failureCount(), 0);
            // A counter that falls behind by a twentieth of its rate has a backlog of more than a second at the end.
            traffic.checkFigure("increment_p99_ms", increments.p99Ms(), 1000);
            traffic.summarizeSeconds("delay", delaySecond);
        }
    }

    /** Both nodes have a replica of the metadata partition, which every request needs. */
    void rebootDuringOutage() throws Exception {
        try (PeakTraffic traffic = startTraffic("reboot", PEAK_SHARE, MAX_SCENARIO_SECONDS)) {
            List<String> replicas =
                    cluster.getStatusReport().metadataPartition().replicas();
            int killSecond = traffic.beginEvent("kill " + replicas.getFirst());
            cluster.killNodes(List.of(replicas.getFirst()));
            traffic.waitUntilSecond(killSecond + OUTAGE_SECONDS);
            int rebootSecond = traffic.beginEvent("reboot " + replicas.getLast());
            cluster.cutPower(replicas.getLast());
            cluster.launchNodes(List.of(replicas.getLast()));
            traffic.waitUntilSecond(rebootSecond + PeakTraffic.getObservationSeconds(MAX_REBOOT_RECOVERY_SECONDS));
            traffic.beginEvent("launch " + replicas.getFirst());
            launchAndWait(traffic, replicas);
            TrafficWindows windows = traffic.finishAfter(1);
            traffic.checkFigure(
                    "failed_%",
                    windows.findMaxFailurePercent(rebootSecond + MAX_REBOOT_RECOVERY_SECONDS), MAX_FAILURE_PERCENT);
            traffic.summarizeSeconds("reboot", rebootSecond);
            traffic.summarizeSeconds("limit", rebootSecond + MAX_REBOOT_RECOVERY_SECONDS);
        }
    }

    /** Returns the nodes of the smallest zone that has all three tiers, if possible with the metadata leader. */
    private List<String> pickZone() throws IOException, InterruptedException {
        StatusReport status = cluster.getStatusReport();
        return status.nodes().stream().collect(Collectors.groupingBy(StatusReport.Node::zone)).values().stream()
                .filter(nodes -> 2 * nodes.size() < status.nodes().size()
                        && nodes.stream()
                                        .map(StatusReport.Node::role)
                                        .distinct()
                                        .count()
                                == NodeRole.values().length)
                .map(nodes -> nodes.stream().map(StatusReport.Node::name).toList())
                .min(Comparator.<List<String>>comparingInt(List::size)
                        .thenComparing(names -> !names.contains(status.metadataLeader())))
                .orElseThrow(() -> new IllegalStateException(
                        "No zone has all three tiers and a minority of the nodes; pass --node-option=--zone=a,b,c"));
    }

    /** Returns the second in which the last of the nodes became ready. */
    private int launchAndWait(PeakTraffic traffic, List<String> names) throws Exception {
        cluster.launchNodes(names);
        cluster.waitUntilReady(names);
        log.printEvent("  %s ready at second %.1f".formatted(names, traffic.getElapsedSeconds()));
        return (int) traffic.getElapsedSeconds();
    }

    private PeakTraffic startTraffic(String name, double capacityShare, int maxSeconds) throws Exception {
        int rate = computeRate(capacityShare);
        return startTraffic(name, new PeakTraffic.Load(rate, rate, RETRY_COUNT, maxSeconds));
    }

    private PeakTraffic startTraffic(String name, PeakTraffic.Load load) throws Exception {
        if (capacity <= 0) {
            throw new IllegalStateException(
                    "scenario=%s needs a positive --capacity, and --bench-edges".formatted(name));
        }
        if (!isWarm) {
            isWarm = true;
            try (PeakTraffic traffic = startTraffic("warm_up", PEAK_SHARE, MAX_SCENARIO_SECONDS)) {
                traffic.summarizeSeconds(
                        "end", traffic.finishAfter(WARM_UP_SECONDS).getSecondCount() - 2);
            }
        }
        return new PeakTraffic(name, cluster, log, load);
    }

    private int computeRate(double capacityShare) {
        return (int) Math.ceil(capacity * capacityShare);
    }

    private static String formatVictim(Victim victim) {
        return victim.name().toLowerCase(Locale.ROOT);
    }
}
