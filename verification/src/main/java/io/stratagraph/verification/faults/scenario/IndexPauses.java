package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.BulkWriter;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.Probe;
import io.stratagraph.verification.faults.client.Probe.RequestClass;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.history.ConflictChecker;
import io.stratagraph.verification.faults.history.Operation;
import io.stratagraph.verification.faults.history.Promise;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Index nodes are paused, and searches and writes must not suffer from the pause or from the catch-up. */
record IndexPauses(ClusterUnderTest cluster, EventLog log) {
    private static final Duration PAUSE = Duration.ofSeconds(30);
    private static final Duration TOTAL_PAUSE = Duration.ofSeconds(10);
    private static final Duration MAX_DRAIN_TIME = Duration.ofSeconds(10);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long BACKLOG_UPDATE_COUNT = 4_000_000;
    private static final double MAX_REFUSAL_SECONDS = 2;
    private static final String APPLIED = "stratagraph_index_applied_records_total";

    void pauseOneReplica(Clients clients) throws Exception {
        List<String> node = cluster.getNames(NodeRole.INDEX).subList(0, 1);
        long faultNanos;
        Probe probe = clients.startProbe();
        try (probe) {
            Thread.sleep(LatencyWindows.BASELINE);
            log.printEvent("pause " + node);
            faultNanos = System.nanoTime();
            cluster.sendSignal("STOP", node);
            Thread.sleep(PAUSE);
            cluster.sendSignal("CONT", node);
            Thread.sleep(MAX_DRAIN_TIME);
        }
        checkLatencies(
                "index pause and catch-up",
                probe,
                faultNanos,
                faultNanos + PAUSE.plus(MAX_DRAIN_TIME).toNanos());
        checkNoFailure(
                "searches during the index pause and catch-up",
                clients,
                faultNanos,
                operation -> operation.kind().isSearch());
    }

    /** Needs a {@code --rebuild-delay} that is longer than the writing of the backlog takes. */
    void buildBacklog(Clients clients) throws Exception {
        List<String> node = cluster.getNames(NodeRole.INDEX).subList(0, 1);
        int shardCount = cluster.getStatus().required("shards").size();
        BulkWriter writer = clients.createBulkWriter();
        writer.writeUpdates(0);
        double appliedBefore = cluster.sumMetric(APPLIED, node);
        log.printEvent("pause " + node);
        long faultNanos = System.nanoTime();
        cluster.sendSignal("STOP", node);
        // The margin covers an uneven split among the shards.
        writer.writeUpdates(BACKLOG_UPDATE_COUNT * shardCount * 21 / 20);
        log.addFigure("seconds to write the backlog", EventLog.getSecondsSince(faultNanos));
        long resumeNanos;
        long endNanos;
        Probe probe = clients.startProbe();
        try (probe) {
            Thread.sleep(LatencyWindows.BASELINE);
            resumeNanos = System.nanoTime();
            cluster.sendSignal("CONT", node);
            while (System.nanoTime() - resumeNanos < DRAIN_TIMEOUT.toNanos()
                    && (cluster.sumMetric(APPLIED, node) - appliedBefore < BACKLOG_UPDATE_COUNT
                            || cluster.sumMetric("stratagraph_index_lag_records", node) > 0)) {
                Thread.sleep(POLL_INTERVAL);
            }
            log.checkFigure("seconds to drain the backlog", EventLog.getSecondsSince(resumeNanos), (double)
                    MAX_DRAIN_TIME.toSeconds());
            log.addCount("index updates drained", Math.round(cluster.sumMetric(APPLIED, node) - appliedBefore));
            Thread.sleep(Duration.ofSeconds(2));
            endNanos = System.nanoTime();
        }
        checkLatencies("draining the backlog", probe, resumeNanos, endNanos);
        checkNoFailure(
                "searches during the backlog and its catch-up",
                clients,
                faultNanos,
                operation -> operation.kind().isSearch());
    }

    void pauseAllReplicas(Clients clients) throws Exception {
        List<String> nodes = cluster.getNames(NodeRole.INDEX);
        log.printEvent("pause " + nodes);
        cluster.sendSignal("STOP", nodes);
        long faultNanos = System.nanoTime();
        Thread.sleep(TOTAL_PAUSE);
        List<Operation> history = clients.copyHistory(0);
        checkNoFailure(
                "writes while all index replicas are paused",
                clients,
                faultNanos,
                operation -> operation.kind().isWrite());
        checkNoFailure(
                "reads by id or unique value while all index replicas are paused",
                clients,
                faultNanos,
                Operation::isReadWithoutIndex);
        cluster.sendSignal("CONT", nodes);
        clients.waitForRunningRequests();
        List<Operation> pausedOperations = history.stream()
                .filter(operation -> operation.startNanos() > faultNanos)
                .toList();
        ConflictChecker.findViolations(pausedOperations, clients.copyHistory(0)).forEach(log::reportViolation);
        List<Operation> searches = pausedOperations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.SEARCH_ITEM_SET)
                .toList();
        if (searches.isEmpty()
                || searches.stream().anyMatch(search -> search.outcome() != Operation.Outcome.RETRYABLE)) {
            log.reportViolation(
                    Promise.ERROR_CONTRACT, "Without an index replica, not every search failed as retryable");
        }
        double[] seconds = searches.stream()
                .mapToDouble(search -> (search.endNanos() - search.startNanos()) / 1e9)
                .toArray();
        Arrays.stream(seconds).forEach(value -> log.addFigure("seconds until a search fails without a replica", value));
        log.checkFigure(
                "seconds of the slowest refusal", Arrays.stream(seconds).max().orElse(0), MAX_REFUSAL_SECONDS);
    }

    private void checkLatencies(String phase, Probe probe, long startNanos, long endNanos) {
        for (RequestClass requestClass : List.of(RequestClass.SEARCH, RequestClass.WRITE)) {
            LatencyWindows windows = new LatencyWindows(probe, requestClass, startNanos, endNanos, log);
            log.checkFigure(
                    "%s: %s p99 ms".formatted(phase, requestClass),
                    LatencyWindows.computeP99(probe.getSamples(requestClass, startNanos, endNanos)),
                    windows.getNormalMillis());
        }
    }

    private void checkNoFailure(String description, Clients clients, long startNanos, Predicate<Operation> selector) {
        List<Operation> selected = clients.copyHistory(0).stream()
                .filter(operation -> operation.startNanos() > startNanos && selector.test(operation))
                .toList();
        List<String> errors = selected.stream()
                .filter(Operation::isFailure)
                .map(Operation::error)
                .toList();
        log.addCount(description, selected.size());
        if (selected.isEmpty() || !errors.isEmpty()) {
            log.reportViolation(
                    Promise.PROGRESS,
                    "%d of %d %s failed: %s"
                            .formatted(
                                    errors.size(),
                                    selected.size(),
                                    description,
                                    errors.stream().distinct().limit(3).toList()));
        }
    }
}
