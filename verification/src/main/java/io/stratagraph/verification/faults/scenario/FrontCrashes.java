package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.history.Operation;
import io.stratagraph.verification.faults.history.Promise;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;

/**
 * A front server dies, or in every fourth case freezes, at a random time during a burst of two-partition commits.
 * A signal cannot aim at one step of a commit, but the burst has transactions in many steps. Another front server must
 * then be able to write all of their keys, and the index must be exact, while the first is still away.
 */
record FrontCrashes(ClusterUnderTest cluster, EventLog log, Random random) implements Scenario {
    private static final int CRASH_COUNT = 12;
    private static final double MAX_RELEASE_SECONDS = 1;
    private static final String RECOVERIES = "stratagraph_storage_recoveries_total";

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        List<String> storageNodes = cluster.getNames(NodeRole.STORAGE);
        List<String> fronts = cluster.getNames(NodeRole.FRONT);
        List<String> victim = List.of(fronts.getLast());
        int victimIndex = fronts.size() - 1;
        double recoveryCount = cluster.sumMetric(RECOVERIES, storageNodes);
        for (int crash = 1; crash <= CRASH_COUNT; crash++) {
            waitForAll(clients.appendToAllItems(victimIndex, true));
            long startNanos = System.nanoTime();
            List<Future<Operation>> timedBurst = clients.appendToAllItems(victimIndex, true);
            long burstNanos = timedBurst.get(timedBurst.size() / 2).get().endNanos() - startNanos;
            waitForAll(timedBurst);

            ProcessHandle process = cluster.getLauncher()
                    .getNode(victim.getFirst())
                    .findProcess()
                    .orElseThrow();
            boolean isPause = crash % 4 == 0;
            List<Future<Operation>> burst = clients.appendToAllItems(victimIndex, false);
            Thread.sleep(Duration.ofNanos(random.nextLong(burstNanos)));
            if (isPause) {
                cluster.sendSignal("STOP", victim);
            } else {
                process.destroyForcibly();
            }
            long crashNanos = System.nanoTime();
            waitForAll(clients.appendToAllItems(0, true));
            log.checkFigure(
                    "seconds until the keys of a %s front server are written again"
                            .formatted(isPause ? "paused" : "killed"),
                    EventLog.getSecondsSince(crashNanos),
                    MAX_RELEASE_SECONDS);
            Commands.Result verification = cluster.runCommand("index", "verify");
            if (verification.exitStatus() != 0) {
                log.reportViolation(Promise.INDEX_CONVERGENCE, verification.output());
            }
            cluster.sendSignal("CONT", victim);
            waitForAll(burst);
            cluster.launchNodes(victim);
            cluster.waitUntilReady(victim);
        }
        log.addCount(
                "recoveries of abandoned transactions",
                Math.round(cluster.sumMetric(RECOVERIES, storageNodes) - recoveryCount));
    }

    private static void waitForAll(List<Future<Operation>> operations) throws Exception {
        for (Future<Operation> operation : operations) {
            operation.get();
        }
    }
}
