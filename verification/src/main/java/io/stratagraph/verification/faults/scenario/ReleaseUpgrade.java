package io.stratagraph.verification.faults.scenario;

import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import java.time.Duration;

/** Kills all nodes of the old release while clients write, and starts them with this build. */
public final class ReleaseUpgrade implements Scenario {
    private final ClusterUnderTest cluster;
    private final EventLog log;

    public ReleaseUpgrade(ClusterUnderTest cluster, EventLog log) {
        this.cluster = cluster;
        this.log = log;
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        Thread.sleep(duration);
        log.printEvent("kill all nodes of the old release, and start them with this build");
        cluster.killNodes(cluster.getAllNames());
        long killNanos = System.nanoTime();
        log.addCount(
                "writes that the old release acknowledged",
                clients.copyHistory(0).stream()
                        .filter(operation ->
                                operation.isOk() && operation.kind().isWrite())
                        .count());
        cluster.upgradeNodes();
        log.addFigure("seconds until ready after the upgrade", EventLog.getSecondsSince(killNanos));
    }
}
