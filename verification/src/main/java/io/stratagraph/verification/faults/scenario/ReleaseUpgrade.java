package io.stratagraph.verification.faults.scenario;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Takes a cluster of an earlier release to this build while clients write, and finalizes. The previous release rolls forward,
 * back and forward again, in a new order each time. An older one cannot run beside this build, so all of its nodes are killed.
 */
public final class ReleaseUpgrade implements Scenario {
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

    private final ClusterUnderTest cluster;
    private final EventLog log;
    private final Random random;
    private final boolean isRolling;

    public ReleaseUpgrade(ClusterUnderTest cluster, EventLog log, Random random)
            throws IOException, InterruptedException {
        this.cluster = cluster;
        this.log = log;
        this.random = random;
        this.isRolling =
                cluster.getStatus().path("feature_version").asInt() >= FeatureVersion.OLDEST_SERVED.getNumber();
    }

    /** Returns whether the old release runs beside this build, and so keeps the same promises. */
    public boolean isRolling() {
        return isRolling;
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        Thread.sleep(duration);
        log.addCount(
                "writes that the old release acknowledged",
                clients.copyHistory(0).stream()
                        .filter(operation ->
                                operation.isOk() && operation.kind().isWrite())
                        .count());
        if (isRolling) {
            for (boolean usesOldRelease : List.of(false, true, false)) {
                restartNodesInTurn(usesOldRelease);
            }
        } else {
            restartAllNodesAtOnce();
        }
        cluster.replaceCommands();
        log.printEvent(cluster.runCommand("cluster", "upgrade", "finalize")
                .requireSuccess()
                .output());
        StatusReport status = cluster.getStatusReport();
        if (status.featureVersion() != FeatureVersion.LATEST.getNumber()) {
            throw new IllegalStateException("The finalization has left featureVersion=" + status.featureVersion());
        }
    }

    private void restartNodesInTurn(boolean usesOldRelease) throws Exception {
        List<String> names = new ArrayList<>(cluster.getAllNames());
        Collections.shuffle(names, random);
        for (String name : names) {
            log.printEvent("restart %s with %s".formatted(name, usesOldRelease ? "the old release" : "this build"));
            cluster.stopNodesWhenAllowed(List.of(name), STOP_TIMEOUT);
            long stopNanos = System.nanoTime();
            cluster.startNode(name, usesOldRelease);
            log.addFigure("seconds until a node is ready with another release", EventLog.getSecondsSince(stopNanos));
        }
    }

    private void restartAllNodesAtOnce() throws IOException, InterruptedException {
        log.printEvent("kill all nodes of the old release, and start them with this build");
        cluster.killNodes(cluster.getAllNames());
        long killNanos = System.nanoTime();
        Commands.runStratagraph(
                        "cluster",
                        "start",
                        "--directory=" + cluster.getLauncher().getDirectory())
                .requireSuccess();
        log.addFigure("seconds until ready after the upgrade", EventLog.getSecondsSince(killNanos));
    }
}
